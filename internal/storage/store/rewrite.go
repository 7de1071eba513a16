package store

import (
	"errors"
	"fmt"
	"math/bits"

	"tally/internal/base/wire"
	"tally/verify"
)

// Install sets every entry aside, and starts the log anew at a snapshot's size, which may lie inside a block.
// The caller has verified the anchor and the handovers, and appends nothing meanwhile. The journal stays.
// After PrepareInstall it needs no room: it is durable on return, or on a full disk once there is room.
func (s *Store) Install(a Anchor, handovers []verify.Handover) error {
	if a.Entries.Size() != a.Results.Size() {
		return fmt.Errorf("a snapshot has %d entries and %d results", a.Entries.Size(), a.Results.Size())
	}
	if _, err := s.PrepareInstall(); err != nil {
		return err
	}
	s.backing.mu.Lock()
	defer s.backing.mu.Unlock()
	if err := s.forgetBacking(); err != nil {
		return err
	}
	data := appendHandovers(appendAnchor(nil, a), handovers)
	err := s.change(func(next *view) error {
		s.log.appendRecord(kindInstall, data)
		return next.install(data)
	})
	if err == nil {
		err = s.checkpoint()
	}
	if errors.Is(err, ErrFull) {
		return nil
	}
	return err
}

func (v *view) install(data []byte) error {
	r := wire.NewReader(data)
	a, handovers := readAnchor(r), readHandovers(r)
	size := a.Entries.Size()
	*v = view{size: size, base: newBase(a), indexed: size, handovers: handovers, lacksIDs: size > 0, installs: v.installs + 1}
	return r.Done()
}

func appendAnchor(w wire.Writer, a Anchor) wire.Writer {
	w.U64(a.Entries.Size())
	for tree := range trees {
		for _, peak := range frontierOf(a, tree).Peaks() {
			w.Raw(peak[:])
		}
	}
	return w
}

func readAnchor(r *wire.Reader) Anchor {
	size := r.U64()
	if size >= 1<<62 {
		r.Fail("a log of %d entries", size)
	}
	read := func() verify.Frontier {
		peaks := make([]verify.Hash, bits.OnesCount64(size))
		for i := range peaks {
			r.Fill(peaks[i][:])
		}
		f, _ := verify.NewFrontier(size, peaks) // It checks only the number of peaks.
		return f
	}
	return Anchor{Entries: read(), Results: read()}
}

func appendHandovers(w wire.Writer, handovers []verify.Handover) wire.Writer {
	w.U32(uint32(len(handovers)))
	for _, h := range handovers {
		w.Bytes(h.Append(nil))
	}
	return w
}

func readHandovers(r *wire.Reader) []verify.Handover {
	handovers := make([]verify.Handover, r.Count(verify.CertificateSize))
	for i := range handovers {
		handovers[i] = readHandover(r)
	}
	return handovers
}

// ReplaceResults overwrites the results from index first on, for a node that has found its own
// to be wrong. It indexes all later entries again, so give it many results at a time.
func (s *Store) ReplaceResults(first uint64, results [][]byte) error {
	var w wire.Writer
	w.U64(first)
	w = appendResults(w, results)
	results = readResults(wire.NewReader(w[8:])) // So that the index does not point into the caller's memory.
	return s.change(func(next *view) error {
		if err := s.replaceResults(next, first, results); err != nil {
			return err
		}
		s.log.appendRecord(kindResults, w)
		return nil
	})
}

// replayResults passes over results before the base, which a rebuild of the index can meet.
func (s *Store) replayResults(v *view, data []byte) error {
	r := wire.NewReader(data)
	from, results := r.U64(), readResults(r)
	dropped := max(from, v.first()) - from
	if err := r.Done(); err != nil || dropped >= uint64(len(results)) {
		return err
	}
	return s.replaceResults(v, from+dropped, results[dropped:])
}

func (s *Store) replaceResults(v *view, from uint64, results [][]byte) error {
	switch {
	case from < v.first():
		return v.pruned()
	case from > v.size || uint64(len(results)) > v.size-from:
		return v.ahead(from + uint64(len(results)))
	}
	old := *v
	if err := s.rewind(v, from); err != nil {
		return err
	}
	v.base = newBase(v.base.Anchor)
	return s.eachTile(&old, from, old.size, func(t *tile, first uint64, slots []slot) error {
		x := indexer{store: s, view: v}
		for i, entry := range slots {
			if len(results) > 0 {
				entry.result, results = results[0], results[1:]
			}
			x.add(entry, t.leaf((first+uint64(i))%tileWidth))
		}
		x.finish(0) // These tiles no longer follow from the block records, so they name none to be rebuilt from.
		return nil
	})
}

// rewind gives v the edge that it had at a size, in tiles that no reader shares.
func (s *Store) rewind(v *view, size uint64) error {
	old := *v
	v.size, v.edge = size, [tileLevels]*tile{}
	for level := range tileLevels {
		count := v.filled(level)
		if count == 0 || size>>(level*tileHeight)<<(level*tileHeight) <= v.indexed {
			continue
		}
		t, err := s.tile(&old, level, size>>((level+1)*tileHeight))
		if err != nil {
			return err
		}
		v.edge[level] = readTile(wire.NewReader(t.append(nil, count)), level, count)
		v.edge[level].hashEntries(count)
	}
	return nil
}
