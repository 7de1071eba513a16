package runs

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"tally/internal/storage/disk"
)

// neededName is a file of a voter's data folder. Only the state says which runs there are, and a backup does not load that.
// It lies outside Dir, so that it still tells of the runs when they are all gone.
const neededName = "runs-needed"

// Needed is the runs from First up to End, which have left memory and are not forgotten.
type Needed struct{ First, End uint64 }

// encode gives the format's version, the numbers, and their checksum.
func (n Needed) encode() []byte {
	text := fmt.Appendf(nil, "1 %d %d", n.First, n.End)
	return fmt.Appendf(text, " %08x\n", crc32.ChecksumIEEE(text))
}

// ReadNeeded gives what a data folder's voter last noted. That is no run if the note is missing or damaged.
func ReadNeeded(fsys disk.FS, dataDir string) (n Needed, _ error) {
	note, err := disk.ReadFile(fsys, filepath.Join(dataDir, neededName))
	if err != nil && !disk.IsLost(err) {
		return n, err
	} else if _, bad := fmt.Sscanf(string(note), "1 %d %d", &n.First, &n.End); bad != nil || !bytes.Equal(note, n.encode()) {
		return Needed{}, nil
	}
	return n, nil
}

// Note writes the note, unless it says that already. A crash leaves the last one.
func (n Needed) Note(fsys disk.FS, dataDir string) error {
	if noted, err := ReadNeeded(fsys, dataDir); err == nil && noted == n {
		return nil
	}
	return disk.WriteFile(fsys, filepath.Join(dataDir, neededName), n.encode())
}
