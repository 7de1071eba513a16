// Package traffic is the clients of one schedule. It records every call, and judges none.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/check/record"
	"tally/internal/check/spec"
)

// Nodes says whom to call.
type Nodes interface {
	Voters() []record.Target
	Learners() []record.Target
}

// Traffic is the clients. Its choices are not seeded, since their timing could not be replayed anyway.
type Traffic struct {
	Record     *record.Record
	Nodes      Nodes
	Admin      *record.Client
	Alice, Bob *record.Client
	Horizon    time.Duration

	saved   atomic.Uint64 // the size that a recent receipt showed
	mu      sync.Mutex
	ids     []string
	running sync.WaitGroup
}

const (
	patience    = 1500 * time.Millisecond
	maxInFlight = 1500

	issuing, vault       = 1, 2
	ofAlice, ofBob       = 100, 200 // the first of each one's accounts
	accountsEach         = 6
	unopened, laterOpens = 1000, 200 // accounts that clients open during the run
)

// Open makes the accounts that the load uses.
func (t *Traffic) Open(ctx context.Context) error {
	for _, data := range [][]byte{
		spec.Open(issuing, 2, true, 0, 0, ""),
		spec.Open(ofAlice, accountsEach, false, issuing, 1000, t.Alice.Name),
		spec.Open(ofBob, accountsEach, false, issuing, 1000, t.Bob.Name),
	} {
		if err := t.save(ctx, t.Admin, t.command(data, 0)).Err(); err != nil {
			return err
		}
	}
	return nil
}

// Run submits rate commands a second and reads from every node, until ctx ends.
func (t *Traffic) Run(ctx context.Context, rate int) {
	defer t.running.Wait()
	for _, learner := range t.Nodes.Learners() {
		t.startReaders(ctx, func() record.Target { return learner })
		t.running.Go(func() { t.follow(ctx, learner) })
	}
	t.startReaders(ctx, t.anyVoter)
	const tick = 10 * time.Millisecond
	inFlight := make(chan struct{}, maxInFlight)
	start := time.Now()
	for sent := 0; pause(ctx, tick); {
		for ; sent < int(time.Since(start).Seconds()*float64(rate)); sent++ {
			select {
			case inFlight <- struct{}{}:
				t.running.Go(func() {
					t.submitOne(ctx)
					<-inFlight
				})
			default:
			}
		}
	}
}

// SaveThrough demands that each of the voters saves a new command.
func (t *Traffic) SaveThrough(ctx context.Context, voters []record.Target) error {
	for _, voter := range voters {
		if err := Until(ctx, func() error {
			return t.call(ctx, t.Alice, voter, record.Submit, record.Request{Command: t.command(spec.Transfer(ofAlice, ofBob, 1), 0)}).Err()
		}); err != nil {
			return err
		}
	}
	return nil
}

// Finish demands of a healed cluster that every voter saves a command, and every node serves the whole log.
// Last of all it takes the log that the record is judged against.
func (t *Traffic) Finish(ctx context.Context) error {
	if err := t.SaveThrough(ctx, t.Nodes.Voters()); err != nil {
		return err
	}
	for _, node := range append(t.Nodes.Voters(), t.Nodes.Learners()...) {
		newest, err := t.newest(ctx, node)
		if err == nil {
			err = t.readLog(ctx, node, newest.Verified.Index, t.Record.Add)
		}
		if err != nil {
			return err
		}
	}
	source := t.anyVoter()
	newest, err := t.newest(ctx, source)
	if err != nil {
		return err
	}
	t.Record.Certificate = newest.Certificate
	return errors.Join(
		t.readLog(ctx, source, newest.Verified.Index, func(c *record.Call) { t.Record.Log = append(t.Record.Log, c.Answer.Entries...) }),
		Until(ctx, func() error {
			call := t.Admin.Call(ctx, patience, source, record.GetHandovers, record.Request{})
			t.Record.Handovers = call.Answer.Handovers
			return call.Err()
		}))
}

func (t *Traffic) newest(ctx context.Context, node record.Target) (answer record.Answer, err error) {
	err = Until(ctx, func() error {
		call := t.call(ctx, t.Admin, node, record.GetCertificate, record.Request{Freshness: record.Freshness{Barrier: true}})
		answer = call.Answer
		return call.Err()
	})
	return answer, err
}

func (t *Traffic) readLog(ctx context.Context, node record.Target, size uint64, take func(*record.Call)) error {
	request := record.Request{Until: size, Attachments: !node.Thin}
	return Until(ctx, func() (err error) {
		if request.From, err = t.Admin.Tail(ctx, node, request, take); request.From >= size {
			return nil
		}
		return fmt.Errorf("%s serves only %d of %d entries: %w", node.Name, request.From, size, err)
	})
}

// Until tries until there is no error. If ctx ends first, it returns the last error from before that.
func Until(ctx context.Context, try func() error) error {
	err := try()
	for err != nil && pause(ctx, 100*time.Millisecond) {
		if next := try(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

func (t *Traffic) call(ctx context.Context, client *record.Client, node record.Target, method string, request record.Request) *record.Call {
	call := client.Call(ctx, patience, node, method, request)
	t.Record.Add(call)
	return call
}

func (t *Traffic) anyVoter() record.Target { return anyOf(t.Nodes.Voters()...) }

func anyOf[T any](list ...T) T { return list[rand.IntN(len(list))] }

// pause reports whether ctx lasted through it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
