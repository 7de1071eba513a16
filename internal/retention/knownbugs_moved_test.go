//go:build knownbugs

package retention

import (
	"errors"
	"os"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestAnArchiveThatWasJustMovedOutlastsAPowerCutBeforeAnyNodeUsesIt(t *testing.T) {
	h := forgetfulHistory(100)
	dir, cutPower := disktest.Volatile(t)
	objects, s := h.archived(t)
	s.SetFloor(s.Size())
	testkit.Must(t, errors.Join(retainAll(s), os.CopyFS(dir, os.DirFS(objects.dir)), os.RemoveAll(objects.dir))) // as mv does
	s.UseArchive(Use{Archive: logtest.Must(archive.Open(cutPower(), h.Genesis)), Keep: true})
	if _, err := s.Record(0); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}
