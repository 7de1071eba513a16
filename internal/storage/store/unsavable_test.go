package store

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther(t *testing.T) {
	h := forgetfulHistory(100)
	for _, use := range []ArchiveUse{{Keep: true, Known: true}, {Known: true, Checked: 5 * pack, GivenUpAt: 5 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
			use.Archive = a
			s.UseArchive(use)
			testkit.Must(t, s.Sync())
			flip(t, s.log, logtest.Must(s.tile(s.view.Load(), 0, 0)).slots[7].bytes.at)
			objects.lose(t, "*00000.*")
			testkit.Must(t, a.GiveUp(t.Context(), 0, pack))
			testkit.WantError(t, errors.Join(retainAWhile(s), retainAWhile(s)), ErrDamaged)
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
