package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A process is swamped once so many of its clients' timers in a row have been late, for so long. After a mere pause they are prompt again sooner.
	swampTicks, swampTime = 16, 2 * margin
	// swampedFor is long, since each try at the extra work makes another queue.
	swampedFor = 10 * pingInterval
)

// swamp is shared by the clients of one [Trust]. It tells when their process has more work than its processors can do.
// They then leave out what only serves speed, since that would lengthen the queue by more than it gains.
type swamp struct {
	mu    sync.Mutex
	late  int // ticks in a row
	since time.Time
	until atomic.Pointer[time.Time]
}

func (s *swamp) noteTick(now time.Time, lateBy time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.late++; {
	case lateBy < minPause:
		s.late = 0
	case s.late == 1:
		s.since = now
	case s.late >= swampTicks && now.Sub(s.since) >= swampTime:
		s.late = 0
		s.until.Store(new(now.Add(swampedFor)))
	}
}

func (s *swamp) lately(now time.Time) bool {
	until := s.until.Load()
	return until != nil && now.Before(*until)
}
