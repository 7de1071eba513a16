package retention

import (
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

func TestAVoterLooksOnceForWhatASnapshotHasSkipped(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		start := func() node {
			s := open(t, o)
			s.BackAs("a")
			return s
		}
		want := func(s node, unbacked bool, when string) {
			t.Helper()
			if s.Unbacked() != unbacked {
				t.Fatalf("%s, unbacked is %v", when, !unbacked)
			}
		}
		s := start()
		testkit.Must(t, retainAll(s))
		want(s, false, "with its whole log")
		testkit.Must(t, s.Install(h.anchor(2*pack+7), h.Handovers))
		objects.lose(t, "*08192.*")
		_ = retainAWhile(s) // It may report the loss.
		want(s, true, "with the snapshot's pack lost")
		testkit.Must(t, s.Close())
		s = start()
		want(s, true, "after a restart")
		testkit.Must(t, o.Archive.GiveUp(t.Context(), 2*pack, 3*pack))
		testkit.Must(t, retainAWhile(s))
		want(s, false, "after the give-up")
		testkit.Must(t, s.Close())
		want(start(), false, "after a restart, before any look")
	})
}
