package retention

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
)

// A replay that stops at a damaged entry leaves the store with the noted archive, no findings, and no agreed size.
func TestALearnerWithNoStateSavesItsLastCopies(t *testing.T) {
	t.Parallel()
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
			h.spoil(t, s, 7)
			for _, lost := range []string{"*00000.*", "*08192.*", "*16384.*"} {
				objects.lose(t, lost)
			}
			if c.givenUp {
				testkit.Must(t, a.GiveUp(t.Context(), 0, 5*pack))
			}
			testkit.Must(t, s.Close())
			edit(t, s.options.FS, filepath.Join(testDir, agreedName), c.note)
			s = open(t, s.options)
			s.UseArchive(Use{Archive: a, Stateless: true})
			testkit.Must(t, errors.Join(retainAWhile(s), a.CheckRange(t.Context(), pack, c.saved)))
			testkit.WantError(t, a.CheckRange(t.Context(), c.saved, c.saved+pack), archive.ErrMissing)
		})
	}
}
