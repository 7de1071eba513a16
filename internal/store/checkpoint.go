package store

import (
	"errors"
	"fmt"

	"tally/internal/disk"
	"tally/internal/wire"
)

// A checkpoint is kept twice, since a node whose log is pruned cannot rebuild it.
var checkpointNames = [...]string{"checkpoint.1", "checkpoint.2"}

// Open replays at most about this much.
const (
	checkpointBytes   = 128 << 20
	checkpointEntries = 256 << 10
)

// checkpoint is the store as of one position of the log stream.
type checkpoint struct {
	label   label    // its synced is that position
	journal Position // where the oldest unreleased journal record starts, or that position
	tiles   Position // the end of the index stream
	unheard notice
	view    *view
}

// checkpointMark is what the store remembers of its last checkpoint.
type checkpointMark struct {
	log, journal Position
	size         uint64
	base         *base
}

func (c checkpoint) mark() checkpointMark {
	return checkpointMark{c.label.synced, c.journal, c.view.size, c.view.base}
}

func (s *Store) checkpoint() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	c := s.capture()
	if c.mark() == s.saved {
		return s.Err()
	}
	if _, err := s.tiles.sync(c.tiles); err != nil {
		return err
	}
	if err := s.syncTo(c.label.synced); err != nil {
		return err
	}
	// A crash between the two files leaves two checkpoints, and all that either needs.
	data := seal(c.encode())
	for _, name := range checkpointNames {
		if err := disk.WriteFile(s.options.FS, s.path(name), data); err != nil {
			return s.classify(err)
		}
	}
	s.saved = c.mark()
	if err := s.head.settle(); err != nil {
		return s.classify(err)
	}
	return s.dropUnneeded(c)
}

func (s *Store) capture() checkpoint {
	s.appending.Lock()
	defer s.appending.Unlock()
	c := checkpoint{label: s.head.current(), tiles: s.tiles.progress().end, view: s.view.Load()}
	s.journal.mu.Lock()
	defer s.journal.mu.Unlock()
	c.label.synced, c.unheard = s.log.progress().end, s.journal.unheard
	if c.journal = c.label.synced; len(s.journal.records) > 0 {
		c.journal = s.journal.records[0].at - headerSize
	}
	return c
}

// dropUnneeded deletes the segments that a durable checkpoint has no use for.
func (s *Store) dropUnneeded(c checkpoint) error {
	v := c.view
	if v.first() == 0 {
		return nil
	}
	log, err := s.lowestFrom(v, v.first())
	if err != nil {
		return err
	}
	for _, batch := range v.imported {
		log = min(log, batch.at-headerSize)
	}
	tiles := c.tiles
	if n := v.indexed / tileWidth; n < v.size/tileWidth {
		oldest, err := s.child(v, 0, n)
		if err != nil {
			return err
		}
		tiles = oldest.bytes.at
	}
	return errors.Join(s.log.dropBefore(min(log, c.journal)), s.tiles.dropBefore(tiles))
}

// lowestFrom returns the lowest position of any entry from index on. A voter's entries lie out of order.
func (s *Store) lowestFrom(v *view, index uint64) (Position, error) {
	lowest := ^Position(0)
	for level := 0; level < tileLevels; level++ {
		place, end := index, v.size>>(level*tileHeight)
		index = (index + tileWidth - 1) / tileWidth
		// Whole tiles are left to the level above, so this looks at the two ragged ends only.
		for place < end {
			if place%tileWidth == 0 && end-place >= tileWidth {
				place = end - end%tileWidth
				continue
			}
			t, err := s.tile(v, level, place/tileWidth)
			if err != nil {
				return 0, err
			}
			if level == 0 {
				lowest = min(lowest, t.slots[place%tileWidth].bytes.at)
			} else {
				lowest = min(lowest, t.children[place%tileWidth].lowest)
			}
			place++
		}
	}
	return lowest, nil
}

func (c checkpoint) encode() []byte {
	w, v := c.label.append(nil), c.view
	w.U64(uint64(c.journal))
	w.U64(uint64(c.tiles))
	w.U8(uint8(c.unheard))
	w.U64(v.size)
	w.U64(v.indexed)
	w.U64(uint64(v.lastBlock))
	w.Bool(v.lacksIDs)
	w = appendHandovers(v.base.append(w), v.handovers)
	if w.Bool(v.last != nil); v.last != nil {
		w = v.last.append(w)
	}
	w.U32(uint32(len(v.closings)))
	for _, closing := range v.closings {
		w = closing.append(w)
	}
	w.U32(uint32(len(v.imported)))
	for _, batch := range v.imported {
		w.U64(uint64(batch.at))
		w = batch.times.append(w)
		w.U64(batch.lowest)
		w.U64(batch.highest)
	}
	for level, t := range v.edge {
		if w.Bool(t != nil); t != nil {
			w = t.append(w, v.filled(level))
		}
	}
	return w
}

func parseCheckpoint(data []byte) (checkpoint, error) {
	r := wire.NewReader(data)
	c := checkpoint{label: readLabel(r), journal: Position(r.U64()), tiles: Position(r.U64()), unheard: notice(r.U8())}
	v := &view{size: r.U64(), indexed: r.U64(), lastBlock: Position(r.U64()), lacksIDs: r.Bool()}
	v.base, v.handovers = newBase(readAnchor(r)), readHandovers(r)
	if r.Bool() {
		v.last = new(readEnding(r))
	}
	v.closings = make([]Ending, r.Count(64))
	for i := range v.closings {
		v.closings[i] = readEnding(r)
	}
	v.imported = make([]idBatch, r.Count(40))
	for i := range v.imported {
		v.imported[i] = idBatch{Position(r.U64()), readTimes(r), r.U64(), r.U64()}
	}
	for level := range v.edge {
		if r.Bool() {
			v.edge[level] = readTile(r, level, v.filled(level))
			v.edge[level].hashAll(v.filled(level))
		}
	}
	if c.view = v; v.indexed > v.first() || v.first() > v.size || c.journal > c.label.synced {
		r.Fail("a checkpoint's positions are out of order")
	}
	return c, r.Done()
}

// loadCheckpoint returns the newest intact checkpoint, if any, and how many copies equal it.
func (s *Store) loadCheckpoint() (newest checkpoint, copies int, err error) {
	for _, name := range checkpointNames {
		sealed, err := disk.ReadFile(s.options.FS, s.path(name))
		if err != nil && !lost(err) {
			return newest, 0, err
		}
		data, ok := unseal(sealed)
		if !ok {
			continue
		}
		c, err := parseCheckpoint(data)
		if err != nil {
			return newest, 0, fmt.Errorf("%s: %w", name, err)
		}
		if copies == 0 {
			newest, copies = c, 1
		} else if c.label == newest.label && c.view.first() == newest.view.first() {
			copies++
		}
	}
	return newest, copies, nil
}
