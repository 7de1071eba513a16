package disk

import (
	"os"
	"sync"
	"time"
)

const (
	// A file system that frees 64 MiB at once, and tells the device, holds up every sync on it for 10 to 20 ms.
	shedStep  = 4 << 20
	shedPause = 10 * time.Millisecond
	// maxShedding bounds the removed files that still take room. Beyond it, a file goes at once.
	maxShedding = 32
)

// Shedding is OS for a node that syncs while it deletes. A large file loses its name at once, and its room in steps.
// A file that is open elsewhere, or has another name, is never cut.
type Shedding struct {
	OS
	places chan struct{}
	turn   sync.Mutex
}

// NewShedding returns a file system with nothing to shed yet.
func NewShedding() *Shedding { return &Shedding{places: make(chan struct{}, maxShedding)} }

// Remove implements FS.
func (s *Shedding) Remove(name string) error {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= shedStep {
		return s.OS.Remove(name)
	}
	f, err := os.OpenFile(name, os.O_RDWR, 0) //nolint:gosec // It is the caller's file to delete.
	if err != nil {
		return s.OS.Remove(name)
	}
	if err = s.OS.Remove(name); err == nil {
		select {
		case s.places <- struct{}{}:
			go s.shed(osFile{f}, info.Size())
			return nil
		default:
		}
	}
	_ = f.Close()
	return err
}

// shed gives up at any error, since closing the file frees the rest.
func (s *Shedding) shed(f osFile, size int64) {
	defer func() { <-s.places }()
	s.turn.Lock()
	defer s.turn.Unlock()
	defer func() { _ = f.Close() }()
	for size -= shedStep; size > 0; size -= shedStep {
		// The sync makes the file system free each step by itself, and not gather them for its next commit.
		time.Sleep(shedPause)
		if !f.isLastUser() || f.Truncate(size) != nil || f.Sync() != nil {
			return
		}
	}
}
