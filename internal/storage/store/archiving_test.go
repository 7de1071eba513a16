package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func (h *history) keeping(t *testing.T, name string, objects bucket.Bucket) *Store {
	o := h.retaining(disk.NewMem(), objects)
	o.Host = name
	s := open(t, o)
	h.fill(t, s)
	return s
}

func (f *flaky) objects(pattern string) []string {
	return logtest.Must(filepath.Glob(filepath.Join(f.dir, "*", pattern)))
}

func TestAFolderIsUsedOnlyOnceTwoHostsHaveFoundIt(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	objects.local = true
	a, b := h.keeping(t, "a", objects), h.keeping(t, "b", objects)
	a.SetFloor(a.Size())
	for range 2 {
		testkit.WantError(t, retainAll(a), archive.ErrUnlabelled)
	}
	if a.First() > 0 || len(objects.objects("packs")) > 0 {
		t.Fatalf("%+v", a.Status())
	}
	for range 2 { // For all that it can tell, the first mark is its own host's, from before a reboot.
		testkit.WantError(t, retainAll(b), archive.ErrUnlabelled)
	}
	testkit.Must(t, errors.Join(retainAll(a), retainAll(b)))
	if a.First() == 0 {
		t.Fatalf("%+v", a.Status())
	}
}

func TestAPlaceIsLabelledOnlyOnceTheCurrentFactsDoNotNameIt(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	s := h.keeping(t, "a", objects)
	s.SetFloor(s.Size())
	retainIf := func(known bool, err error) error {
		use := s.archiveUse()
		use.KnownNow = func(context.Context) (bool, error) { return known, err }
		s.UseArchive(use)
		return retainAll(s)
	}
	testkit.Must(t, retainIf(false, context.DeadlineExceeded))
	testkit.WantError(t, retainIf(true, nil), archive.ErrUnlabelled)
	if s.First() > 0 || s.ArchiveReport().Identified || len(objects.objects("*")) > 0 {
		t.Fatalf("the place holds %v: %+v", objects.objects("*"), s.Status())
	}
	testkit.Must(t, retainIf(false, nil))
	if s.First() == 0 {
		t.Fatalf("%+v", s.Status())
	}
}

func TestAFullNodeThatCannotLabelAPlaceSaysSo(t *testing.T) {
	h, fsys := forgetfulHistory(100), disk.NewMem()
	o := h.retaining(fsys, newBucket(t))
	s := open(t, o)
	s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, KnownNow: func(context.Context) (bool, error) { return false, context.DeadlineExceeded }})
	fsys.SetCapacity(1 << 20)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), ErrFull)
	if s.reportArchive(retainAll(s), 2*labelGrace); !hasAlarm(o, alarmArchiveUnknown) {
		t.Fatalf("it raises %v", o.Alarms.List())
	}
}

func TestAnArchiveWithNoLabelIsKnownByWhatItHolds(t *testing.T) {
	h, fsys, objects, empty := forgetfulHistory(100), disk.NewMem(), newBucket(t), newBucket(t)
	s := open(t, h.retaining(fsys, objects))
	h.fill(t, s)
	s.SetFloor(pack)
	testkit.Must(t, errors.Join(retainAll(s), s.Close(), os.Remove(objects.objects("label")[0])))
	testkit.WantError(t, retainAll(open(t, h.retaining(fsys.Clone(), empty))), archive.ErrUnlabelled)
	s = open(t, h.retaining(fsys, objects))
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))
	if s.First() != 4*pack {
		t.Fatalf("%+v", s.Status())
	}
}

func TestWhatVanishesBeforeItIsPrunedIsSavedAgain(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	s := h.keeping(t, "a", objects)
	s.SetAgreed(s.Size())
	testkit.Must(t, retainAll(s))
	part := objects.objects("packs/*/*4096.[0-9a-f]*")[0]
	testkit.Must(t, os.Remove(part))
	s.SetFloor(s.Size())
	testkit.WantError(t, retainAll(s), archive.ErrMissing)
	if s.First() > 0 || !s.ArchiveReport().Incomplete {
		t.Fatalf("%+v", s.Status())
	}
	testkit.Must(t, retainAll(s))
	if s.First() != 4*pack || s.ArchiveReport().Incomplete {
		t.Fatalf("%+v", s.Status())
	}
	h.check(t, s, 0)
}

// sluggish takes a time for each part, and does not notice that its caller has given up.
type sluggish struct {
	*flaky
	perPart time.Duration
}

func (b sluggish) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/packs/") && !strings.HasSuffix(name, ".head") {
		time.Sleep(b.perPart)
	}
	return b.flaky.Create(ctx, name, data)
}

// A step of the largest commands takes as long as this one does.
func TestAStepMayTakeAnyTimeAndOneThatHangsRaisesAnAlarm(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	synctest.Test(t, func(t *testing.T) {
		o := h.retaining(disk.NewMem(), sluggish{objects, 7 * time.Minute})
		o.manual = false
		s := open(t, o)
		h.fill(t, s)
		s.SetFloor(s.Size())
		time.Sleep(2 * time.Minute)
		if !hasAlarm(o, alarmArchiveFailing) {
			t.Error("no alarm")
		}
		time.Sleep(15 * time.Minute)
		if s.First() != 4*pack || hasAlarm(o, alarmArchiveFailing) {
			t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
		}
	})
}

func TestRememberedIDsAreReadFromTheArchive(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	peer := h.keeping(t, "a", objects)
	peer.SetFloor(peer.Size())
	testkit.Must(t, retainAll(peer))
	s := open(t, h.retaining(disk.NewMem(), objects))
	const base = 4*pack + 77
	testkit.Must(t, s.Install(h.anchor(base), h.Handovers))
	for _, oldest := range []int{0, pack - 1, 2*pack + 5, 4 * pack, base} {
		var want []Known
		for i, e := range h.Entries[:base] {
			if i >= oldest && e.Kind.FromClient() {
				want = append(want, Known{e.ID, uint64(i), e.Leaf()})
			}
		}
		if got, err := s.ArchivedIDs(t.Context(), h.Entries[oldest].ID.Time()-1); err != nil || !slices.Equal(got, want) {
			t.Fatalf("from %d: %d ids, want %d: %v", oldest, len(got), len(want), err)
		}
	}
}
