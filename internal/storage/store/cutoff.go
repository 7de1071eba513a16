package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"tally/internal/storage/disk"
)

// CutFolder is a part of a log that was set aside. Reading it needs nothing of the store that it came from.
type CutFolder struct {
	Dir string

	fs          disk.FS
	segmentSize Position
}

// CutOff returns the folders that were set aside for another reason than a snapshot, oldest first. They may have entries that the log lacks.
func (s *Store) CutOff() (cut []CutFolder, _ error) {
	folders, err := s.options.FS.List(s.path(SetAsideDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	skips, unread := s.skips()
	for _, f := range folders {
		dir := filepath.Join(s.path(SetAsideDir), f.Name)
		if !slices.ContainsFunc(skips, func(k skip) bool { return k.dir == dir }) {
			cut = append(cut, CutFolder{dir, s.options.FS, s.log.length})
		}
	}
	slices.SortFunc(cut, func(a, b CutFolder) int {
		return cmp.Or(cmp.Compare(len(a.Dir), len(b.Dir)), cmp.Compare(a.Dir, b.Dir))
	})
	return cut, errors.Join(err, unread)
}
