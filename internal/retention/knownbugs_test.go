//go:build knownbugs

package retention

import (
	"errors"
	"os"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestRecentIDsAreReadFromAnArchiveThatHasGivenOldOnesUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, s := h.archived(t)
	s.SetFloor(2 * pack)
	testkit.Must(t, errors.Join(retainAll(s), os.RemoveAll(objects.objects("")[0]), s.options.Archive.Label(t.Context()), s.options.Archive.GiveUp(t.Context(), 0, 2*pack), s.Close()))
	testkit.Must(t, retainAgreed(open(t, h.retaining(s.options.FS, objects))))
	s = open(t, h.retaining(disk.NewMem(), objects))
	testkit.Must(t, s.Install(h.anchor(5*pack), h.Handovers))
	if _, err := s.ArchivedIDs(t.Context(), h.Entries[4*pack+100].ID.Time()); err != nil {
		knownbugs.Show(t, "ids from two packs after the gap: %v", err)
	}
}

func retainAgreed(s node) error {
	s.SetAgreed(s.Size())
	return retainAll(s)
}
