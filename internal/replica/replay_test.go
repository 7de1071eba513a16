package replica_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/ledger"
)

// toil is what a dial reads whose commands take 20 ms each, once it is on. It counts those.
type toil struct {
	on      atomic.Bool
	applied atomic.Int64
	begun   func()
}

const toilCommands = 500

func (l *toil) read() byte {
	if l.on.Load() {
		if l.applied.Add(1) == 1 && l.begun != nil {
			l.begun()
		}
		time.Sleep(20 * time.Millisecond)
	}
	return 1
}

func (w *world) submitMany() {
	w.submit(slices.Repeat([]ledger.Command{ledger.Open{}}, toilCommands)...)
}

func TestAQueryAfterALongPauseDoesNotWaitForAReplay(t *testing.T) {
	w := newWorld(t)
	var l toil
	voters := w.voters(dial{read: l.read}.of)
	n := voters[0]
	n.reading()
	w.submitMany()
	w.agree(voters...)
	l.on.Store(true)
	if got := n.reading(); got != 1 || l.applied.Load() >= toilCommands {
		t.Fatalf("it answered %d, after it had applied %d commands again", got, l.applied.Load())
	}
}

func TestAStopEndsTheReplayAtAStart(t *testing.T) {
	w := newWorld(t)
	opening, stop := context.WithCancel(t.Context())
	defer stop()
	l := toil{begun: stop}
	n := w.add("learner", dial{read: l.read}.of)
	w.submitMany()
	n.awaitReady()
	testkit.Must(t, n.Store().Sync())
	n.kill()
	l.on.Store(true)
	n.opening = opening
	if err := n.start(); !errors.Is(err, context.Canceled) || l.applied.Load() >= toilCommands || n.alarmed("state_missing") {
		t.Fatalf("got %v after %d commands, with the alarms %v", err, l.applied.Load(), n.cfg.Alarms.List())
	}
	l.on.Store(false)
	n.opening = nil
	testkit.Must(t, n.start())
	if got := n.reading(); got != 1 {
		t.Errorf("the next start has the state %d", got)
	}
}

func TestAStopEndsARebuild(t *testing.T) {
	w := newWorld(t)
	var l toil
	var wrong atomic.Bool
	w.add("voter-a", dial{read: func() byte { return 1 }}.of)
	w.add("voter-b", dial{read: func() byte { return 1 }}.of)
	n := w.add("voter-c", dial{read: func() byte {
		if wrong.Swap(false) {
			l.on.Store(true)
			return 2
		}
		return l.read()
	}}.of)
	w.submitMany()
	w.agree(n)
	n.cut(true)
	other := w.nodes[0]
	w.transfer()
	size := w.size()
	w.until("the last command's hash counts", func() bool { return other.Status().StateHash >= size })
	n.follow(size - 1)
	wrong.Store(true)
	var following sync.WaitGroup
	defer following.Wait()
	r, blocks := n.Replica, w.log.Blocks
	following.Go(func() {
		for _, b := range blocks {
			_, _ = r.Accept(b, nil)
		}
	})
	w.until("it rebuilds", func() bool { return l.applied.Load() > 0 })
	if n.kill(); l.applied.Load() >= toilCommands {
		t.Fatal("it stopped only after the whole replay")
	}
}

func TestEachReplayOfALearnerWhoseFeedStallsWaitsLonger(t *testing.T) {
	w := newWorld(t)
	var k knob
	voters := w.voters(dial{read: k.read}.of)
	var hashes sync.Mutex
	n := w.add("learner", offline, dial{read: k.read, hook: func(method string) {
		if method == "Digests" {
			hashes.Lock()
			defer hashes.Unlock()
		}
	}}.of)
	for _, least := range []time.Duration{2 * time.Second, 4 * time.Second} {
		for range 3 {
			w.agree(voters...)
		}
		w.transfer()
		agreed, fed := voters[0].Status().StateHash, time.Now()
		hashes.Lock() // It passes over all checkpoints but the first.
		n.follow(w.size())
		hashes.Unlock()
		w.until("it proves the newest state that it holds", func() bool { return n.provedSize() >= agreed })
		if waited := time.Since(fed); waited < least {
			t.Fatalf("it replayed after a stall of %v, not %v", waited, least)
		}
	}
}
