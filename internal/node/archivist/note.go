package archivist

import (
	"path/filepath"

	"tally/internal/storage/disk"
)

// noteName is a file in the data folder with the place that the node last used. The facts come with the
// state, so a pruned node that has lost its snapshot, and a tool that opens a stopped node, have only this.
const noteName = "archive"

// Noted returns the place that the node of a data folder last used, or "".
func Noted(fsys disk.FS, dir string) string {
	place, _ := disk.ReadFile(fsys, filepath.Join(dir, noteName))
	return string(place)
}

func (a *Archivist) note() {
	if a.noted == a.place {
		return
	}
	if err := disk.WriteFile(a.FS, filepath.Join(a.Dir, noteName), []byte(a.place)); err != nil {
		a.Logger.Debug("the archive's place is not noted yet", "error", err)
		return
	}
	a.noted = a.place
}
