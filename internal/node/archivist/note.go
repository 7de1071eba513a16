package archivist

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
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
	err := a.noteFormer()
	if err == nil {
		err = Note(a.FS, a.Dir, a.place)
	}
	if err != nil {
		a.Logger.Debug("the archive's place is not noted yet", "error", err)
		return
	}
	a.noted = a.place
}

// formerName is a file in the data folder with a line for each place that the node has used before. One may still have the only copy of some packs.
const formerName = "archive-former"

// former returns those places. A line that is damaged names a place that has no archive.
func former(fsys disk.FS, dir string) ([]string, error) {
	note, err := disk.ReadFile(fsys, filepath.Join(dir, formerName))
	if err != nil && !disk.IsLost(err) {
		return nil, err
	}
	return strings.FieldsFunc(string(note), func(r rune) bool { return r == '\n' }), nil
}

// noteFormer comes before the note is replaced, so a crash forgets no place.
func (a *Archivist) noteFormer() error {
	places, err := former(a.FS, a.Dir)
	if err != nil || a.noted == "" || slices.Contains(places, a.noted) {
		return err
	}
	return disk.WriteFile(a.FS, filepath.Join(a.Dir, formerName), []byte(strings.Join(append(places, a.noted), "\n")+"\n"))
}

// Places lists all that a node is on record to have used.
func Places(fsys disk.FS, dir string) ([]string, error) {
	places, err := former(fsys, dir)
	noted, _ := Noted(fsys, dir) // Without its note, the node goes by its setting or its log.
	return append(places, noted), err
}
