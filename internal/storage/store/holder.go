package store

import (
	"errors"
	"io/fs"

	"tally/internal/storage/disk"
)

// holderName is a file with the name of the node that last ran in the folder. It travels with a copy of the folder,
// and so shows another node's log beside a voter's own keys. Earlier releases left none.
const holderName = "holder"

// ownLog reports that, for all that the folder shows, this voter wrote its log.
func (s *Store) ownLog() bool {
	holder, err := disk.ReadFile(s.options.FS, s.path(holderName))
	return s.options.HasKeys && !s.Restored() && (errors.Is(err, fs.ErrNotExist) || err == nil && string(holder) == s.options.Node)
}

// noteHolder follows the checks of a log that is not the node's own. A crash or a full disk leaves the old name, and they are made again.
func (s *Store) noteHolder() error {
	name := s.path(holderName)
	if holder, _ := disk.ReadFile(s.options.FS, name); s.options.Node == "" || string(holder) == s.options.Node {
		return nil
	}
	if err := disk.WriteFile(s.options.FS, name, []byte(s.options.Node)); !disk.IsFull(err) {
		return err
	}
	return nil
}
