package store

import (
	"errors"
	"math"
	"slices"

	"tally/internal/base/wire"
	"tally/verify"
)

// Known is a client's id that is in the log.
type Known struct {
	ID    verify.ID
	Index uint64
	Leaf  verify.Hash
}

// Lookup finds the command or opaque entry that has an id.
// Not finding it means that the whole log was searched; a store that cannot search it all gives ErrPruned.
// That is final only if First is 0, since the archive proves what it finds but not what it lacks.
func (s *Store) Lookup(id verify.ID) (index uint64, found bool, err error) {
	places := idBits(id)
	index, err = current(s, func(v *view) (index uint64, err error) {
		q := idQuery{timeRange{id.Time(), id.Time()}, &places, func(k Known) error {
			if k.ID != id {
				return nil
			}
			index, found = k.Index, true
			return errEnough
		}}
		err = s.search(v, q)
		if errors.Is(err, errEnough) {
			return index, nil
		} else if err == nil && !v.knows(id) {
			index, found, err = s.oldLookup(v, id)
		}
		return index, err
	})
	return index, found, err
}

// knows reports whether v would hold the id, if it were in the log.
func (v *view) knows(id verify.ID) bool {
	return v.indexed == 0 || !v.lacksIDs && v.last != nil && id.Time() > v.last.Certificate.Forgotten
}

// idQuery asks for the ids of a time range.
type idQuery struct {
	times timeRange
	only  *[5]uint64 // if set, tiles whose filter lacks these bits can be skipped
	yield func(Known) error
}

func (q idQuery) wants(id verify.ID) bool { return q.times.meets(timeRange{id.Time(), id.Time()}) }

func (s *Store) searchImported(v *view, q idQuery) error {
	for _, batch := range v.imported {
		if batch.times.meets(q.times) {
			if err := s.searchBatch(v, batch, q); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) search(v *view, q idQuery) error {
	if err := s.searchImported(v, q); err != nil {
		return err
	}
	for level := tileLevels - 1; level >= 0; level-- {
		if v.edge[level] != nil {
			if err := s.searchTile(v, level, v.size>>((level+1)*tileHeight), v.filled(level), q); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchTile searches the first count places of tile n of a level.
func (s *Store) searchTile(v *view, level int, n uint64, count int, q idQuery) error {
	t, err := s.tile(v, level, n)
	for i := 0; i < count && err == nil; i++ {
		place := n*tileWidth + uint64(i)
		if (place+1)<<(level*tileHeight) <= v.indexed {
			continue
		}
		if level == 0 {
			if entry := &t.slots[i]; entry.client && q.wants(entry.id) {
				err = q.yield(Known{entry.id, place, t.leaf(uint64(i))})
			}
		} else if c := &t.children[i]; c.times.meets(q.times) && (c.ids == nil || q.only == nil || c.ids.mayHold(*q.only)) {
			err = s.searchTile(v, level-1, place, tileWidth, q)
		}
	}
	return err
}

// idBatch describes one record of ids from before the base.
type idBatch struct {
	at              Position
	times           timeRange
	lowest, highest uint64 // their indexes
}

const (
	idsPerBatch = 4096
	knownSize   = 16 + 8 + 32
)

// LacksIDs reports that the log starts at a snapshot, and that AddIDs has not had its last call.
// A voter cannot order commands from such a store.
func (s *Store) LacksIDs() bool { return s.view.Load().lacksIDs }

// AddIDs stores ids from before the base that Install set, and skips any later ones.
// last says that the store now has all that are not forgotten.
func (s *Store) AddIDs(ids []Known, last bool) error {
	for {
		n := min(len(ids), idsPerBatch)
		err := s.change(func(next *view) error {
			var w wire.Writer
			w.Bool(last && n == len(ids))
			for _, k := range ids[:n] {
				if k.Index < next.indexed {
					w.Raw(k.ID[:])
					w.U64(k.Index)
					w.Raw(k.Leaf[:])
				}
			}
			return next.addIDs(s.log.appendRecord(kindIDs, w).at, w)
		})
		ids = ids[n:]
		if err != nil || len(ids) == 0 {
			return err
		}
	}
}

func parseIDs(data []byte) (ids []Known, last bool, err error) {
	r := wire.NewReader(data)
	last, ids = r.Bool(), make([]Known, len(data)/knownSize)
	for i := range ids {
		r.Fill(ids[i].ID[:])
		ids[i].Index = r.U64()
		r.Fill(ids[i].Leaf[:])
	}
	return ids, last, r.Done()
}

func (v *view) addIDs(at Position, data []byte) error {
	ids, last, err := parseIDs(data)
	batch := idBatch{at: at, times: noTimes, lowest: math.MaxUint64}
	for _, k := range ids {
		batch.times = batch.times.with(timeRange{k.ID.Time(), k.ID.Time()})
		batch.lowest, batch.highest = min(batch.lowest, k.Index), max(batch.highest, k.Index)
	}
	if len(ids) > 0 {
		v.imported = append(slices.Clip(v.imported), batch)
	}
	v.lacksIDs = v.lacksIDs && !last
	return err
}

func (s *Store) searchBatch(v *view, batch idBatch, q idQuery) error {
	r := s.log.reader()
	defer r.close()
	_, _, data, err := r.record(batch.at)
	if err != nil {
		return s.overtaken(v, err)
	}
	ids, _, err := parseIDs(data)
	for i := 0; i < len(ids) && err == nil; i++ {
		if q.wants(ids[i].ID) {
			err = q.yield(ids[i])
		}
	}
	return err
}

// checkOldIDs gives up the ids from before the base if any that still counts is damaged. They
// cannot be rebuilt here, and a store that lacks them gets them from a voter.
func (s *Store) checkOldIDs(v *view) error {
	if v.first() == 0 || s.options.ReadOnly {
		return nil
	}
	q := idQuery{timeRange{math.MinInt64, math.MaxInt64}, nil, func(Known) error { return nil }}
	if v.last != nil {
		q.times.oldest = v.last.Certificate.Forgotten + 1
	}
	err := s.searchImported(v, q)
	for n := v.indexed / tileWidth; n < v.first()/tileWidth && err == nil; n++ {
		var c *child
		if c, err = s.child(v, 0, n); err == nil {
			_, err = s.tileBytes(c.bytes, c.sum)
		}
	}
	if errors.Is(err, ErrDamaged) {
		v.indexed, v.imported, v.lacksIDs = v.first(), nil, true
		return nil
	}
	return err
}

// oldLeaf returns the leaf of an entry that no tile describes.
func (s *Store) oldLeaf(v *view, index uint64) (leaf verify.Hash, err error) {
	q := idQuery{timeRange{math.MinInt64, math.MaxInt64}, nil, func(k Known) error {
		leaf = k.Leaf
		if k.Index == index {
			return errEnough
		}
		return nil
	}}
	for _, batch := range v.imported {
		if batch.lowest <= index && index <= batch.highest {
			if err := s.searchBatch(v, batch, q); errors.Is(err, errEnough) {
				return leaf, nil
			} else if err != nil {
				return verify.Hash{}, err
			}
		}
	}
	return s.subtree(v, EntryTree, 0, index)
}
