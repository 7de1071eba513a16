package store

import (
	"errors"
	"fmt"
	"io/fs"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

// A checkpoint is kept twice, since a node whose log is pruned cannot rebuild it.
var checkpointNames = [...]string{"checkpoint.1", "checkpoint.2"}

// Open replays at most about this much.
const (
	checkpointBytes   = 128 << 20
	checkpointEntries = 256 << 10
)

// minCheckpointBytes is the least log that is worth a checkpoint for the sake of retention.
const minCheckpointBytes = 1 << 20

// checkpointSlack lets retention rewrite a checkpoint on a full disk, which is how it frees space.
const checkpointSlack = 8 << 10

// checkpoint is the store as of one position of the log stream.
type checkpoint struct {
	label   label    // its synced is that position
	journal Position // where the oldest unreleased journal record starts, or that position
	tiles   Position // the end of the index stream
	unheard notice
	view    *view
}

// covers reports whether c leaves nothing for a checkpoint of later to add.
func (c checkpoint) covers(later checkpoint) bool {
	return c.view != nil && c.label.synced == later.label.synced && c.view.first() == later.view.first()
}

func (s *Store) checkpoint() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	c := s.capture()
	if s.saved.covers(c) {
		return s.Err()
	}
	if err := s.syncs.time(func() error {
		_, err := s.tiles.sync(c.tiles)
		return err
	}); err != nil {
		return err
	}
	if err := s.syncTo(c.label.synced); err != nil {
		return err
	}
	return s.save(c, checkpointSlack)
}

// save overwrites the two files in turn, the doubtful one first, so that a crash leaves an intact
// checkpoint and all that it needs. Each is made at least slack bytes longer than its contents.
func (s *Store) save(c checkpoint, slack int) error {
	if err := s.Err(); err != nil {
		return err
	}
	var data wire.Writer
	data.Bytes(seal(c.encode()))
	data.Raw(make([]byte, slack))
	for range checkpointNames {
		if err := s.syncs.time(func() error { return disk.Overwrite(s.options.FS, s.path(checkpointNames[s.doubtful]), data) }); err != nil {
			return s.classify(err)
		}
		s.doubtful = 1 - s.doubtful
	}
	s.saved = c
	// A damaged tile has raised its alarm, and only keeps old segments a while longer.
	if err := s.dropUnneeded(c); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	return s.punchHoles(c)
}

func (s *Store) removeCheckpoints() error {
	for _, name := range checkpointNames {
		if err := s.options.FS.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.options.FS.SyncDir(s.options.Dir)
}

func (s *Store) lastSaved() checkpoint {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return s.saved
}

func (s *Store) capture() checkpoint {
	s.appending.Lock()
	defer s.appending.Unlock()
	c := checkpoint{label: s.head.current(), tiles: s.tiles.progress().end, view: s.view.Load()}
	s.journal.mu.Lock()
	defer s.journal.mu.Unlock()
	c.label.synced, c.unheard = s.log.progress().end, s.journal.unheard
	c.journal = c.label.synced
	if len(s.journal.records) > 0 {
		c.journal = s.journal.records[0].at - headerSize
	}
	return c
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
	w = appendHandovers(appendAnchor(w, v.base.Anchor), v.handovers)
	w.Bool(v.last != nil)
	if v.last != nil {
		w = v.last.append(w)
	}
	w = appendEndings(w, v.closings)
	w.U32(uint32(len(v.imported)))
	for _, batch := range v.imported {
		w.U64(uint64(batch.at))
		w = batch.times.append(w)
		w.U64(batch.lowest)
		w.U64(batch.highest)
	}
	for level, t := range v.edge {
		w.Bool(t != nil)
		if t != nil {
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
	v.closings = readEndings(r)
	v.imported = make([]idBatch, r.Count(40))
	for i := range v.imported {
		v.imported[i] = idBatch{Position(r.U64()), readTimes(r), r.U64(), r.U64()}
	}
	for level := range v.edge {
		if r.Bool() {
			v.edge[level] = readTile(r, level, v.filled(level))
			v.edge[level].hashEntries(v.filled(level))
		}
	}
	c.view = v
	if v.indexed > v.first() || v.first() > v.size || c.journal > c.label.synced {
		r.Fail("a checkpoint's positions are out of order")
	}
	return c, r.Done()
}

// loadCheckpoint returns the newest intact checkpoint, if there is any.
func (s *Store) loadCheckpoint() (newest checkpoint, found bool, unreadable error) {
	for i, name := range checkpointNames {
		file, err := disk.ReadFile(s.options.FS, s.path(name))
		if disk.IsUnreadable(err) {
			unreadable = err
		} else if err != nil && !disk.IsLost(err) {
			return newest, false, err
		}
		data, ok := unseal(wire.NewReader(file).Bytes())
		if !ok {
			continue
		}
		c, err := parseCheckpoint(data)
		if err != nil {
			return newest, false, fmt.Errorf("%s: %w", name, err)
		}
		if !found || c.label.synced >= newest.label.synced && c.view.first() >= newest.view.first() {
			newest, found, s.doubtful = c, true, 1-i
		}
	}
	if found {
		return newest, true, nil
	}
	return newest, false, unreadable
}
