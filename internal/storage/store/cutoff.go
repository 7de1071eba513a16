package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
)

// CutOff returns the folders that were set aside for another reason than a snapshot, oldest first. They may have entries that the log lacks.
func (s *Store) CutOff() (dirs []string, _ error) {
	folders, err := s.options.FS.List(s.path(SetAsideDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	skips, unread := s.skips()
	for _, f := range folders {
		dir := filepath.Join(s.path(SetAsideDir), f.Name)
		if !slices.ContainsFunc(skips, func(k skip) bool { return k.dir == dir }) {
			dirs = append(dirs, dir)
		}
	}
	slices.SortFunc(dirs, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	return dirs, errors.Join(err, unread)
}
