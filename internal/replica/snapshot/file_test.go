package snapshot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

func TestFileGivesItsBytesInOrderAndStopsAtDamage(t *testing.T) {
	data := make([]byte, (2*partsAhead+1)*machine.PartSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	fs, state := disk.NewMem(), machine.Bytes(data)
	folder, m := logtest.Must(OpenFolder(fs, "/data")), NewManifest(verify.Frontier{}, verify.Frontier{}, state)
	if err := logtest.Must(folder.Take(t.Context(), m, state, 1<<40)).Commit(m); err != nil {
		t.Fatal(err)
	}
	var got bytes.Buffer
	file := logtest.Must(folder.Open(0))
	if _, err := file.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("got %d bytes, %v", got.Len(), err)
	}

	const sound = 6 * machine.PartSize
	data[sound+1] ^= 1
	got.Reset()
	file.file = damagedFile{file.file, bytes.NewReader(data)}
	if _, err := file.WriteTo(&got); !errors.Is(err, ErrDamaged) || got.Len() != sound {
		t.Fatalf("got %d bytes, %v", got.Len(), err)
	}
}

type damagedFile struct {
	disk.File
	data *bytes.Reader
}

func (f damagedFile) ReadAt(b []byte, offset int64) (int, error) { return f.data.ReadAt(b, offset) }
