package api_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// Each pair of accounts shares pairFunds, so one balance is its whole state.
const (
	pairs     = 4
	pairFunds = 10
)

// move is a transfer into a pair's first account, or out of it if amount is negative. With no amount it is a read.
type move struct {
	pair   uint64
	amount int64
}

type seen struct {
	accepted bool
	balance  int64
}

var pairModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		parts := make([][]porcupine.Operation, pairs)
		for _, op := range history {
			pair := op.Input.(move).pair
			parts[pair] = append(parts[pair], op)
		}
		return parts
	},
	Init: func() any { return int64(pairFunds / 2) },
	Step: func(state, input, output any) (bool, any) {
		balance, amount, got := state.(int64), input.(move).amount, output.(seen)
		switch next := balance + amount; {
		case amount == 0:
			return got.balance == balance, balance
		case next < 0 || next > pairFunds:
			return !got.accepted, balance
		default:
			return got.accepted, next
		}
	},
}

type recorder struct {
	start   time.Time
	mu      sync.Mutex
	history []porcupine.Operation
}

func (r *recorder) counts() (writes, reads int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, op := range r.history {
		if op.Input.(move).amount == 0 {
			reads++
		}
	}
	return len(r.history) - reads, reads
}

// work records random moves until stop ends. A transfer is retried under its id until it has a receipt.
func (r *recorder) work(ctx, stop context.Context, c *client.Client, random *rand.Rand) error {
	for stop.Err() == nil {
		m := move{random.Uint64N(pairs), (random.Int64N(9) - 4) * random.Int64N(2)}
		called := time.Since(r.start)
		got, err := perform(ctx, c, m)
		if m.amount == 0 && errors.Is(err, client.ErrUnavailable) {
			time.Sleep(10 * time.Millisecond) // its node is down
			continue
		}
		if err != nil {
			return err
		}
		r.mu.Lock()
		r.history = append(r.history, porcupine.Operation{Input: m, Call: int64(called), Output: got, Return: int64(time.Since(r.start))})
		r.mu.Unlock()
	}
	return nil
}

func perform(ctx context.Context, c *client.Client, m move) (seen, error) {
	first := 10 + 2*m.pair
	if m.amount == 0 {
		b, err := c.Balance(ctx, first, client.Freshness{Barrier: true})
		return seen{balance: b.Balance}, err
	}
	transfer := ledger.Transfer{From: first + 1, To: first, Amount: m.amount}
	if m.amount < 0 {
		transfer = ledger.Transfer{From: first, To: first + 1, Amount: -m.amount}
	}
	receipt, err := c.Submit(ctx, client.LedgerCommand(transfer, ""))
	if err != nil {
		return seen{}, err
	}
	result, err := ledger.ParseResult(receipt.Result)
	return seen{accepted: result.Code == ledger.OK}, err
}

func TestSubmitsAndBarrierReadsAreLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2, NoNotaries: true})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "10", "--count", fmt.Sprint(2*pairs), "--from", "1", "--amount", fmt.Sprint(pairFunds/2))

	r, ctx := &recorder{start: time.Now()}, c.Context()
	stop, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	nodes := slices.Concat(c.Voters, c.Learners)
	for i := range 2 * len(nodes) {
		// Half the workers are tied to one node, so that a node is asked while it wakes up.
		settings := c.ClientConfig("admin", nodes...)
		if i < len(nodes) {
			settings = c.ClientConfig("admin", nodes[i])
		}
		settings.Alone = true // A voter's confirmation would hide a stale answer.
		worker := logtest.Must(client.New(settings))
		t.Cleanup(worker.Close)
		workers.Go(func() {
			if err := r.work(ctx, stop, worker, rand.New(rand.NewPCG(1, uint64(i)))); err != nil {
				t.Error(err)
			}
		})
	}
	progress := func() {
		writes, reads := r.counts()
		c.Await(func() error {
			if w, r := r.counts(); w < writes+30 || r < reads+30 {
				return fmt.Errorf("only %d writes and %d reads since the last step", w-writes, r-reads)
			}
			return nil
		})
	}
	for _, node := range nodes {
		node.Pause()
		progress()
		node.Resume()
		progress()
		node.Kill()
		progress()
		node.Start()
		node.AwaitReady()
	}
	for _, node := range nodes { // a reboot of everything
		node.Kill()
		node.LoseMark()
	}
	for _, node := range nodes {
		node.Start()
	}
	c.Resume()
	progress()
	cancel()
	workers.Wait()

	if verdict := porcupine.CheckOperationsTimeout(pairModel, r.history, testcluster.Patience); verdict != porcupine.Ok {
		t.Fatalf("%d operations: %v", len(r.history), verdict)
	}
	// The check must be able to fail: no transfer lies between these two reads, so they cannot differ.
	end := int64(time.Since(r.start))
	planted := append(r.history,
		porcupine.Operation{Input: move{}, Call: end, Output: seen{balance: 1}, Return: end + 1},
		porcupine.Operation{Input: move{}, Call: end + 2, Output: seen{balance: 2}, Return: end + 3})
	if verdict := porcupine.CheckOperationsTimeout(pairModel, planted, testcluster.Patience); verdict != porcupine.Illegal {
		t.Errorf("a history with a planted stale read: %v", verdict)
	}
}
