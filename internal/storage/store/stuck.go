package store

import (
	"fmt"
	"sync"
	"time"

	"tally/internal/base/alarm"
)

// AlarmStuck is raised once syncs are under way, and none has returned for StuckAfter.
const (
	AlarmStuck = "disk_stuck"
	StuckAfter = 10 * time.Second
)

// syncWatch times the syncs that are under way.
type syncWatch struct {
	mu      sync.Mutex
	running int
	since   time.Time
}

// time runs some work that ends in a sync.
func (w *syncWatch) time(work func() error) error {
	w.mu.Lock()
	if w.running++; w.running == 1 {
		w.since = time.Now()
	}
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.running, w.since = w.running-1, time.Now()
	}()
	return work()
}

// keepTimingSyncs also runs while the store is being opened.
func (s *Store) keepTimingSyncs() {
	defer s.options.Alarms.Clear(AlarmStuck)
	for s.pause(upkeepInterval, nil) {
		s.syncs.watch(s.options.Alarms)
	}
}

func (w *syncWatch) watch(alarms *alarm.Board) {
	w.mu.Lock()
	stuck := w.running > 0 && time.Since(w.since) > StuckAfter
	w.mu.Unlock()
	if !stuck {
		alarms.Clear(AlarmStuck)
		return
	}
	alarms.Raise(AlarmStuck, fmt.Sprintf("a sync has not returned for over %v, so nothing new is durable here", StuckAfter),
		"Check the data disk. The node goes on by itself once the sync returns.")
}
