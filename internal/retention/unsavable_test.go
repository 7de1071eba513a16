package retention

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true, Known: true}, {Known: true, Checked: 5 * pack, GivenUpAt: 5 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
			s.options.Retain = 0 // A node that prunes sets the pack aside instead.
			use.Archive = a
			s.UseArchive(use)
			testkit.Must(t, s.Sync())
			h.spoil(t, s, 7)
			objects.lose(t, "*00000.*")
			testkit.Must(t, a.GiveUp(t.Context(), 0, pack))
			testkit.WantError(t, errors.Join(retainAWhile(s), retainAWhile(s)), store.ErrDamaged)
			objects.lose(t, "*08192.*")
			s.reportArchive(retainAWhile(s), 2*archiveGrace)
			if err := a.CheckRange(t.Context(), pack, 5*pack); err != nil {
				t.Fatalf("with %+v: %v", use, err)
			}
			for _, alarm := range s.options.Alarms.List() {
				if alarm.Code == alarmArchiveFailing && !strings.Contains(alarm.Action, "own copy") {
					t.Fatalf("with %+v: %+v", use, alarm)
				}
			}
		})
	}
}

func TestPruningGoesOnPastADamagedPackOnceItIsGivenUpAndKeepsItsRest(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	objects.lose(t, "*04096.*")
	synctest.Test(t, func(t *testing.T) {
		s := h.keeping(t, "b", objects)
		testkit.Must(t, s.Sync())
		h.spoil(t, s, pack+7)
		s.SetFloor(s.Size())
		if _ = retainAWhile(s); s.First() > pack {
			t.Fatalf("the log starts at index %d, though nothing was given up", s.First())
		}
		testkit.Must(t, s.options.Archive.GiveUp(t.Context(), pack, 2*pack))
		time.Sleep(time.Hour)
		if err := retainAWhile(s); s.First() < 4*pack {
			t.Fatalf("the log still starts at index %d: %v", s.First(), err)
		}
		h.check(t, s, 3*pack)
		testkit.Must(t, s.Install(h.anchor(s.Size()), h.Handovers)) // So the folder gets its last files.
		_ = retainAWhile(s)
		kept := logtest.Must(s.OpenSetAside(logtest.Must(s.SkippedLogs())[0].Dir))
		defer kept.Close()
		logtest.Must(kept.Record(pack + 8))
	})
}

func TestAPassedPackIsInItsFolderAtOnce(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	objects.lose(t, "*00000.*")
	synctest.Test(t, func(t *testing.T) {
		s := h.keeping(t, "b", objects)
		testkit.Must(t, s.Sync())
		h.spoil(t, s, 7)
		testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, pack))
		if !logtest.Must(s.PassLostPack(0, pack)) {
			t.Fatal("the pack is not passed")
		}
		if copies := logtest.Must(s.Holder().Copies(t.Context(), false)); len(copies) != 2 || !copies[1].Unmoved {
			t.Errorf("the copies are %+v", copies)
		}
		h.wantSetAside(t, s, 8, pack)
	})
}

// wantSetAside demands the bytes of some entries in the one folder that is set aside.
func (h *history) wantSetAside(t *testing.T, s node, from, to uint64) {
	t.Helper()
	skipped := logtest.Must(s.SkippedLogs())
	if len(skipped) != 1 {
		t.Fatalf("it has set aside %+v", skipped)
	}
	var kept []byte
	dir := filepath.Join(skipped[0].Dir, "log")
	for _, f := range logtest.Must(s.options.FS.List(dir)) {
		kept = append(kept, logtest.Must(disk.ReadFile(s.options.FS, filepath.Join(dir, f.Name)))...)
	}
	for index := from; index < to; index++ {
		entry := h.Entries[index]
		if s.options.Thin {
			entry = entry.Thin()
		}
		var found bool
		if _, kept, found = bytes.Cut(kept, entry.Append(nil)); !found {
			t.Fatalf("entry %d is not in %s", index, dir)
		}
	}
}

func TestANodeThatPassesADamagedPackSavesTheLaterOnesThatAreLost(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true, Known: true}, {Known: true, Checked: 5 * pack, GivenUpAt: 5 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			use.Archive = s.options.Archive
			s.UseArchive(use)
			testkit.Must(t, s.Sync())
			h.spoil(t, s, 7)
			objects.lose(t, "*00000.*", "*08192.*")
			testkit.Must(t, use.Archive.GiveUp(t.Context(), 0, pack))
			steps := errors.Join(retainAWhile(s), retainAWhile(s), retainAWhile(s))
			if err := use.Archive.CheckRange(t.Context(), pack, 5*pack); err != nil {
				t.Fatalf("with %+v: %v, after %v", use, err, steps)
			}
		})
	}
}
