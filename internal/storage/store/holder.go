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
	return s.options.HasKeys && !s.Restored() && !s.learnersLog() && (errors.Is(err, fs.ErrNotExist) || err == nil && string(holder) == s.options.Node)
}

// learnersLog goes by the log itself, and so holds for a copy that has no name, or has left the voter's in place.
// A voter of any release keeps its last journal record, and a learner writes none. Damage costs the journal, so then only the name tells.
// The answer is good until the voter stages something.
func (s *Store) learnersLog() bool {
	if s.Damaged() {
		_, err := disk.ReadFile(s.options.FS, s.path(holderName))
		return err != nil
	}
	return s.journal.empty()
}

// Claim makes the folder this node's, once nothing has refused it. A voter is then Unbacked on another node's pruned log.
// A crash or a full disk leaves the old name, so the next start does the same.
func (s *Store) Claim() error {
	s.backing.Lock()
	defer s.backing.Unlock()
	name := s.path(holderName)
	if holder, err := disk.ReadFile(s.options.FS, name); err == nil && string(holder) == s.options.Node {
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) && s.First() > 0 {
		if err := s.noteUnbacked(); err != nil {
			return err
		}
	}
	if err := disk.WriteFile(s.options.FS, name, []byte(s.options.Node)); !disk.IsFull(err) {
		return err
	}
	return nil
}
