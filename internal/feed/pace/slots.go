package pace

import (
	"context"
	"sync"

	"tally/internal/base/wait"
)

// Slots bounds how many requests a node serves at once, in all and to each name, so that one caller cannot keep the others out.
type Slots struct {
	total, each int

	mu     sync.Mutex
	taken  int
	byName map[string]int
	freed  chan struct{} // closed at the next release; nil while nobody waits
}

// NewSlots returns so many free slots, of which a name may hold each.
func NewSlots(total, each int) *Slots {
	return &Slots{total: total, each: each, byName: map[string]int{}}
}

// Take reports whether the name has got a slot, which it must then release.
func (s *Slots) Take(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.take(name)
}

func (s *Slots) take(name string) bool {
	if s.taken == s.total || s.byName[name] == s.each {
		return false
	}
	s.taken++
	s.byName[name]++
	return true
}

// Await is a Take that waits for a slot until ctx ends.
func (s *Slots) Await(ctx context.Context, name string) bool {
	for {
		s.mu.Lock()
		taken := s.take(name)
		if !taken && s.freed == nil {
			s.freed = make(chan struct{})
		}
		freed := s.freed
		s.mu.Unlock()
		if taken || !wait.For(ctx, freed) {
			return taken
		}
	}
}

// Release frees one of a name's slots.
func (s *Slots) Release(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken--
	if s.byName[name]--; s.byName[name] == 0 {
		delete(s.byName, name)
	}
	if s.freed != nil {
		close(s.freed)
		s.freed = nil
	}
}
