package disk_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"

	"tally/internal/storage/disk"
)

func TestACopyIsWholeAndApartFromItsSource(t *testing.T) {
	t.Parallel()
	for _, fsys := range []disk.FS{disk.OS{}, disk.NewMem()} {
		for _, size := range []int{0, 1, 4 * disk.Piece, 9*disk.Piece + 7} {
			dir, want := t.TempDir(), make([]byte, size)
			from, to := filepath.Join(dir, "from"), filepath.Join(dir, "to")
			_, _ = rand.Read(want)
			var seen bytes.Buffer
			err := errors.Join(fsys.MkdirAll(dir), disk.WriteFile(fsys, from, want), disk.CopyFile(t.Context(), fsys, from, to, &seen))
			if got, _ := disk.ReadFile(fsys, to); err != nil || !bytes.Equal(got, want) || !bytes.Equal(seen.Bytes(), want) {
				t.Fatalf("%T: the copy of %d bytes differs: %v", fsys, size, err)
			}
			err = disk.Overwrite(fsys, to, []byte("a repair"))
			if got, _ := disk.ReadFile(fsys, from); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%T: a write to the copy changed its source: %v", fsys, err)
			}
		}
	}
}
