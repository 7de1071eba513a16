package replica_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/replica"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// dial is a machine of one byte. Each command sets it to what read gives, and has no result. Any query gets that very byte.
type dial struct {
	state []byte
	read  func() byte
	// hook is called at the start of each other method, with its name.
	hook func(method string)
}

func (d dial) of(n *node) {
	if d.hook == nil {
		d.hook = func(string) {}
	}
	n.cfg.Machine = func(string) machine.Machine { return dial{make([]byte, 1), d.read, d.hook} }
}

func (d dial) Apply(uint64, string, []byte) []byte {
	d.state[0] = d.read()
	return nil
}

func (d dial) Query(machine.Caller, []byte) ([]byte, error) {
	d.hook("Query")
	return d.state, nil
}

func (d dial) Prefetch([][]byte) { d.hook("Prefetch") }

func (d dial) Snapshot() machine.Snapshot {
	return dialSnapshot{machine.Bytes([]byte{d.state[0]}), d.hook}
}

func (d dial) Restore(r io.Reader) error {
	_, err := io.ReadFull(r, d.state)
	return err
}

type dialSnapshot struct {
	machine.Snapshot
	hook func(string)
}

func (s dialSnapshot) Digests() []machine.Digest {
	s.hook("Digests")
	return s.Snapshot.Digests()
}

func (s dialSnapshot) ReadAt(b []byte, offset int64) (int, error) {
	s.hook("ReadAt")
	return s.Snapshot.ReadAt(b, offset)
}

func (s dialSnapshot) Release() {
	s.hook("Release")
	s.Snapshot.Release()
}

// knob is what a dial reads, which no deterministic machine would.
type knob struct{ atomic.Uint32 }

func (k *knob) read() byte { return byte(k.Load()) }

func (n *node) reading() (value byte) {
	n.w.t.Helper()
	n.w.until(n.cfg.Name+" answers", func() bool {
		answer, _, err := n.Query(machine.Caller{}, nil)
		if err == nil {
			value = answer[0]
		}
		return err == nil
	})
	return value
}

func TestAnAnswerDoesNotChangeWithTheState(t *testing.T) {
	w := newWorld(t)
	var k knob
	n := w.add("learner", dial{read: k.read}.of)
	n.awaitReady()
	answer, _, err := n.Query(machine.Caller{}, nil)
	testkit.Must(t, err)
	k.Store(1)
	w.transfer()
	if n.reading() != 1 || answer[0] != 0 {
		t.Errorf("the answer that was 0 is now %d", answer[0])
	}
}

func TestAVotersCopyForQueriesIsHeldToTheAgreedState(t *testing.T) {
	w := newWorld(t)
	var k knob
	voters := w.voters(dial{read: k.read}.of)
	n := voters[0]
	for _, when := range []string{"made", "brought up to date"} {
		agreed := byte(k.Add(1))
		w.agree(voters...)
		w.until("the last command's hash counts", func() bool {
			last := len(w.log.Entries) - 1
			for w.log.Entries[last].Submitter != logtest.Issuer {
				last--
			}
			return n.Status().StateHash > uint64(last)
		})
		k.Add(1)
		if got := n.reading(); got != agreed {
			t.Fatalf("a copy that was %s late answers %d, and the agreed state has %d", when, got, agreed)
		}
	}
}

func TestAnyCallThatHangsRaisesTheAlarm(t *testing.T) {
	for _, method := range []string{"Query", "Digests"} {
		t.Run(method, func(t *testing.T) {
			w := newWorld(t)
			var k knob
			gate, entered := make(chan struct{}), make(chan struct{})
			enter, release := sync.OnceFunc(func() { close(entered) }), sync.OnceFunc(func() { close(gate) })
			n := w.add("voter-a", func(n *node) { n.cfg.Patience = 100 * time.Millisecond }, dial{read: k.read, hook: func(m string) {
				if m == method {
					enter()
					<-gate
				}
			}}.of)
			var asking sync.WaitGroup
			defer asking.Wait()
			defer release()
			n.awaitReady()
			if method == "Query" {
				asking.Go(func() {
					for _, _, err := n.Query(machine.Caller{}, nil); err != nil && t.Context().Err() == nil && !t.Failed(); {
						_, _, err = n.Query(machine.Caller{}, nil)
					}
				})
			}
			w.transfer()
			w.until("it hangs, and says so", func() bool {
				select {
				case <-entered:
					return n.alarmed("machine_stuck")
				default:
					return false
				}
			})
			if _, _, err := n.Query(machine.Caller{}, nil); !errors.Is(err, replica.ErrNotReady) {
				t.Errorf("another query got %v", err)
			}
			release()
			w.until("the alarm clears", func() bool { return !n.alarmed("machine_stuck") })
			n.reading()
		})
	}
}

