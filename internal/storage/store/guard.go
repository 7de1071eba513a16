package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"time"

	"tally/internal/storage/disk"
)

// Each sync checks the file that it wrote, so nothing is acknowledged from a file that has been removed or replaced.
// The guard looks at all the others. It mends what the node can do without for a while, and otherwise stops the store.
const (
	guardInterval = time.Second
	// guardShare keeps the listing of a very long log to a small part of the time.
	guardShare = 50
)

// shortfalls has the length of each segment that is known to be shorter than it was written.
type shortfalls map[Position]Position

type guard struct{ log, tiles shortfalls }

func newGuard() *guard { return &guard{shortfalls{}, shortfalls{}} }

func (s *Store) keepGuard() {
	g := newGuard()
	for rest := guardInterval; s.pause(rest, s.Failed()) && s.Err() == nil; {
		took, err := g.check(s)
		if errors.Is(err, disk.ErrReplaced) {
			_ = s.classify(err)
		}
		rest = max(guardInterval, guardShare*took)
	}
}

// check returns the time that it took, apart from waiting for a checkpoint.
func (g *guard) check(s *Store) (time.Duration, error) {
	s.checkpointing.Lock() // Retention deletes files under it.
	defer s.checkpointing.Unlock()
	began := time.Now()
	if err := s.head.file.Linked(); err != nil {
		return 0, err
	}
	log, logErr := s.log.newlyLost(g.log)
	tiles, tilesErr := s.tiles.newlyLost(g.tiles)
	took := time.Since(began)
	if err := errors.Join(logErr, tilesErr); err != nil {
		return took, err
	}
	for _, lost := range log {
		// The next start would cut the log there, with all that is acknowledged meanwhile.
		if lost.end() > s.saved.journal {
			return took, fmt.Errorf("%s: %w", s.log.name(lost.at-lost.at%s.log.length), disk.ErrReplaced)
		}
	}
	if len(tiles) > 0 { // The next start builds the index again.
		return took, fmt.Errorf("%s: %w", s.tiles.name(tiles[0].at-tiles[0].at%s.tiles.length), disk.ErrReplaced)
	}
	return took, errors.Join(s.repairs.noteLacking(startsOf(log)...), s.mendCheckpoints())
}

// newlyLost lists the written bytes that the files lack, but for those that known has already. It adds them there.
func (s *stream) newlyLost(known shortfalls) (lost []extent, _ error) {
	p := s.progress()
	files, err := listSegments(s.fs, s.dir)
	if err != nil {
		return nil, err
	}
	before := maps.Clone(known)
	clear(known)
	for _, e := range s.shortOf(files, p.start, p.written) {
		has := e.at % s.length
		if had, short := before[e.at-has]; !short || has < had {
			lost = append(lost, e)
		}
		known[e.at-has] = has
	}
	return lost, nil
}

// mendCheckpoints writes the last checkpoint again if a file no longer starts with it. The caller holds checkpointing.
func (s *Store) mendCheckpoints() error {
	if s.saved.view == nil {
		return nil
	}
	want := s.saved.label.append(nil)
	for _, name := range checkpointNames {
		if !bytes.Equal(s.labelOfCheckpoint(name, len(want)), want) {
			return s.save(s.saved, checkpointSlack)
		}
	}
	return nil
}

// labelOfCheckpoint gives nil for a file that cannot be read.
func (s *Store) labelOfCheckpoint(name string, length int) []byte {
	const lengthPrefix = 4
	f, err := disk.Open(s.options.FS, s.path(name))
	if err != nil {
		return nil
	}
	defer func() { _ = f.Close() }()
	label := make([]byte, length)
	if _, err := f.ReadAt(label, lengthPrefix); err != nil {
		return nil
	}
	return label
}
