package load

import (
	"sync"
	"sync/atomic"
	"time"

	"tally/verify"
)

// sightings notes when each certificate was first seen. It holds them by value and in chunks, so
// that a long run gives the collector nothing to trace and never copies what it has.
type sightings struct {
	// recent spares most receipts the lock: those of one block share one certificate in memory.
	recent [1024]atomic.Pointer[verify.Certificate]

	mu   sync.Mutex
	seen chunks[sighting]
}

type sighting struct {
	certificate verify.Certificate
	at          time.Duration
}

func (s *sightings) note(c *verify.Certificate, clock clock) {
	first, second := &c.Signatures[0].Bytes, &c.Signatures[1].Bytes // as good as random
	recent := &s.recent[(int(first[0]^second[1])<<8|int(first[1]^second[2]))%len(s.recent)]
	if recent.Load() == c {
		return
	}
	now := clock.now()
	recent.Store(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen.add(sighting{*c, now})
}

// take returns the earliest sighting of each certificate, and forgets them.
func (s *sightings) take() map[verify.Certificate]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := map[verify.Certificate]time.Duration{}
	for _, chunk := range s.seen {
		for _, seen := range chunk {
			if earlier, known := first[seen.certificate]; !known || seen.at < earlier {
				first[seen.certificate] = seen.at
			}
		}
	}
	s.seen = nil
	return first
}

// chunks is a list that grows without copying, which would stall whoever adds to it.
type chunks[T any] [][]T

func (c *chunks[T]) add(value T) {
	const size = 1024
	if len(*c) == 0 || len((*c)[len(*c)-1]) == size {
		*c = append(*c, make([]T, 0, size))
	}
	last := &(*c)[len(*c)-1]
	*last = append(*last, value)
}
