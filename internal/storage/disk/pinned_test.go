package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	testkit "tally/internal/testing/kit"
)

func TestNothingIsChangedInAFolderThatTookThePinnedOnesPlace(t *testing.T) {
	dir, other, fsys := t.TempDir(), t.TempDir(), Pin(OS{})
	in := func(name string) string { return filepath.Join(dir, name) }
	lock, err := fsys.Lock(in("lock"))
	testkit.Must(t, err)
	defer lock.Close()
	testkit.Must(t, errors.Join(WriteFile(fsys, in("file"), []byte("own")), os.CopyFS(other, os.DirFS(dir))))
	testkit.Must(t, errors.Join(os.Rename(dir, dir+"-moved"), os.Rename(other, dir)))

	for _, err := range []error{
		WriteFile(fsys, in("file"), []byte("spoilt")), Overwrite(fsys, in("file"), []byte("spoilt")),
		fsys.Remove(in("file")), fsys.Rename(in("file"), in("renamed")), fsys.MkdirAll(in("folder")),
	} {
		if !errors.Is(err, ErrReplaced) {
			t.Errorf("got %v", err)
		}
	}
	if data, err := os.ReadFile(in("file")); string(data) != "own" {
		t.Fatalf("the file holds %q: %v", data, err)
	}
}

func TestASyncNamesTheCauseWhenThePinnedFolderHasGone(t *testing.T) {
	dir, fsys := t.TempDir(), Pin(OS{})
	lock, err := fsys.Lock(filepath.Join(dir, "lock"))
	testkit.Must(t, err)
	defer lock.Close()
	testkit.WantError(t, fsys.SyncDir(filepath.Join(dir, "missing")), os.ErrNotExist)
	testkit.Must(t, os.Rename(dir, dir+"-moved"))
	testkit.WantError(t, fsys.SyncDir(dir), ErrReplaced)
}
