//go:build knownbugs

package store

import (
	"errors"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestALogIsWholeOnceWhatNobodyHasIsGivenUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.fill(t, s)
	removeObjects(t, objects, "*00000.*")
	testkit.Must(t, errors.Join(s.Close(), s.options.FS.Remove(s.log.name(0)), s.options.Archive.Label(t.Context()), s.options.Archive.GiveUp(t.Context(), 0, pack)))
	s = open(t, h.retaining(s.options.FS, objects))
	if err := s.repairs.mendFiles(); !s.Whole() {
		knownbugs.Show(t, "it still waits for its first file: %v", err)
	}
}
