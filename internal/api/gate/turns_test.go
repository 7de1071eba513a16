package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
)

func TestNeitherHandshakesNorAbandonedReadsPushTheScheduleFarAhead(t *testing.T) {
	g := New(budget.Node{}, true)
	g.turns = newTurns(1, 1)
	for range 100_000 {
		g.NoteHandshake()
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	g.turns.book(time.Minute)
	c := call{gate: g, turn: turn{queue: new(queue)}}
	if c.takeTurn(ended, time.Hour) == nil {
		t.Error("a call that had ended got its turn")
	}
	if ahead := g.turns.book(0); ahead > time.Minute+time.Second {
		t.Errorf("the schedule is %v ahead", ahead)
	}
}

// calls makes one name's calls of a handler on many goroutines for ten seconds, and returns how many were answered.
func calls(t *testing.T, g *Gate, name string, atOnce int, handler func(context.Context) error) int {
	ctx, cancel := context.WithTimeout(pki.WithIdentity(t.Context(), pki.Identity{Name: name}), 10*time.Second)
	defer cancel()
	serve := g.Intercept(func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
		if err := stream.Receive(nil); err != nil {
			return err
		}
		return handler(ctx)
	})
	var answered atomic.Int64
	var callers sync.WaitGroup
	for range atOnce {
		callers.Go(func() {
			for ctx.Err() == nil {
				if serve(ctx, connect.Spec{StreamType: connect.StreamTypeUnary}, anyRequest{}) == nil {
					answered.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return int(answered.Load())
}

type anyRequest struct{ connect.ServerStream }

func (anyRequest) Receive(any) error { return nil }

// working stands for a small answer that takes so long to make.
func working(d time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		time.Sleep(d)
		return Spend(ctx, 100)
	}
}

func oneCore() *Gate {
	g := New(budget.Node{}, true)
	g.turns = newTurns(1, 5)
	return g
}

func TestSmallCallsTakeOnlyTheirShareOfTheProcessorWhateverEachCosts(t *testing.T) {
	for _, cost := range []time.Duration{50 * time.Microsecond, 300 * time.Microsecond, 1500 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			if cores := float64(calls(t, oneCore(), "reader", 100, working(cost))) * cost.Seconds() / 10; cores < 0.8 || cores > 1.05 {
				t.Errorf("calls of %v took %.2f cores, and have one", cost, cores)
			}
		})
	}
}

func TestAFloodOfSmallCallsLeavesAnotherNameItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, flooded := oneCore(), make(chan int)
		go func() { flooded <- calls(t, g, "greedy", 3000, working(300*time.Microsecond)) }()
		if modest, greedy := calls(t, g, "modest", 8, working(300*time.Microsecond)), <-flooded; modest < greedy*3/4 {
			t.Errorf("8 callers of one name got %d answers, and 3,000 of another %d", modest, greedy)
		}
	})
}

func TestACallThatRestsIsNotChargedAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answered := calls(t, oneCore(), "waiter", 3000, func(ctx context.Context) error {
			Rest(ctx)
			time.Sleep(time.Second)
			return Turn(ctx)
		})
		if answered < 9*3000 {
			t.Errorf("3,000 callers that wait for a second got %d answers in ten", answered)
		}
	})
}

func TestCostlyQueriesTakeOnlyTheirShareOfTheProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 35 * time.Millisecond
		answered := calls(t, oneCore(), "viewer", 20, func(ctx context.Context) error {
			return Uncut(ctx, func() error { time.Sleep(cost); return nil })
		})
		if cores := float64(answered) * cost.Seconds() / 10; cores < 0.8 || cores > 1.1 {
			t.Errorf("they took %.2f cores, and have one", cores)
		}
		time.Sleep(time.Second) // Their places come free.
	})
}
