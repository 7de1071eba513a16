package retention

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
)

func TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true, Known: true}, {Known: true, Checked: 5 * pack, GivenUpAt: 5 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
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
