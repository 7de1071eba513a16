package store

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

func TestAVoterIsUnbackedUntilTheArchiveHasWhatOthersHoldBeforeItsSnapshot(t *testing.T) {
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, holder := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Voter = true
		s := open(t, o)
		testkit.Must(t, errors.Join(os.RemoveAll(objects.objects("")[0]), s.Install(h.anchor(3*pack+7), h.Handovers)))
		expect := func(when string, unbacked bool) {
			t.Helper()
			testkit.Must(t, s.Close())
			s = open(t, o)
			s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, HeldFrom: new(holder.First())})
			if err := retainAWhile(s); s.Unbacked() != unbacked {
				t.Fatalf("%s, Unbacked is %v: %v", when, !unbacked, err)
			}
		}
		expect("with no label", true)
		testkit.Must(t, o.Archive.Label(t.Context()))
		expect("with no packs", true)
		testkit.Must(t, o.Archive.GiveUp(t.Context(), 0, 4*pack))
		expect("before the other voter has saved what was given up", true)
		testkit.Must(t, retainAWhile(holder))
		expect("after that", false)
		testkit.Must(t, os.RemoveAll(objects.objects("")[0]))
		expect("at a later loss", false)
	})
}

func TestAVoterWaitsForNothingThatNobodyHolds(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	o.Voter = true
	s := open(t, o)
	objects.lose(t, "*")
	testkit.Must(t, errors.Join(s.Install(h.anchor(3*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), 0, 4*pack)))
	s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, HeldFrom: new(uint64(3*pack + 1))})
	if err := retainAll(s); s.Unbacked() {
		t.Fatalf("it still waits: %v", err)
	}
}
