package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tally/internal/storage/disk"
)

// backedName names the voter that has found the archive whole before this log's start. A prune looks for itself, so it leaves
// that true. It lies among the log's files, so it goes with them in a restore, and a snapshot takes it away too.
const backedName = "backed"

type backing struct {
	mu sync.Mutex // held to change the file, and through an Install
	by atomic.Pointer[string]
}

func (s *Store) backedPath() string { return filepath.Join(s.log.dir, backedName) }

func (s *Store) recallBacking() {
	name, _ := disk.ReadFile(s.options.FS, s.backedPath()) // Without it, the voter looks again.
	s.backing.by.Store(new(string(name)))
}

// BackedBy is the name that NoteBacked was given for this log, or "".
func (s *Store) BackedBy() string { return *s.backing.by.Load() }

// NoteBacked records that a voter has found the archive whole before an index, unless the log starts later by now.
func (s *Store) NoteBacked(name string, index uint64) {
	s.backing.mu.Lock()
	defer s.backing.mu.Unlock()
	if index >= s.First() {
		_ = disk.WriteFile(s.options.FS, s.backedPath(), []byte(name)) // Or the next start looks again.
		s.backing.by.Store(&name)
	}
}

// forgetBacking needs backing.mu.
func (s *Store) forgetBacking() error {
	s.backing.by.Store(new(""))
	if err := s.options.FS.Remove(s.backedPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.options.FS.SyncDir(s.log.dir)
}
