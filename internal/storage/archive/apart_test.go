package archive_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestTwoLostPacksInARowHideNoOtherWithoutAVotersRoots(t *testing.T) {
	t.Parallel()
	for first := range uint64(4) {
		source, dir := sample(), t.TempDir()
		a := logtest.Must(archive.Open(dir, source.Genesis))
		save(t, a, source, 0, 5*pack)
		lose(t, a, dir, first, first+2)
		for _, run := range [][2]uint64{{0, first * pack}, {(first + 2) * pack, 5 * pack}} {
			a, anchor := logtest.Must(archive.Open(dir, source.Genesis)), logtest.Must(source.Anchor(5*pack))
			if err := a.ReadBack(t.Context(), anchor, run[0], run[1]); err != nil {
				t.Errorf("with packs %d and %d lost, the entries %d up to %d: %v", first, first+1, run[0], run[1], err)
			}
		}
	}
}

func TestFalseRootsProveNothing(t *testing.T) {
	t.Parallel()
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 5*pack)
	lose(t, a, dir, 3, 5)
	names := logtest.Must(filepath.Glob(dir + "/*/roots/*/*"))
	for _, spoilt := range [][]byte{nil, logtest.Must(os.ReadFile(names[1])), bytes.Repeat([]byte{7}, 252)} {
		testkit.Must(t, os.WriteFile(names[3], spoilt, 0o600))
		if reached, err := readBack(t, logtest.Must(archive.Open(dir, source.Genesis)), source, 0, 5*pack); reached > 0 || !errors.Is(err, archive.ErrMissing) {
			t.Errorf("reads end at index %d: %v", reached, err)
		}
	}
}
