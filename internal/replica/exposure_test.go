package replica_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
)

// served returns a learner that has exposed the whole log, and a copy of its disk from earlier in the same run.
func served(w *world) (n *node, earlier *disk.Mem) {
	n = w.add("learner")
	w.openAccounts(2)
	n.awaitReady()
	testkit.Must(w.t, n.Store().Sync())
	earlier = n.fs.Clone()
	w.transfer()
	w.transfer()
	n.checkLedger()
	return n, earlier
}

func TestNewNodeRefusesUntilItsOwnNonceIsCertified(t *testing.T) {
	w := newWorld(t)
	served(w) // So the log holds another's nonce.
	n := w.add("new", func(n *node) { n.cutOff = true })
	n.follow(w.size())
	n.refuses("with the whole log and no barrier")
	n.cut(false)
	n.checkLedger()
}

// Its own disk and mark are as it left them, and neither shows what a standby host has served under its name.
func TestARestartNeedsABarrier(t *testing.T) {
	w := newWorld(t)
	n, _ := served(w)
	n.cut(true)
	n.restart()
	n.refuses("with its own disk and mark, and no barrier")
	n.cut(false)
	n.checkLedger()
}

func TestLostWritesAreRefusedUntilTheMarkIsReached(t *testing.T) {
	w := newWorld(t)
	n, earlier := served(w)
	n.cut(true)
	n.restart(func() { n.fs = earlier })
	n.refuses("behind its mark")
	n.follow(w.size() - 1)
	n.restart()
	n.refuses("one entry behind its mark, after a second crash")
	n.follow(w.size())
	n.refuses("at its mark, with no barrier")
	n.cut(false)
	n.checkLedger()
}

func TestUntrustedMarkNeedsABarrier(t *testing.T) {
	for name, fault := range map[string]func(n *node, earlier *disk.Mem){
		"reboot":                     func(n *node, _ *disk.Mem) { n.reboot() },
		"wipe":                       func(n *node, _ *disk.Mem) { n.fs = disk.NewMem() },
		"rollback to an earlier run": func(n *node, earlier *disk.Mem) { n.fs = earlier },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n, earlier := served(w)
			n.cut(true)
			n.restart()
			n.restart(func() { fault(n, earlier) })
			for range 2 { // The run that refuses must leave no mark for the next to trust.
				n.follow(w.size())
				n.refuses("with all the old certificates replayed")
				n.restart()
			}
			n.cut(false)
			n.checkLedger()
		})
	}
}

func TestLogThatDiffersFromTheMarkIsNeverExposed(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	n.awaitReady()
	testkit.Must(t, n.Store().Sync())
	earlier, fork := n.fs.Clone(), w.log.Fork()
	w.openAccounts(2)
	w.step()
	n.restart(func() { n.fs = earlier })
	if _, err := n.Accept(fork.Fill(5), nil); !errors.Is(err, replica.ErrDropsExposed) || n.readErr() == nil {
		t.Fatalf("got %v, and a read got %v", err, n.readErr())
	}
}

func TestFreshness(t *testing.T) {
	w := newWorld(t)
	w.log.Tail.Time = time.Now().Add(-time.Hour).UnixMilli()
	n, _ := served(w)
	if _, err := n.Fresh(t.Context(), replica.Freshness{MaxStaleness: time.Minute}); !errors.Is(err, replica.ErrTooStale) {
		t.Errorf("an hour-old view gave %v", err)
	}
	read, size := make(chan error, 1), w.size()
	go func() {
		_, err := n.Fresh(t.Context(), replica.Freshness{MaxStaleness: 2 * time.Hour, MinSize: size})
		read <- err
	}()
	w.until("a barrier confirms the log's time", func() bool { return len(read) > 0 })
	testkit.Must(t, <-read)

	w.transfer()
	for _, f := range []replica.Freshness{{MinSize: w.size()}, {Barrier: true}} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if _, err := n.Fresh(ctx, f); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%+v on a node that gets no blocks gave %v", f, err)
		}
		cancel()
	}
}

func TestBarrierReadSeesAllThatWasCertifiedBeforeIt(t *testing.T) {
	w := newWorld(t)
	n, _ := served(w)
	for range 20 {
		w.transfer()
		before, views := w.size(), make(chan *replica.View, 3)
		for range cap(views) {
			go func() {
				v, _ := n.Fresh(t.Context(), replica.Freshness{Barrier: true})
				views <- v
			}()
		}
		w.until("the barriers pass", func() bool { return len(views) == cap(views) })
		for range cap(views) {
			if v := <-views; v.Size <= before {
				t.Fatalf("a barrier chosen after size %d passed at size %d", before, v.Size)
			}
		}
	}
}

func TestSuccessorIsFollowedOnlyIfItKeepsWhatWasExposed(t *testing.T) {
	for name, c := range map[string]struct {
		drops, reboots, losesWrites bool
	}{
		"it keeps all":                 {},
		"it drops an entry":            {drops: true},
		"only the mark knows of that":  {drops: true, losesWrites: true},
		"the mark is lost in a reboot": {reboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n, _ := served(w)
			testkit.Must(t, n.Store().Sync())
			successor, earlier := w.log.Successor(), n.fs.Clone()
			if c.drops {
				w.transfer()
				w.step()
			}
			testkit.Must(t, n.Store().Sync())
			n.kill()
			if c.losesWrites {
				n.fs = earlier
			}
			if c.reboots {
				n.reboot()
			}
			w.log, n.cfg.Genesis = successor, successor.Genesis
			if err := n.start(); errors.Is(err, replica.ErrDropsExposed) != (c.drops || c.reboots) {
				t.Fatalf("got %v", err)
			} else if err == nil {
				w.transfer()
				n.checkLedger()
				n.restart(n.reboot)
				n.checkLedger()
			}
		})
	}
}
