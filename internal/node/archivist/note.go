package archivist

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"

	"tally/internal/storage/disk"
)

// noteName is a file in the data folder with the place that the node last used. The facts come with the
// state, so a pruned node that has lost its snapshot, and a tool that opens a stopped node, have only this.
const noteName = "archive"

// encodeNote gives two lines: the place, and the format's version with the place's checksum.
func encodeNote(place string) []byte {
	return fmt.Appendf(nil, "%s\n1 %08x\n", place, crc32.ChecksumIEEE([]byte(place)))
}

// Noted returns the place that the node of a data folder last used, or "" if there is none or the note is damaged.
func Noted(fsys disk.FS, dir string) (string, error) {
	note, err := disk.ReadFile(fsys, filepath.Join(dir, noteName))
	if err != nil && !disk.IsLost(err) {
		return "", err
	}
	if place, _, _ := strings.Cut(string(note), "\n"); bytes.Equal(note, encodeNote(place)) {
		return place, nil
	}
	return "", nil
}

// Note tells the node of a data folder where the archive is, until its log does.
func Note(fsys disk.FS, dir, place string) error {
	return disk.WriteFile(fsys, filepath.Join(dir, noteName), encodeNote(place))
}

func (a *Archivist) note() {
	if a.noted == a.place {
		return
	}
	if err := Note(a.FS, a.Dir, a.place); err != nil {
		a.Logger.Debug("the archive's place is not noted yet", "error", err)
		return
	}
	a.noted = a.place
}
