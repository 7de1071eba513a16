package backup

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tally/internal/retention"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
)

// What the note of a restore says. The second goes on with the number of a folder. Earlier releases left it empty at every step.
const (
	deletingNote = "the old log is being deleted\n"
	keepingNote  = "the old log is being moved to " + store.SetAsideDir + "/"
	copyingNote  = "the old log is gone, and the backup is being copied\n"
)

// keptIn names the folder that gets a log which cannot be compared to its end, since the rest may be
// of another history, and its last copy. It is "" if the log may be deleted.
func (to Target) keptIn(m Manifest) (string, error) {
	aside := filepath.Join(to.Data, store.SetAsideDir)
	if to.RiskLoss || to.unfinished() {
		return "", nil
	}
	note, _ := disk.ReadFile(to.FS, filepath.Join(to.Data, store.RestoringName))
	if number, keeping := strings.CutPrefix(string(note), keepingNote); keeping {
		return filepath.Join(aside, filepath.Base(number)), nil
	}
	// An earlier try has compared the whole log, and the damage is its own work. With room to spare, the pieces are kept all the same.
	if to.deleting() && to.checkRoom(Restored{Manifest: m}, 0) != nil {
		return "", nil
	}
	// The other copies are looked for later. This asks what may become of the log if they are there.
	if retention.Decide(retention.Evidence{Purpose: retention.Requested, Kind: to.oldKind(m), Archive: retention.Bytes}) == retention.Delete {
		return "", nil
	}
	return to.newSetAside()
}

func (to Target) newSetAside() (string, error) {
	aside := filepath.Join(to.Data, store.SetAsideDir)
	taken, err := to.FS.List(aside)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for n := 1; ; n++ {
		if name := strconv.Itoa(n); !slices.ContainsFunc(taken, func(f disk.Info) bool { return f.Name == name }) {
			return filepath.Join(aside, name), nil
		}
	}
}

// oldKind counts the old log as damaged unless it knows where it ends, and has every root that the checks ask for.
func (to Target) oldKind(m Manifest) retention.Kind {
	old := to.openOld()
	defer old.close()
	if old.kind == retention.Damaged || slices.ContainsFunc([]uint64{m.First, m.Size, old.Size()}, func(size uint64) bool {
		return old.First() < size && size <= old.Size() && rootAt(old.Store, size) == nil
	}) {
		return retention.Damaged
	}
	return retention.Full
}

// keep moves the old log's files into a folder.
func (to Target) keep(existing []File, dir string) error {
	folders := []string{dir, filepath.Dir(dir), to.Data}
	for _, f := range existing {
		if stays(f.Name) {
			continue
		}
		name := filepath.Join(dir, f.Name)
		if folder := filepath.Dir(name); !slices.Contains(folders, folder) {
			folders = slices.Insert(folders, 0, folder)
		}
		if err := to.FS.MkdirAll(filepath.Dir(name)); err != nil {
			return err
		}
		if err := to.FS.Rename(filepath.Join(to.Data, f.Name), name); err != nil {
			return err
		}
	}
	var err error
	for _, folder := range folders {
		err = errors.Join(err, to.FS.SyncDir(folder))
	}
	return err
}
