package retention

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
