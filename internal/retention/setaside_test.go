package retention

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
)

func TestWhatTheArchiveLosesIsSavedAgainFromALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, role := range []string{"keeper", "follower", "follower in doubt"} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			s := open(t, h.retaining(disk.NewMem(), objects))
			h.jump(t, s, 30, 4*pack+7)
			objects.lose(t, "*00000.*", "*04096.*")
			if h.fill(t, s); role != "keeper" {
				follow(s, 5*pack, role == "follower in doubt")
			}
			testkit.Must(t, retainAWhile(s))
			h.check(t, s, 0)
			if left := setAsideIn(s.options.FS); len(left) > 0 != (role == "follower in doubt") {
				t.Fatalf("%s: %v is set aside", role, left)
			}
		})
	}
}

func TestALogThatWasSetAsideWithOtherResultsIsNotSaved(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		for n := range 30 {
			v := h.verified(n, s.Size())
			testkit.Must(t, s.Append(v, nil, slices.Repeat([][]byte{[]byte("wrong")}, int(v.Block().Len()))))
		}
		h.jump(t, s, 30, 4*pack+7)
		objects.lose(t, "*00000.*")
		follow(s, 5*pack, false)
		if _ = retainAWhile(s); len(objects.objects("packs/*/*00000.*")) > 0 || len(setAsideIn(s.options.FS)) == 0 {
			t.Fatalf("the archive holds %v", objects.objects("packs/*/*00000.*"))
		}
	})
}

func TestALastCopyThatCannotBeSavedStaysAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		h.jump(t, s, 8, 2*pack+7) // Less than a pack.
		h.jump(t, s, 40, 4*pack+7)
		objects.lose(t, "*00000.*")
		testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, pack))
		follow(s, 5*pack, false)
		s.reportArchive(retainAWhile(s), 2*archiveGrace)
		if left := setAsideIn(s.options.FS); !slices.Equal(left, []string{"1"}) || !hasAlarm(s.options, alarmArchiveIncomplete) || hasAlarm(s.options, alarmArchiveFailing) {
			t.Fatalf("%v is set aside; %v", left, s.options.Alarms.List())
		}
	})
}

func TestAThinFollowerKeepsItsLastCopyOfWhatIsGivenUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, keeps := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			o := h.retaining(disk.NewMem(), objects)
			o.Thin = true
			s := open(t, o)
			h.fill(t, s)
			if s.SetFloor(s.Size()); !keeps {
				follow(s, 5*pack, false)
			}
			objects.lose(t, "*12288.*", "*16384.*")
			if s.reportArchive(retainAWhile(s), 2*archiveGrace); s.First() > 3*pack || len(o.Alarms.List()) == 0 {
				t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
			}
			testkit.Must(t, o.Archive.GiveUp(t.Context(), 3*pack, 5*pack))
			s.reportArchive(retainAWhile(s), 0)
			if alarms := o.Alarms.List(); s.First() != 4*pack || len(alarms) != 1 || !strings.Contains(alarms[0].Detail, "set-aside/1") {
				t.Fatalf("%+v; %v", s.Status(), alarms)
			}
			wantVerdict(t, s, 4*pack, Keep, "12288")
			h.checkServed(t, s, 3*pack, 4*pack-1)
		})
	}
}

func TestAFullFollowerNeedsNoRightToWrite(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	objects, _ := h.archived(t)
	s := open(t, h.retaining(fsys, readOnly{objects}))
	for n := range 40 { // The voter has sealed no size that this log has.
		testkit.Must(t, h.add(s, n))
	}
	testkit.Must(t, s.checkpoint())
	s.UseArchive(Use{Archive: s.options.Archive, Known: true, Doubted: true})
	s.SetFloor(3 * archive.PackSize)
	used := bytesIn(fsys, testDir)
	fsys.SetCapacity(used)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), store.ErrFull)
	testkit.Must(t, errors.Join(retainAll(s), s.Sync()))
	h.check(t, s, 0)
}

func TestANodeWithNoRetentionSavesWhatWasGivenUpFromALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true}, {GivenUpAt: 4 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			o := h.retaining(disk.NewMem(), objects)
			o.Retain = 0
			s := open(t, o)
			h.jump(t, s, 30, 4*pack+7)
			h.fill(t, s)
			objects.lose(t, "*00000.*")
			testkit.Must(t, errors.Join(o.Archive.GiveUp(t.Context(), 0, pack), s.Close()))
			s = open(t, o)
			if use.Archive = o.Archive; !use.Unlogged {
				use.Known, use.Checked = true, 5*pack
			}
			s.UseArchive(use)
			testkit.Must(t, errors.Join(retainAWhile(s), o.Archive.CheckRange(t.Context(), 0, pack)))
			if h.check(t, s, 0); len(setAsideIn(o.FS)) == 0 {
				t.Fatal("the old log is gone")
			}
		})
	}
}

func TestALogThatWasSetAsideStaysUntilTheNodeHasServedPastTheSnapshot(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 30, 4*pack+7)
	h.fill(t, s)
	follow(s, 5*pack, false)
	for _, exposed := range []uint64{2 * pack, s.Size()} {
		s.SetExposed(exposed)
		if testkit.Must(t, retainAll(s)); len(setAsideIn(s.options.FS)) > 0 != (exposed < s.First()) {
			t.Fatalf("with %d entries served, %v is set aside", exposed, setAsideIn(s.options.FS))
		}
	}
}
