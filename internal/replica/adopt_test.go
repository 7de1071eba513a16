package replica_test

import (
	"io"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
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

func TestAdoptedResultsAreArchivedOnlyOnceTwoSeatsAgree(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	n := w.add("learner", offline, newGated(t).retaining)
	w.log.Fill(pack)
	w.agree(voters...)
	for _, v := range voters[1:] {
		v.cut(true)
	}
	n.restart(func() {
		cfg := n.cfg
		cfg.FS, cfg.Store = n.fs, logtest.Must(store.Open(store.Options{FS: n.fs, Dir: dataDir, Genesis: cfg.Genesis}))
		logtest.Must(replica.AdoptState(t.Context(), cfg, w.exporter(voters[0])))
		testkit.Must(t, cfg.Store.Close())
	})
	time.Sleep(1500 * time.Millisecond) // The store gets its chance to archive.
	if archived, snapshot := n.Store().Status().Archived, n.Status().Snapshot; archived > 0 || snapshot > 0 {
		t.Fatalf("on one node's word it has archived %d entries, and counts on a snapshot at %d", archived, snapshot)
	}
	for _, v := range append(voters, n) {
		v.cut(false)
	}
	w.snapshot(n)
	w.until("the pack is archived", func() bool { return n.Store().Status().Archived == pack })
}
