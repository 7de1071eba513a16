//go:build unix

package bucket_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tally/internal/storage/archive/bucket"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestWhatRootWritesBelongsToTheFoldersOwner(t *testing.T) {
	const user, group = 1234, 4321
	dir := t.TempDir()
	if err := os.Chown(dir, user, group); err != nil {
		t.Skip("it takes root:", err)
	}
	testkit.Must(t, logtest.Must(bucket.Open(dir)).Create(t.Context(), "cluster/given-up/range", []byte("word")))
	testkit.Must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if stat := info.Sys().(*syscall.Stat_t); stat.Uid != user || stat.Gid != group {
			t.Errorf("%s belongs to %d:%d", path, stat.Uid, stat.Gid)
		}
		return err
	}))
}
