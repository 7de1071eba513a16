package pace

import "sync"

// Slots bounds how many ranges a node serves at once, in all and to each name, so that one caller cannot keep the others out.
type Slots struct {
	total, each int

	mu     sync.Mutex
	taken  int
	byName map[string]int
}

// NewSlots returns so many free slots, of which a name may hold each.
func NewSlots(total, each int) *Slots {
	return &Slots{total: total, each: each, byName: map[string]int{}}
}

// Take reports whether the name has got a slot, which it must then release.
func (s *Slots) Take(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken == s.total || s.byName[name] == s.each {
		return false
	}
	s.taken++
	s.byName[name]++
	return true
}

// Release frees one of a name's slots.
func (s *Slots) Release(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken--
	if s.byName[name]--; s.byName[name] == 0 {
		delete(s.byName, name)
	}
}
