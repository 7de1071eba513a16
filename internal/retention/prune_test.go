package retention

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
)

func TestOldEntriesMoveToTheArchiveAndAreStillAnswered(t *testing.T) {
	t.Parallel()
	h, fsys, objects := forgetfulHistory(100), disk.NewMem(), newBucket(t)
	s := open(t, h.retaining(fsys, objects))
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	before := bytesIn(fsys, logPath)
	for _, step := range []struct{ floor, first uint64 }{{0, 0}, {2*pack - 1, pack}, {s.Size(), 4 * pack}} {
		s.SetFloor(step.floor)
		if testkit.Must(t, retainAll(s)); s.First() != step.first {
			t.Fatalf("with the floor at %d the log starts at %d, want %d", step.floor, s.First(), step.first)
		}
		h.check(t, s, 0)
	}
	if after := bytesIn(fsys, logPath); after > before/3 || s.Archived() != 5*pack {
		t.Fatalf("the log went from %d to %d bytes; %+v", before, after, s.Status())
	}
	_, err := s.Read(0, 1)
	testkit.WantError(t, err, store.ErrPruned)
	s = open(t, h.retaining(fsys.Crash(nil), objects))
	if h.check(t, s, 0); s.Damaged() || len(s.Handovers()) != 1 || s.LacksIDs() {
		t.Fatalf("damaged: %v, with %d handovers", s.Damaged(), len(s.Handovers()))
	}
}

func TestNothingIsDroppedWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	h, objects := forgetfulHistory(100), newBucket(t)
	objects.down.Store(true)
	synctest.Test(t, func(t *testing.T) {
		o := h.retaining(disk.NewMem(), objects)
		o.Manual = false
		s := open(t, o)
		s.Start()
		h.fill(t, s)
		s.SetFloor(s.Size())
		if time.Sleep(5 * time.Second); s.First() != 0 || !hasAlarm(o, "archive_failing") {
			t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
		}
		objects.down.Store(false)
		if time.Sleep(5 * time.Second); s.First() != 4*pack || hasAlarm(o, "archive_failing") {
			t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
		}
	})
}

func TestRetentionFreesAFullDisk(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	s := open(t, h.retaining(fsys, newBucket(t)))
	for n := range 40 {
		testkit.Must(t, h.add(s, n))
	}
	testkit.Must(t, s.checkpoint())
	used := bytesIn(fsys, testDir)
	fsys.SetCapacity(used)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), store.ErrFull)
	s.SetFloor(s.Size())
	testkit.Must(t, errors.Join(retainAll(s), s.Sync()))
	h.check(t, s, 0)
}

func TestThinAndInstalledNodesWaitForOthersToArchive(t *testing.T) {
	t.Parallel()
	h, objects := forgetfulHistory(100), newBucket(t)
	thinOptions := h.retaining(disk.NewMem(), objects)
	thinOptions.Thin = true
	thin, installed, full := open(t, thinOptions), open(t, h.retaining(disk.NewMem(), objects)), open(t, h.retaining(disk.NewMem(), objects))
	testkit.Must(t, installed.Install(h.anchor(pack+100), h.Handovers))
	for _, s := range []node{thin, installed, full} {
		h.fill(t, s)
		s.SetFloor(s.Size())
	}
	for _, s := range []node{thin, installed} {
		if testkit.WantError(t, retainAll(s), archive.ErrMissing); s.First() > pack+100 {
			t.Fatalf("dropped entries that no archive has: %+v", s.Status())
		}
	}
	for _, s := range []node{full, thin, installed} {
		if testkit.Must(t, retainAll(s)); s.First() != 4*pack {
			t.Fatalf("%+v", s.Status())
		}
		h.check(t, s, 0)
	}
}
