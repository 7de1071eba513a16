package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAnUncachedFileReadsAnyRange(t *testing.T) {
	t.Parallel()
	for name, fsys := range map[string]disk.FS{"os": disk.Pin(disk.OS{}), "mem": disk.NewMem()} {
		dir, data := t.TempDir(), make([]byte, 600_001)
		file := filepath.Join(dir, "file")
		logtest.Must(rand.NewChaCha8([32]byte{}).Read(data))
		const synced = 500_003
		testkit.Must(t, errors.Join(fsys.MkdirAll(dir), disk.WriteFile(fsys, file, data[:synced])))
		writer := logtest.Must(fsys.OpenFile(file, os.O_RDWR))
		logtest.Must(writer.WriteAt(data[synced:], synced))

		f := logtest.Must(disk.OpenUncached(fsys, file))
		for _, offset := range []int64{0, 1, 4095, 4096, 300_000, 600_000, 600_001, 700_000} {
			for _, length := range []int{1, 4096, 256 << 10, 600_001} {
				got, want := make([]byte, length), make([]byte, length)
				n, err := f.ReadAt(got, offset)
				if size, end := bytes.NewReader(data).ReadAt(want, offset); n != size || !errors.Is(err, end) || !bytes.Equal(got, want) {
					t.Errorf("%s: of %d bytes at %d it read %d, with %v, and not these %d, with %v", name, length, offset, n, err, size, end)
				}
			}
		}
		testkit.Must(t, errors.Join(f.Close(), writer.Close()))
	}
}
