package store

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// A replay that stops at a damaged entry leaves the store with the noted archive, no findings, and no agreed size.
func TestALearnerWithNoStateSavesItsLastCopies(t *testing.T) {
	h := forgetfulHistory(100)
	for _, c := range []struct {
		givenUp bool
		note    func([]byte) []byte
		saved   uint64 // Without a true note, nothing shows that the results of the last pack are the agreed ones.
	}{
		{false, slices.Clone[[]byte], 5 * pack},
		{true, slices.Clone[[]byte], 5 * pack},
		{false, func([]byte) []byte { return nil }, 4 * pack},
		{true, func(note []byte) []byte { note[len(note)-1] ^= 1; return note }, 4 * pack},
	} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
			testkit.Must(t, s.Sync())
			flip(t, s.log, logtest.Must(s.tile(s.view.Load(), 0, 0)).slots[7].bytes.at)
			for _, lost := range []string{"*00000.*", "*08192.*", "*16384.*"} {
				objects.lose(t, lost)
			}
			if c.givenUp {
				testkit.Must(t, a.GiveUp(t.Context(), 0, 5*pack))
			}
			testkit.Must(t, s.Close())
			edit(t, s.options.FS, s.path(agreedName), c.note)
			s = open(t, s.options)
			s.UseArchive(ArchiveUse{Archive: a, Stateless: true})
			testkit.Must(t, errors.Join(retainAWhile(s), a.CheckRange(t.Context(), pack, c.saved)))
			testkit.WantError(t, a.CheckRange(t.Context(), c.saved, c.saved+pack), archive.ErrMissing)
		})
	}
}
