package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAPrunedBackupReplacesOnlyWhatTheArchiveHolds(t *testing.T) {
	n, place := newNode(t), t.TempDir()
	testkit.Must(t, errors.Join(n.fs.MkdirAll("/whole"), n.store.Sync()))
	logtest.Must(n.take(nil))
	to := Target{FS: n.fs, Data: "/whole", Overwrite: true}
	testkit.Must(t, errors.Join(n.restore(to), disk.RemoveAll(n.fs, copied)))
	n.snapshot(true)
	for len(n.Entries) < archive.PackSize {
		n.grow()
	}
	logtest.Must(n.take(nil))
	before := contents(n.fs, to.Data)
	to.OpenArchive = func(place string) (*archive.Archive, error) { return archive.Open(place, n.Genesis) }
	for _, to.Archive = range []string{"", place} {
		if err := n.restore(to); !errors.Is(err, ErrLastCopy) || !maps.Equal(before, contents(n.fs, to.Data)) {
			t.Fatalf("with the archive %q: %v", to.Archive, err)
		}
	}
	if n.restore(Target{FS: n.fs, Data: "/empty", Voter: true}) == nil {
		t.Fatal("a voter with no archive is given a pruned log")
	}
	source := archivetest.NewSource(n.Log, slices.Repeat([][]byte{[]byte("ok")}, len(n.Entries)))
	logtest.Must(logtest.Must(to.OpenArchive(place)).Save(t.Context(), source, 0, archive.PackSize))
	testkit.Must(t, n.restore(to))
}

func TestNoBackupLiesWhereARestoreWouldDeleteIt(t *testing.T) {
	n, inside := newNode(t), data+"/snapshots/monday"
	for _, dir := range []string{"", inside} {
		if _, err := Take(context.Background(), Source{n.fs, data, n.Genesis, 0}, dir, nil); err == nil {
			t.Errorf("a backup is written to %q", dir)
		}
	}
	linked := t.TempDir()
	testkit.Must(t, errors.Join(os.Mkdir(filepath.Join(linked, "log"), 0o700), os.Symlink("log", filepath.Join(linked, "backups"))))
	if checkOutside(filepath.Join(linked, "backups", "monday"), linked) == nil {
		t.Error("a link hides that a backup lies in the log's folder")
	}
	logtest.Must(n.take(nil))
	testkit.Must(t, errors.Join(n.store.Close(), n.fs.MkdirAll(inside), disk.WriteFile(n.fs, filepath.Join(inside, manifestName), []byte("{}"))))
	if n.restore(Target{FS: n.fs, Data: data, Overwrite: true}) == nil {
		t.Error("a restore deletes a backup")
	}
}

func TestABackupNeedsNothingOfTheNodeOnceItsLogIsCopied(t *testing.T) {
	n := newNode(t)
	n.snapshot(true)
	for range 20 {
		n.grow()
	}
	n.snapshot(false)
	testkit.Must(t, n.store.Close())
	_, err := n.take(func(done, total uint64) {
		if done == total { // As retention does on a busy node.
			testkit.Must(t, errors.Join(disk.RemoveAll(n.fs, data+"/index"), disk.RemoveAll(n.fs, data+"/log")))
		}
	})
	testkit.Must(t, err)
}
