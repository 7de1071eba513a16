package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/budget"
)

// busyGate has no thread that is ever idle, so each turn comes when the runtime next looks at the network.
func busyGate() (g *Gate, starved *atomic.Bool) {
	g, starved = New(budget.Node{}, true), new(atomic.Bool)
	g.GiveWayWhile(starved.Load)
	g.awaitIdle = func() { time.Sleep(10 * time.Millisecond) }
	return g, starved
}

func TestOnlyOnAStarvedVoterDoClientsGetJustAShareOfOneThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, starved := busyGate()
		// inASecond counts the pieces of work of 1 ms that one goroutine gets done.
		inASecond := func(before func()) (done int) {
			for began := time.Now(); time.Since(began) < time.Second; done++ {
				before()
				time.Sleep(time.Millisecond)
			}
			return done
		}
		for _, kind := range []struct {
			name   string
			before func()
			share  int
		}{
			{"responses", g.BeforeResponse, 331},
			{"calls", g.BeforeCalls, 167},
			{"handshakes", func() { g.BeforeHandshake(t.Context()) }, 91},
		} {
			starved.Store(false)
			calm := inASecond(kind.before)
			starved.Store(true)
			if short := inASecond(kind.before); calm != 1000 || short != kind.share {
				t.Errorf("%s: %d when calm and %d when starved, want 1000 and %d", kind.name, calm, short, kind.share)
			}
		}
	})
}

func TestACrowdOfHandshakesHoldsUpNoResponseAndDoesNotOutlastItsCause(t *testing.T) {
	for _, end := range []string{"the callers give up", "the voter has time again"} {
		synctest.Test(t, func(t *testing.T) {
			g, starved := busyGate()
			starved.Store(true)
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			var crowd sync.WaitGroup
			for range 1000 {
				crowd.Go(func() { g.BeforeHandshake(ctx) })
			}
			synctest.Wait()
			began := time.Now()
			if g.BeforeResponse(); time.Since(began) > 10*time.Millisecond {
				t.Errorf("a response waited for %v", time.Since(began))
			}
			if end == "the callers give up" {
				giveUp()
			} else {
				starved.Store(false)
			}
			if crowd.Wait(); time.Since(began) > 30*time.Millisecond {
				t.Errorf("%s, and the line lasts for %v", end, time.Since(began))
			}
		})
	}
}
