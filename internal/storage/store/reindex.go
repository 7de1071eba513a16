package store

import (
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// planReindex has the replay start from the log's first entry if part of the index is gone.
// Both copies of a high tile may have gone with it, and the log stream can give them all again.
func (r *recovery) planReindex() error {
	if err := r.checkIndex(); !errors.Is(err, ErrDamaged) {
		return err
	}
	r.store.repairs.withdraw(func(f *findings) { clear(f.tiles) })
	r.store.cache = tileCache{}
	if r.view.first() > 0 {
		if err := r.restartAtBase(); !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	r.forgetCheckpoint()
	return nil
}

// forgetCheckpoint has the replay start at the log's first byte.
func (r *recovery) forgetCheckpoint() {
	s := r.store
	s.cache = tileCache{}
	r.checkpoint, r.intact, r.reindexed, r.droppedIDs = checkpoint{view: emptyView()}, false, false, false
	s.tiles.resume(0, 0, 0)
	s.view.Store(r.view)
}

// checkIndex gives ErrDamaged unless the files hold every tile that the checkpoint needs.
func (r *recovery) checkIndex() error {
	s := r.store
	v, from := r.view, Position(0)
	if n := v.indexed / tileWidth; v.first() > 0 && n == v.size/tileWidth {
		return nil
	} else if v.first() > 0 {
		oldest, err := s.child(v, 0, n)
		if err != nil {
			return err
		}
		from = oldest.bytes.at
	}
	for _, f := range r.tiles {
		if f.at <= from {
			from = max(from, f.end())
		}
	}
	if from < r.checkpoint.tiles {
		return fmt.Errorf("%s is %w: byte %d is missing", s.tiles.dir, ErrDamaged, from)
	}
	_, err := s.frontier(v, EntryTree, v.size)
	return err
}

// restartAtBase makes r's checkpoint one that ends with the block in which a pruned log starts. Only the checkpoint
// files know that start, so they and the old index stay as they are until a new checkpoint replaces them.
func (r *recovery) restartAtBase() error {
	s := r.store
	in, old := s.log.reader(), r.view
	defer in.close()
	at, b, over, err := r.blockOf(in, old.first(), old.lastBlock)
	if err != nil {
		return err
	}
	v := &view{size: old.first(), base: newBase(old.base.Anchor), indexed: old.first(), handovers: old.handovers}
	start, _ := bounds(r.tiles)
	fresh := s.tiles.segmentEnd(r.checkpoint.tiles)
	s.tiles.resume(start, fresh, fresh)
	r.frontier = v.base.Entries.Clone()
	var end Position
	if over != nil {
		end, err = over.resume, r.cross(in, v, over)
	} else {
		end, err = r.indexRest(in, v, at, b)
	}
	if err != nil {
		return err
	}
	v.imported = slices.DeleteFunc(slices.Clone(old.imported), func(batch idBatch) bool { return batch.at > end })
	r.reindexed, r.droppedIDs = true, old.lacksIDs || old.indexed < old.first()
	v.lacksIDs = r.droppedIDs
	r.view, r.label.synced, r.journal = v, end, min(r.journal, end)
	s.view.Store(v)
	return nil
}

// indexRest adds to v what it lacks of the block at a position, and returns where that block's record ends.
func (r *recovery) indexRest(in *reader, v *view, at Position, b blockRecord) (Position, error) {
	end := at + Position(len(b.encode()))
	b, runs, err := in.runsFrom(b, v.size)
	if err != nil {
		return 0, err
	}
	return end, r.indexBlock(v, at, b, runs)
}

// blockOf walks back from the block at a position to the one that holds an index, or to the bridge that does.
func (r *recovery) blockOf(in *reader, index uint64, at Position) (Position, blockRecord, *bridge, error) {
	for at != 0 {
		b, err := in.block(at)
		if err == nil && len(b.results) > 0 { // One with none is a certificate that a mended file got back.
			if b.first <= index {
				return at, b, nil, nil
			}
			at = b.previous
			continue
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return 0, b, nil, err
		}
		over, err := r.store.bridgeAt(at - headerSize)
		if err != nil {
			return 0, b, nil, err
		} else if over == nil || !r.bridging {
			break
		} else if over.first <= index {
			return 0, b, over, nil
		}
		at = over.before
	}
	return 0, blockRecord{}, nil, fmt.Errorf("the block of entry %d is %w", index, ErrDamaged)
}

// runsFrom is runsOf for the part of a block from an index on, whose earlier entries retention may have dropped.
func (r *reader) runsFrom(b blockRecord, index uint64) (_ blockRecord, runs []verify.Run, _ error) {
	extents := b.runs
	b.first, b.results, b.runs = index, b.results[index-b.first:], nil
	for i, need := len(extents)-1, len(b.results); i >= 0 && need > 0; i-- {
		run, err := r.endOfRun(extents[i], need)
		if err != nil {
			return b, nil, err
		}
		length := uint32(len(run.Bytes()))
		runs = slices.Insert(runs, 0, run)
		b.runs = slices.Insert(b.runs, 0, extent{extents[i].end() - Position(length), length})
		need -= run.Len()
	}
	return b, runs, b.checkCount(runs)
}

// endOfRun returns up to count entries from the end of a run. If its start went with a dropped file, the entries
// begin at the first byte from which enough of them parse. The caller checks them against the certified root.
func (r *reader) endOfRun(e extent, count int) (verify.Run, error) {
	raw, err := r.extent(e)
	whole := err == nil
	for length := r.stream.length; errors.Is(err, ErrDamaged) && e.at/length < (e.end()-1)/length; {
		next := e.at - e.at%length + length
		e = extent{next, uint32(e.end() - next)}
		raw, err = r.extent(e)
	}
	if err != nil {
		return verify.Run{}, err
	}
	for offset := range raw {
		if run, err := verify.ParseRun(raw[offset:]); err == nil && (whole || run.Len() >= count) {
			return run.Slice(max(0, run.Len()-count), run.Len()), nil
		}
	}
	return verify.Run{}, fmt.Errorf("the entries at byte %d are %w", e.at, ErrDamaged)
}
