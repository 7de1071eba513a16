package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/base/wait"
)

const (
	// rereadStep is about how long one call of Reread takes. It works for one part in rereadParts of that.
	rereadStep  = 250 * time.Millisecond
	rereadParts = 4
	// rereadSpan is how far entries are read in one go, with the records between them.
	rereadSpan = 1 << 20
)

// Reread reads some entries of a range from the disk itself, and mends what is damaged. It returns the range that it has
// found sound, which starts later if the log does. Calls take turns and rest for most of their time, since syncs share the disk.
func (s *Store) Reread(ctx context.Context, from, to uint64) (first, next uint64, _ error) {
	if err := s.rereading.Acquire(ctx, 1); err != nil {
		return 0, 0, err
	}
	defer s.rereading.Release(1)
	began, worked := time.Now(), time.Duration(0)
	var buffer []byte
	for first, next = from, from; next < to && (next == from || time.Since(began) < rereadStep); {
		start := time.Now()
		end, err := current(s, func(v *view) (uint64, error) {
			if to > v.size {
				return 0, v.ahead(to - 1)
			} else if next < v.first() {
				first = min(v.first(), to)
				return first, nil
			}
			return s.rereadTile(v, next, to, &buffer)
		})
		if err != nil {
			return 0, 0, err
		}
		if next, worked = end, worked+time.Since(start); !wait.Sleep(ctx, min(rereadParts*worked-time.Since(began), rereadParts*rereadStep)) {
			return 0, 0, ctx.Err()
		}
	}
	return first, next, nil
}

// rereadTile checks the leading entries of a range that one tile has, and returns their end.
func (s *Store) rereadTile(v *view, from, to uint64, buffer *[]byte) (uint64, error) {
	t, err := s.repairs.scrubTiles(v, from/tileWidth)
	if err != nil {
		return 0, err
	}
	slots, size := leading(t.slots[from%tileWidth:], to-from)
	w, next := row{t, from, slots}, from+uint64(len(slots))
	if s.log.holdsOnDisk(w, buffer) {
		return next, nil
	}
	// They may only be unwritten. If they are damaged, the cache must not hide that from the repair, and its pages may be of any size.
	at, end := endless, Position(0)
	for i := range slots {
		at, end = min(at, slots[i].bytes.at), max(end, slots[i].bytes.end())
	}
	s.log.evict(at-at%s.log.length, s.log.segmentEnd(end))
	r := s.log.reader()
	defer r.close()
	if _, err = r.entries(make([]byte, size), w, byChecksum); errors.Is(s.overtaken(v, err), ErrDamaged) {
		err = s.repairs.mendEntries(from / tileWidth)
	}
	return next, err
}

// holdsOnDisk reports whether a row's entries are sound when they are read past the page cache.
func (s *segments) holdsOnDisk(w row, buffer *[]byte) bool {
	r := segmentReader{segments: s, uncached: true}
	defer r.close()
	for i := 0; i < len(w.slots); {
		at, end, j := w.slots[i].bytes.at, w.slots[i].bytes.end(), i+1
		for ; j < len(w.slots); j++ { // A voter's batches lie in the order of their arrival, which is nearly the log's.
			e := w.slots[j].bytes
			if max(end, e.end())-min(at, e.at) > rereadSpan {
				break
			}
			at, end = min(at, e.at), max(end, e.end())
		}
		*buffer = slices.Grow((*buffer)[:0], int(end-at))[:end-at]
		if r.read(*buffer, at) != nil {
			return false
		}
		for ; i < j; i++ {
			if e := w.slots[i].bytes; !w.isSound(i, (*buffer)[e.at-at:][:e.length], byChecksum) {
				return false
			}
		}
	}
	return true
}
