//go:build knownbugs

package archive_test

import (
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestTwoLostPacksInARowHideNoOtherWithoutAVotersRoots(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 5*pack)
	lose(t, a, dir, 3, 5)
	if reached, err := readBack(t, logtest.Must(archive.Open(dir, source.Genesis)), source, 0, 5*pack); reached < 3*pack {
		knownbugs.Show(t, "reads end at index %d: %v", reached, err)
	}
}
