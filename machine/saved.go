package machine

import "slices"

// savedPages holds the old pages that snapshots need. A busy ledger saves 40 MB of them a second,
// so their room is used again, and not left to the collector.
type savedPages struct {
	number int // of the newest snapshot
	used   []usedSlab
	free   []*slab
	filled int // pages of the last used slab
}

type slab [64][PageSize]byte

// usedSlab has pages that were saved while a snapshot was the newest. No later one can need them.
type usedSlab struct {
	*slab
	number int
}

func (s *savedPages) add(page *[PageSize]byte) *[PageSize]byte {
	if n := len(s.used); n == 0 || s.used[n-1].number != s.number || s.filled == len(slab{}) {
		s.used, s.filled = append(s.used, usedSlab{s.take(), s.number}), 0
	}
	saved := &s.used[len(s.used)-1].slab[s.filled]
	*saved = *page
	s.filled++
	return saved
}

func (s *savedPages) take() *slab {
	if len(s.free) == 0 {
		return new(slab)
	}
	last := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return last
}

// turn numbers a new snapshot, and frees the slabs from before the oldest that is still held, or all if none is.
// What the last interval has left free goes to the collector.
func (s *savedPages) turn(oldestHeld int, noneHeld bool) int {
	s.number++
	s.free = nil
	s.used = slices.DeleteFunc(s.used, func(u usedSlab) bool {
		done := noneHeld || u.number < oldestHeld
		if done {
			s.free = append(s.free, u.slab)
		}
		return done
	})
	return s.number
}
