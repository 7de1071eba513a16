package store

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"

	"tally/internal/base/pipeline"
	"tally/internal/base/wire"
)

// idsPerStep is how many entries one goroutine of IDsAfter lists.
const idsPerStep = 32 * tileWidth

var idLists = sync.Pool{New: func() any { return new(make([]Known, 0, idsPerStep)) }}

// IDsAfter calls yield for every id of a command or opaque entry whose timestamp is after ms,
// which should be no less than the last certificate's Forgotten. Those from AddIDs come first,
// as often as they were added, and the rest in the log's order.
// A slow yield holds up nothing, so it may miss ids that the log forgets meanwhile. After an Install it gets ErrPruned.
func (s *Store) IDsAfter(ms int64, yield func(Known) error) error {
	return s.IDsUpTo(math.MaxUint64, ms, yield)
}

// IDsUpTo is IDsAfter for the entries before an index. It reads no later ones.
func (s *Store) IDsUpTo(end uint64, ms int64, yield func(Known) error) error {
	if ms == math.MaxInt64 {
		return nil
	}
	began, times := s.view.Load(), timeRange{ms + 1, math.MaxInt64}
	end = min(end, began.size)
	step := func(list func(*view, idQuery) error) pipeline.Job[*[]Known] {
		return pipeline.Task(func() (*[]Known, error) {
			ids := idLists.Get().(*[]Known)
			*ids = (*ids)[:0]
			return ids, s.unpruned(began, func(v *view) error {
				return list(v, idQuery{times, nil, func(k Known) error {
					if k.Index < end {
						*ids = append(*ids, k)
					}
					return nil
				}})
			})
		})
	}
	steps := func(take func(pipeline.Job[*[]Known]) bool) {
		for _, batch := range began.imported {
			if batch.times.meets(times) && !take(step(func(v *view, q idQuery) error {
				if !slices.Contains(v.imported, batch) {
					return nil
				}
				return s.searchBatch(v, batch, q)
			})) {
				return
			}
		}
		for next := began.indexed; next < end; {
			from := next
			failure := s.unpruned(began, func(v *view) (err error) {
				from, err = s.skipOlder(v, max(from, v.indexed), times)
				return err
			})
			to := min(end, from-from%tileWidth+idsPerStep)
			if next = to; !take(step(func(v *view, q idQuery) error {
				return errors.Join(failure, s.listIDs(v, max(from, v.indexed), to, q))
			})) {
				return
			}
		}
	}
	for ids, err := range pipeline.InOrder(context.Background(), min(runtime.GOMAXPROCS(0), 4), steps) {
		for i := 0; err == nil && i < len(*ids); i++ {
			err = yield((*ids)[i])
		}
		if idLists.Put(ids); err != nil {
			return err
		}
	}
	return nil
}

// unpruned keeps retention waiting while it reads the newest view, which must be of the same log as an earlier one.
func (s *Store) unpruned(earlier *view, read func(*view) error) error {
	s.pruning.RLock()
	defer s.pruning.RUnlock()
	if v := s.view.Load(); v.installs == earlier.installs {
		return read(v)
	}
	return ErrPruned
}

// skipOlder returns the first index, from one on, whose tile may have an id of a time range.
func (s *Store) skipOlder(v *view, from uint64, times timeRange) (uint64, error) {
	for level := tileLevels - 2; level >= 0 && from < v.size; level-- {
		shift := (level + 1) * tileHeight
		for n := from >> shift; n < v.size>>shift; n++ {
			if c, err := s.child(v, level, n); err != nil {
				return from, err
			} else if c.times.meets(times) {
				break
			}
			if from = (n + 1) << shift; (n+1)%tileWidth == 0 { // Larger strides may do again.
				return s.skipOlder(v, from, times)
			}
		}
	}
	return from, nil
}

// listIDs reads stored tiles past the cache, and builds no tile of them, which would take several times as long.
func (s *Store) listIDs(v *view, from, to uint64, q idQuery) error {
	in := s.tiles.reader()
	defer in.close()
	var data []byte
	for n := from / tileWidth; from < to && n*tileWidth < to; n++ {
		if n == v.size/tileWidth {
			return s.searchTile(v, 0, n, int(to%tileWidth), q)
		}
		c, err := s.child(v, 0, n)
		if err != nil {
			return err
		} else if !c.times.meets(q.times) {
			continue
		}
		count := int(min(to-n*tileWidth, tileWidth))
		data = slices.Grow(data[:0], int(c.bytes.length))[:c.bytes.length]
		if in.read(data, c.bytes.at) == nil && checksum(data) == c.sum {
			err = q.searchEncoded(data, n*tileWidth, v.indexed, count)
		} else {
			err = s.searchTile(v, 0, n, count, q) // That mends it, or says why not.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchEncoded searches the first places of a tile of level 0, but for those before an index.
func (q idQuery) searchEncoded(data []byte, first, indexed uint64, count int) (err error) {
	r, k := wire.NewReader(data), Known{Index: first}
	var entry slot
	for ; count > 0 && err == nil; count, k.Index = count-1, k.Index+1 {
		r.Fill(k.Leaf[:])
		entry.read(r)
		if k.ID = entry.id; entry.client && k.Index >= indexed && q.wants(k.ID) {
			err = q.yield(k)
		}
	}
	return errors.Join(err, r.Err())
}
