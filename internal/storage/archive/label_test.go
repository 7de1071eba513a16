package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestASaveWritesNothingToAMountPointThatHasJustBecomeBare(t *testing.T) {
	source, dir := sample(), filepath.Join(t.TempDir(), "mount")
	a := logtest.Must(archive.Open(dir, source.Genesis))
	testkit.Must(t, errors.Join(os.Mkdir(dir, 0o700), a.Label(t.Context()), a.Identify(t.Context())))
	testkit.Must(t, errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)))
	_, err := a.Save(t.Context(), source, 0, pack)
	if left := logtest.Must(os.ReadDir(dir)); !errors.Is(err, archive.ErrUnlabelled) || len(left) > 0 {
		t.Fatalf("the save gives %v, and leaves %v", err, left)
	}
	testkit.Must(t, a.Label(t.Context()))
	save(t, a, source, 0, pack)
}
