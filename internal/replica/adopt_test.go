package replica_test

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// exporter runs a node's export while the log goes on.
func (w *world) exporter(source *node) replica.Exporter {
	return func(from uint64) (func() (replica.Piece, error), error) {
		var pieces []replica.Piece
		done := make(chan error, 1)
		go func() {
			done <- source.ExportState(w.t.Context(), from, func(p replica.Piece) error {
				p.Part = append([]byte(nil), p.Part...)
				pieces = append(pieces, p)
				return nil
			})
		}()
		w.until("the state is exported", func() bool { return len(done) > 0 })
		return func() (p replica.Piece, _ error) {
			if len(pieces) == 0 {
				return p, io.EOF
			}
			p, pieces = pieces[0], pieces[1:]
			return p, nil
		}, <-done
	}
}

// exportedSize has a node export its state, and returns how many entries that follows.
func (w *world) exportedSize(source *node) uint64 {
	var manifest snapshot.Manifest
	next := logtest.Must(w.exporter(source)(0))
	testkit.Must(w.t, json.Unmarshal(logtest.Must(next()).Manifest, &manifest))
	return manifest.Size
}

func TestAdoptedResultsAreArchivedOnlyOnceTwoSeatsAgree(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	n := w.add("learner", offline, newGated(t).retaining)
	w.log.Fill(pack)
	w.agree(voters...)
	for _, v := range voters[1:] {
		v.cut(true)
	}
	w.transfer() // The others may have signed any earlier state, and a slow voter may still export one of those.
	for alone := w.size(); w.exportedSize(voters[0]) < alone; {
		w.step()
	}
	testkit.Must(t, n.adopt(voters[0]))
	time.Sleep(1500 * time.Millisecond) // The store gets its chance to archive.
	if archived, snapshot := n.cfg.Retention.Archived(), n.Status().Snapshot; archived > 0 || snapshot > 0 {
		t.Fatalf("on one node's word it has archived %d entries, and counts on a snapshot at %d", archived, snapshot)
	}
	for _, v := range append(voters, n) {
		v.cut(false)
	}
	w.snapshot(n)
	w.until("the pack is archived", func() bool { return n.cfg.Retention.Archived() == pack })
}

// adopt gives a node another's state, and starts it again.
func (n *node) adopt(source *node) (err error) {
	n.restart(func() {
		cfg := n.cfg
		cfg.FS, cfg.Store = n.fs, logtest.Must(store.Open(store.Options{FS: n.fs, Dir: dataDir, Genesis: cfg.Genesis}))
		_, err = replica.AdoptState(n.w.t.Context(), cfg, n.w.exporter(source))
		testkit.Must(n.w.t, cfg.Store.Close())
	})
	return err
}

func TestAStateIsAdoptedWithNoQuorum(t *testing.T) {
	w := newWorld(t)
	var k knob
	k.Store(1)
	voters := w.voters(dial{read: k.read}.of)
	w.agree(voters...)
	w.transfer() // The state to adopt is at no checkpoint.
	for _, n := range voters {
		n.cut(true)
	}
	w.step()
	for _, n := range voters {
		n.follow(w.size())
	}
	k.Store(2)
	for _, n := range voters[:2] {
		n.restart()
		w.until(n.cfg.Name+" stops", func() bool { return n.alarmed("state_mismatch") && !n.alarmed("state_outvoted") })
	}
	for _, n := range []*node{voters[0], voters[1], voters[0]} { // It does no harm to repeat it.
		testkit.Must(t, n.adopt(voters[2]))
	}
	size := w.size()
	for _, n := range voters {
		n.cut(false)
	}
	w.log.Append(verify.Entry{Kind: verify.KindCheckpoint})
	for _, n := range voters {
		w.until("a later hash counts", func() bool { return n.Status().StateHash >= size })
		if got := n.reading(); got != 1 {
			t.Errorf("%s has the state %d", n.cfg.Name, got)
		}
	}
}

func TestNoStateIsAdoptedFromBehindTheNodesOwnSnapshot(t *testing.T) {
	w := newWorld(t)
	n, source := w.voters(snapshotOften)[0], w.add("learner")
	w.agree(source)
	source.cut(true)
	w.snapshot(n)
	before := n.Status().Snapshot
	if err := n.adopt(source); err == nil || !strings.Contains(err.Error(), "behind") || n.Status().Snapshot < before {
		t.Fatalf("got %v, and the snapshot at %d is now at %d", err, before, n.Status().Snapshot)
	}
}
