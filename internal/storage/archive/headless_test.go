package archive_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/roots"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestANodeReadsPacksWhoseHeadsAreLostWithNoVotersRoots(t *testing.T) {
	t.Parallel()
	results := make([][]byte, len(sample().Entries))
	for i := 3 * pack; i < 4*pack; i++ { // So this pack has three parts.
		results[i] = bytes.Repeat([]byte{byte(i)}, 4500)
	}
	source, dir := archivetest.NewSource(sample().Log, results), t.TempDir()
	open := func() *archive.Archive {
		a := logtest.Must(archive.Open(dir, source.Genesis))
		a.UseRoots(func(context.Context, roots.Subtree, int) ([]roots.Node, error) { return nil, roots.ErrUnknown })
		return a
	}
	save(t, open(), source, 0, 5*pack)
	for _, head := range logtest.Must(filepath.Glob(dir + "/*/packs/*/*.head"))[2:] {
		testkit.Must(t, os.Remove(head))
	}
	a := open()
	if reached, err := readBack(t, a, source, 0, 5*pack); err != nil {
		t.Fatalf("reads end at index %d: %v", reached, err)
	}
	// That lets no other copy go.
	testkit.WantError(t, a.ReadBack(t.Context(), anchorAt(source, 5*pack), 3*pack, 4*pack), archive.ErrMissing)
	testkit.WantError(t, a.Check(t.Context(), 0, 5*pack), archive.ErrMissing)

	testkit.Must(t, os.Truncate(logtest.Must(filepath.Glob(dir + "/*/packs/*/*16384.*"))[0], 1000))
	if reached, _ := readBack(t, open(), source, 0, 5*pack); reached != 4*pack {
		t.Fatalf("reads end at index %d", reached)
	}
}
