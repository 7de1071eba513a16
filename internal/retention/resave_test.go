package retention

import (
	"errors"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

func TestAVoterThatKeepsItsWholeLogSavesAGivenUpRangeThatStartsAtZero(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Retain = 0
		s := open(t, o)
		h.fill(t, s)
		s.SetAgreed(s.Size())
		objects.lose(t, "*00000.*")
		testkit.Must(t, o.Archive.GiveUp(t.Context(), 0, pack))
		for range 3 { // The node says it again and again.
			s.UseArchive(Use{Archive: o.Archive, Keep: true, Known: true, Checked: 5 * pack})
			testkit.Must(t, retainAll(s))
		}
		testkit.Must(t, o.Archive.CheckRange(t.Context(), 0, pack))
	})
}

func TestALearnerSavesALostPackThatADeadVoterHoldsToo(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		objects.lose(t, "*04096.*")
		s.UseArchive(Use{Archive: s.options.Archive, Known: true, Checked: 5 * pack, Doubted: true})
		testkit.Must(t, errors.Join(retainAWhile(s), s.options.Archive.CheckRange(t.Context(), 0, 5*pack)))
	})
}
