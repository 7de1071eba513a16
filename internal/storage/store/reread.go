package store

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// rereadFor is how long one Reread goes on, unless its caller has little time.
	rereadFor = 250 * time.Millisecond
	// evictAhead is dropped from the cache beyond the entries in hand, which saves a call for each tile.
	evictAhead = 8 << 20
)

// Reread checks the leading entries of a range against their leaves, as the disk has them and not as any cache does.
// It mends what it can, and returns the end of those that it has been through. With ErrDamaged or ErrPruned, the log lacks some of them.
func (s *Store) Reread(ctx context.Context, from, to uint64) (next uint64, err error) {
	r, began, most := rereader{store: s}, time.Now(), rereadFor
	if deadline, set := ctx.Deadline(); set {
		most = min(most, time.Until(deadline)/4)
	}
	for next = from; err == nil && next < to && (next == from || time.Since(began) < most); {
		switch v := s.view.Load(); {
		case ctx.Err() != nil:
			return next, ctx.Err()
		case to > v.size:
			return next, v.ahead(to - 1)
		case next < v.first():
			return min(v.first(), to), v.pruned()
		default:
			end, failure := r.step(v, next, to)
			if !errors.Is(s.overtaken(v, failure), errOvertaken) {
				next, err = end, failure
			}
		}
	}
	return next, err
}

// rereader remembers which stretch of the log it has dropped from the cache, so that it drops none twice.
type rereader struct {
	store    *Store
	from, to Position
}

// step checks some entries of one tile, and returns their end.
func (r *rereader) step(v *view, from, to uint64) (uint64, error) {
	s, n := r.store, from/tileWidth
	t, err := s.tile(v, 0, n)
	if err != nil {
		return min(to, (n+1)*tileWidth), err
	}
	slots, _ := leading(t.slots[from%tileWidth:], to-from)
	w := row{t, from, slots}
	if err = r.check(w); errors.Is(s.overtaken(v, err), ErrDamaged) && s.repairs.mendEntries(n) == nil {
		r.from, r.to = 0, 0
		err = r.check(w)
	}
	return from + uint64(len(slots)), err
}

func (r *rereader) check(w row) error {
	s := r.store
	at, end := w.reach()
	if !s.options.ReadOnly && s.log.progress().synced < end {
		if err := s.Sync(); err != nil {
			return err
		}
		r.from, r.to = 0, 0 // Eviction passes over dirty pages.
	}
	if at < r.from || end > r.to {
		r.from, r.to = at, end+evictAhead
		s.log.evict(r.from, r.to)
	}
	in := s.log.reader()
	defer in.close()
	for i := 0; i < len(w.slots); {
		whole, j := w.slots[i].bytes, i+1
		for ; j < len(w.slots) && w.slots[j].bytes.at == whole.end(); j++ {
			whole.length += w.slots[j].bytes.length
		}
		raw := make([]byte, whole.length)
		if err := in.segmentReader.read(raw, whole.at); err != nil { // The stream would answer from its newest chunks.
			return err
		}
		for ; i < j; i++ {
			length := w.slots[i].bytes.length
			if !w.isSound(i, raw[:length], byLeaf) {
				return fmt.Errorf("entry %d is %w", w.first+uint64(i), ErrDamaged)
			}
			raw = raw[length:]
		}
	}
	return nil
}

// reach gives the stretch of the log that holds a row's entries. A voter's entries lie out of order.
func (w row) reach() (from, to Position) {
	from = endless
	for i := range w.slots {
		from, to = min(from, w.slots[i].bytes.at), max(to, w.slots[i].bytes.end())
	}
	return from, to
}
