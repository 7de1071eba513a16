package retention

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
)

func TestAFolderIsUsedOnlyOnceTwoHostsHaveFoundIt(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	if s.First() > 0 || s.Report().Identified || len(objects.objects("*")) > 0 {
		t.Fatalf("the place holds %v: %+v", objects.objects("*"), s.Status())
	}
	testkit.Must(t, retainIf(false, nil))
	if s.First() == 0 {
		t.Fatalf("%+v", s.Status())
	}
}

func TestAFullNodeThatCannotLabelAPlaceSaysSo(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	o := h.retaining(fsys, newBucket(t))
	s := open(t, o)
	s.UseArchive(Use{Archive: o.Archive, Keep: true, KnownNow: func(context.Context) (bool, error) { return false, context.DeadlineExceeded }})
	fsys.SetCapacity(1 << 20)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), store.ErrFull)
	if s.reportArchive(retainAll(s), 2*labelGrace); !hasAlarm(o, alarmArchiveUnknown) {
		t.Fatalf("it raises %v", o.Alarms.List())
	}
}

func TestAnArchiveWithNoLabelIsKnownByWhatItHolds(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	h, objects := forgetfulHistory(100), newBucket(t)
	s := h.keeping(t, "a", objects)
	s.SetAgreed(s.Size())
	testkit.Must(t, retainAll(s))
	part := objects.objects("packs/*/*4096.[0-9a-f]*")[0]
	testkit.Must(t, os.Remove(part))
	s.SetFloor(s.Size())
	testkit.WantError(t, retainAll(s), archive.ErrMissing)
	if s.First() > 0 || !s.Report().Incomplete {
		t.Fatalf("%+v", s.Status())
	}
	testkit.Must(t, retainAll(s))
	if s.First() != 4*pack || s.Report().Incomplete {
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
	t.Parallel()
	h, objects := forgetfulHistory(100), newBucket(t)
	synctest.Test(t, func(t *testing.T) {
		o := h.retaining(disk.NewMem(), sluggish{objects, 7 * time.Minute})
		o.Manual = false
		s := open(t, o)
		s.Start()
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
