package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/storage/disk"
)

// AlarmStuck is raised once a sync has been under way for StuckAfter, though those of other files may return.
const (
	AlarmStuck = "disk_stuck"
	StuckAfter = 10 * time.Second
)

// syncWatch times the syncs that are under way.
type syncWatch struct {
	mu      sync.Mutex
	running []time.Time // when each began, oldest first
}

// time runs some work that ends in a sync.
func (w *syncWatch) time(work func() error) error {
	w.mu.Lock()
	began := time.Now()
	w.running = append(w.running, began)
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.running, began)
		w.running = slices.Delete(w.running, i, i+1)
	}()
	return work()
}

// timedFS times each sync of a file by itself, for work that is long though no sync is.
type timedFS struct {
	disk.FS
	watch *syncWatch
}

func (t timedFS) OpenFile(name string, flag int) (disk.File, error) {
	f, err := t.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return timedFile{f, t.watch}, nil
}

func (t timedFS) SyncDir(dir string) error {
	return t.watch.time(func() error { return t.FS.SyncDir(dir) })
}

type timedFile struct {
	disk.File
	watch *syncWatch
}

func (f timedFile) Sync() error { return f.watch.time(f.File.Sync) }

// keepTimingSyncs also runs while the store is being opened.
func (s *Store) keepTimingSyncs() {
	defer s.options.Alarms.Clear(AlarmStuck)
	for s.pause(upkeepInterval, nil) {
		s.syncs.watch(s.options.Alarms)
	}
}

func (w *syncWatch) watch(alarms *alarm.Board) {
	w.mu.Lock()
	stuck := len(w.running) > 0 && time.Since(w.running[0]) > StuckAfter
	w.mu.Unlock()
	if !stuck {
		alarms.Clear(AlarmStuck)
		return
	}
	alarms.Raise(AlarmStuck, fmt.Sprintf("a sync has not returned for over %v, so what it covers is not durable here", StuckAfter),
		"Check the data disk. The node goes on by itself once the sync returns.")
}
