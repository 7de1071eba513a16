package replica_test

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/machine"
	"tally/verify"
)

// answers waits for one query, while the log goes on.
func (n *node) answers() {
	answered := make(chan error, 1)
	go func() {
		_, _, err := n.Query(machine.Caller{}, nil)
		answered <- err
	}()
	n.w.until("it answers", func() bool { return len(answered) > 0 })
	testkit.Must(n.w.t, <-answered)
}

func TestQueriesDoNotWaitForASlowRelease(t *testing.T) {
	w := newWorld(t)
	var k knob
	var hangs, entered atomic.Bool
	gate := make(chan struct{})
	defer close(gate)
	voters := w.voters(func(n *node) { n.cfg.Patience = time.Hour }, func(n *node) {
		dial{read: k.read, hook: func(m string) {
			if m == "Release" && hangs.Load() && n.cfg.Name == "voter-a" {
				entered.Store(true)
				<-gate
			}
		}}.of(n)
	})
	w.agree(voters...)
	voters[0].reading()
	hangs.Store(true)
	first := len(w.log.Entries)
	w.until("a checkpoint is logged, and another released", func() bool {
		w.transfer()
		return entered.Load() && slices.ContainsFunc(w.log.Entries[first:], func(e verify.Entry) bool { return e.Kind == verify.KindCheckpoint })
	})
	voters[0].answers()
}

// amnesiac restores nothing.
type amnesiac struct{ dial }

func (amnesiac) Restore(io.Reader) error { return nil }

func TestDigestsThatOutlastAQuerysPatienceAreTakenBesideIt(t *testing.T) {
	const patience = 2 * time.Second
	w := newWorld(t)
	var copying atomic.Bool
	gate := make(chan struct{})
	voters := w.voters(func(n *node) {
		n.cfg.Patience = patience
		n.cfg.Machine = func(string) machine.Machine {
			isCopy := copying.Load()
			return amnesiac{dial{make([]byte, 1), func() byte { return 7 }, func(m string) {
				if m == "Digests" && isCopy {
					select {
					case <-gate:
					case <-t.Context().Done():
					}
				} else if m == "Digests" {
					time.Sleep(patience)
				}
			}}}
		}
	})
	w.transfer()
	w.agree(voters...)
	copying.Store(true)
	n := voters[0]
	n.answers()
	close(gate)
	w.until("the copy's digests show that it is wrong", func() bool {
		_, _, err := n.Query(machine.Caller{}, nil)
		return err != nil && n.alarmed("machine_faulty")
	})
}

func TestAFactoryThatHangsAtAStartRaisesTheAlarm(t *testing.T) {
	w := newWorld(t)
	w.add("learner", func(n *node) {
		var waited atomic.Bool
		factory := n.cfg.Machine
		n.cfg.Patience = 50 * time.Millisecond
		n.cfg.Machine = func(issuer string) machine.Machine {
			if !waited.Swap(true) {
				w.until("it says so", func() bool { return n.alarmed("machine_stuck") })
			}
			return factory(issuer)
		}
	})
}
