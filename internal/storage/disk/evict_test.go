package disk_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAnyRangeThatIsEvictedIsReadFromTheMedium(t *testing.T) {
	t.Parallel()
	dir, rot := disktest.Rotting(t)
	const at = 3<<20 + 1234
	name, data, piece := filepath.Join(dir, "file"), make([]byte, 6<<20), []byte("a few bytes amid a page")
	copy(data[at:], piece)
	testkit.Must(t, disk.WriteFile(disk.OS{}, name, data))
	rot(piece)
	f := logtest.Must(disk.Open(disk.OS{}, name))
	defer f.Close()
	f.Evict(at, int64(len(piece)))
	read := make([]byte, len(piece))
	if logtest.Must(f.ReadAt(read, at)); bytes.Equal(read, piece) {
		t.Error("the read came from the cache")
	}
}
