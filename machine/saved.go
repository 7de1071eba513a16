package machine

import (
	"slices"

	"tally/internal/base/cacheline"
)

// savedPages holds the old pages that snapshots need. A busy ledger saves 40 MB of them a second,
// so their room is used again, and not left to the collector.
type savedPages struct {
	number int // of the newest snapshot
	used   []usedSlab
	free   []*slab
	filled int // pages of the last used slab
}

const slabPages = 64

type slab struct {
	notes [slabPages]savedPage
	pages *[slabPages][PageSize]byte
}

// savedPage is a page as it was before its first write after some snapshot. It does not change while that or an earlier one is held.
type savedPage struct {
	bytes  *[PageSize]byte
	page   int // its place in its part
	before *savedPage
}

// savedList is all pages of a part that were ever saved, newest first. Only those from after a snapshot that is held may be followed.
type savedList struct {
	newest *savedPage
	count  int64
}

// usedSlab has pages that were saved while a snapshot was the newest. No later one can need them.
type usedSlab struct {
	*slab
	number int
}

// add saves a page that is about to change.
func (s *savedPages) add(p *part, page int) {
	if n := len(s.used); n == 0 || s.used[n-1].number != s.number || s.filled == slabPages {
		s.used, s.filled = append(s.used, usedSlab{s.take(), s.number}), 0
	}
	last := s.used[len(s.used)-1]
	note, bytes := &last.notes[s.filled], &last.pages[s.filled]
	*bytes = *p.live(page)
	*note = savedPage{bytes, page, p.saved.newest}
	s.filled++
	p.mu.Lock()
	p.saved = savedList{note, p.saved.count + 1}
	p.mu.Unlock()
	if next := s.filled + 1; next < slabPages { // Taking the lock waits for every write, so their room should be at hand.
		cacheline.FetchAll(last.pages[next][:])
		cacheline.Fetch(&last.notes[next])
	}
}

func (s *savedPages) take() *slab {
	if len(s.free) == 0 {
		return &slab{pages: new([slabPages][PageSize]byte)}
	}
	last := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return last
}

// turn numbers a new snapshot, and frees the slabs from before the oldest that is still held, or all if none is.
// What the last interval has left free goes to the collector.
func (s *savedPages) turn(oldestHeld int, noneHeld bool) int {
	s.number++
	for _, left := range s.free {
		*left = slab{} // The end of a list may still point into it, and would keep all earlier ones too.
	}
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
