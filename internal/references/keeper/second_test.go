package keeper_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// keepRepeating has some clients send old bills to one voter, and returns once many have been answered.
func (p *payer) keepRepeating(home *testcluster.Node) (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var sending sync.WaitGroup
	var answered atomic.Int64
	c := p.ClientOnlyOf("admin", home, false)
	for first := range 8 {
		sending.Go(func() {
			for n := first; ctx.Err() == nil; n = (n + 8) % 64 {
				receipt, err := c.Submit(ctx, client.LedgerCommand(p.bill(n), ""))
				if result, _ := ledger.ParseResult(receipt.Result); err == nil && result.Code != ledger.Duplicate {
					p.t.Errorf("a repeat of bill %d is %v", n, result.Code)
				} else if err == nil {
					answered.Add(1)
				}
			}
		})
	}
	stop = func() { cancel(); sending.Wait() }
	p.t.Cleanup(stop)
	p.Await(func() error {
		if answered.Load() < 200 {
			return errors.New("too few repeats have been answered")
		}
		return nil
	})
	return stop
}

// The two that are left must both vote for the batches that were on their way, though one of them can repeat no search.
func TestAKillBesideAVoterThatLacksRunsStopsOnlyReferences(t *testing.T) {
	t.Parallel()
	p := startPayer(t, testcluster.Options{})
	maker, second, lacking := p.Voters[0], p.Voters[1], p.Voters[2]
	p.pay(300, p.Voters...)
	lacking.Stop()
	mend := lacking.LoseRuns()
	lacking.Start()
	p.AwaitVoting()
	for _, killed := range []*testcluster.Node{second, maker, second} {
		stop := p.keepRepeating(maker)
		killed.Kill()
		for range 3 {
			p.MustRun("transfer", "1", "2", "10")
		}
		stop()
		killed.Start()
		p.AwaitVoting()
	}
	second.Kill()
	if out := p.Run("transfer", "1", "2", "10", "--reference", "new", "--timeout", "2s"); out.Code != 3 && out.Code != 5 {
		t.Errorf("a reference that only one voter can search for ends with the code %d: %s%s", out.Code, out.Stdout, out.Stderr)
	}
	p.MustRun("transfer", "1", "2", "10")
	mend()
	p.payAllAgain()
}

func TestNoCommandOvertakesOneThatWaitsForASecondsSearch(t *testing.T) {
	t.Parallel()
	p := startPayer(t, testcluster.Options{})
	p.pay(300, p.Voters...)
	p.Voters[2].Kill()
	c := p.ClientOnlyOf("admin", p.Voters[0], true)
	var sending sync.WaitGroup
	indexes := make([]uint64, 600)
	for i := range indexes {
		var command ledger.Command = ledger.Transfer{From: 1, To: 2, Amount: 1}
		if i%7 == 0 {
			command = p.bill(1000 + i)
		}
		sending.Add(1)
		testkit.Must(t, c.SubmitAsync(p.Context(), client.LedgerCommand(command, ""), func(receipt client.Receipt, err error) {
			defer sending.Done()
			if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != ledger.OK {
				t.Errorf("command %d is %v: %v", i, result.Code, err)
			}
			indexes[i] = receipt.Index
		}))
		time.Sleep(200 * time.Microsecond) // So they come in many calls.
	}
	sending.Wait()
	for i := 1; i < len(indexes); i++ {
		if indexes[i] < indexes[i-1] {
			t.Fatalf("command %d is at index %d, and the one before it at %d", i, indexes[i], indexes[i-1])
		}
	}
}

// The move cannot be logged while a voter is down.
func TestASecondIsAskedWhereItHasMoved(t *testing.T) {
	t.Parallel()
	p := startPayer(t, testcluster.Options{})
	maker, moved, lost := p.Voters[0], p.Voters[1], p.Voters[2]
	p.pay(300, p.Voters...)
	moved.Stop()
	host, _, _ := net.SplitHostPort(moved.Address)
	moved.Address = net.JoinHostPort(host, "17499")
	moved.Start("--address", moved.Address)
	p.AwaitVoting()
	lost.Kill()
	sender := p.ClientOnlyOf("admin", maker, false)
	for n, want := range map[int]ledger.Code{0: ledger.Duplicate, 300: ledger.OK} {
		receipt, err := sender.Submit(p.Context(), client.LedgerCommand(p.bill(n), ""))
		if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != want {
			t.Fatalf("bill %d is %v: %v", n, result.Code, err)
		}
	}
}