func TestASnapshotThatHangsRaisesTheAlarm(t *testing.T) {
	for _, method := range []string{"Release", "ReadAt"} {
		t.Run(method, func(t *testing.T) {
			w := newWorld(t)
			var k knob
			var entered atomic.Bool
			gate := make(chan struct{})
			defer close(gate)
			hangs := dial{read: k.read, hook: func(m string) {
				if m == method {
					entered.Store(true)
					<-gate
				}
			}}
			voters := w.voters(dial{read: k.read}.of)
			w.agree(voters...)
			n := voters[0]
			n.restart(func() {
				hangs.of(n)
				snapshotOften(n)
				n.cfg.Patience = 100 * time.Millisecond
			})
			w.until("it hangs", func() bool {
				if !entered.Load() {
					w.transfer()
				}
				return entered.Load()
			})
			w.until("it says so", func() bool { return n.alarmed("machine_stuck") })
		})
	}
}

func TestQueriesDoNotWaitForSlowDigests(t *testing.T) {
	w := newWorld(t)
	var k knob
	var hangs atomic.Bool
	gate := make(chan struct{})
	defer close(gate)
	voters := w.voters(func(n *node) { n.cfg.Patience = time.Hour }, dial{read: k.read, hook: func(m string) {
		if m == "Digests" && hangs.Load() {
			<-gate
		} else if m == "Digests" {
			time.Sleep(600 * time.Millisecond)
		}
	}}.of)
	w.agree(voters...)
	n := voters[0]
	n.reading()
	hangs.Store(true)
	first := len(w.log.Entries)
	w.transfer()
	w.until("a checkpoint is logged", func() bool {
		return slices.ContainsFunc(w.log.Entries[first:], func(e verify.Entry) bool { return e.Kind == verify.KindCheckpoint })
	})
	answered := make(chan error, 1)
	go func() {
		_, _, err := n.Query(machine.Caller{}, nil)
		answered <- err
	}()
	w.until("it answers", func() bool { return len(answered) > 0 })
	testkit.Must(t, <-answered)
}

func TestAPanicInPrefetchOrInReadingASnapshotEndsNoNode(t *testing.T) {
	for method, code := range map[string]string{"Prefetch": "machine_faulty", "ReadAt": "snapshot_failed"} {
		t.Run(method, func(t *testing.T) {
			w := newWorld(t)
			var k knob
			var panics atomic.Bool
			voters := w.voters(dial{read: k.read, hook: func(m string) {
				if m == method && panics.Load() {
					panic("no such row")
				}
			}}.of)
			w.agree(voters...)
			panics.Store(true)
			n := voters[0]
			n.restart(func() { snapshotOften(n) })
			w.agree(voters...)
			w.until("it says so", func() bool { w.transfer(); return n.alarmed(code) })
		})
	}
}

type quickDial struct{ dial }

func (quickDial) Quick() {}

func TestTheAlarmOfAQuickMachineNamesTheEntryThatHangs(t *testing.T) {
	w := newWorld(t)
	gate := make(chan struct{})
	var applied atomic.Int64
	n := w.add("learner", func(n *node) {
		n.cfg.Patience = 200 * time.Millisecond
		n.cfg.Machine = func(string) machine.Machine {
			return quickDial{dial{make([]byte, 1), func() byte {
				if applied.Add(1) == 3 {
					<-gate
				}
				return 0
			}, func(string) {}}}
		}
	})
	w.submit(ledger.Open{}, ledger.Open{}, ledger.Open{})
	var following sync.WaitGroup
	defer following.Wait()
	defer close(gate)
	n.cut(true)
	following.Go(func() { _, _ = n.Accept(w.log.Blocks[0], nil) })
	for deadline := time.Now().Add(time.Minute); !strings.HasSuffix(n.Status().NotReady, "at entry 2"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the third entry of a block hangs, and the node says: %s", n.Status().NotReady)
		}
	}
}
