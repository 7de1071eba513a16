package retention

import (
	"errors"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	"tally/internal/storage/fragments"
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

func TestAWipedVoterIsNotReadyWhileAnotherHoldsAGivenUpPack(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		holder, o := open(t, h.retaining(disk.NewMem(), objects)), h.retaining(disk.NewMem(), objects)
		h.jump(t, holder, 30, 4*pack+7)
		h.fill(t, holder)
		s := open(t, o)
		s.BackAs("a")
		s.UsePeers(func() []fragments.Peer { return []fragments.Peer{{Voter: true, Ask: holder.Fragments}} })
		objects.lose(t, "*00000.*")
		objects.lose(t, "*12288.*") // Nobody has this one.
		testkit.Must(t, errors.Join(s.Install(h.anchor(4*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), 0, 4*pack)))
		h.fill(t, s)
		if err := retainAWhile(s); !s.Unbacked() {
			t.Fatalf("it counts as back, and another voter has the last copy of a pack: %v", err)
		}
		if err := errors.Join(retainAWhile(holder), retainAWhile(s)); s.Unbacked() {
			t.Fatalf("it still waits: %v", err)
		}
	})
}
