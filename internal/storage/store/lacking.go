package store

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"tally/internal/base/wait"
	"tally/internal/storage/disk"
)

// A file of the log that is gone or short gets an empty one beside it, with this suffix, until its entries are all back.
// A repair gives the file its length before that, so the next start could not tell.
const mendingSuffix = ".mending"

// lacking is the files of the log that are being mended, by first position.
type lacking struct {
	mu      sync.Mutex
	files   map[Position]uint64 // how often each was found short, so that a new loss is not taken for the one just mended
	givenUp map[Position]uint64 // that count, when all that the file still lacked had been given up
	found   chan struct{}
}

func (l *lacking) list() map[Position]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.files)
}

// Whole reports that no file of the log is known to lack entries, but for those that no peer gives and an operator has given up.
func (s *Store) Whole() bool {
	l := &s.repairs.lacking
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Equal(l.files, l.givenUp)
}

func (m *repairer) mendingName(start Position) string {
	return strings.TrimSuffix(m.store.log.name(start), segmentSuffix) + mendingSuffix
}

// noteLacking has the files that hold some positions mended. On a full disk only this run remembers them.
func (m *repairer) noteLacking(positions ...Position) error {
	s := m.store
	l := &m.lacking
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range positions {
		start := at - at%s.log.length
		if l.files[start]++; l.files[start] > 1 {
			continue
		}
		s.options.Alarms.Raise(alarmDamaged, fmt.Sprintf("%d files of the log are gone or cut short, such as %s.", len(l.files), s.log.name(start)),
			"The node copies their entries back from its peers or the archive. Take no other voter's data away until this alarm has ended. "+
				"If no copy is left anywhere, move this data folder elsewhere, keep that, and start the node on an empty one.")
		wait.Nudge(l.found)
		if err := disk.Overwrite(s.options.FS, m.mendingName(start), nil); err != nil && !disk.IsFull(err) {
			return err
		}
	}
	return nil
}

// shortFiles compares the files with a checkpoint. It returns what they lack of the part of the stream that it needs, and where that starts.
func (r *recovery) shortFiles() (short []extent, from Position) {
	if r.view.first() > 0 {
		var err error
		if from, err = r.store.lowestFrom(r.view, r.view.first()); err != nil {
			from, _ = bounds(r.log) // The index has raised its own alarm.
		}
	}
	from = min(from, r.label.synced)
	short = r.store.log.shortOf(r.log, from, r.label.synced)
	// The zeros in an older copy of the last file may reach past the checkpoint, and so hide that the file is short.
	if _, end := bounds(r.log); end > r.label.synced && r.view.lastBlock > 0 && r.store.log.onlyZerosFrom(r.log, r.view.lastBlock) {
		short = append(short, extent{r.view.lastBlock, 1})
	}
	return short, from
}

// shortOf returns what the files lack between two positions.
func (s *segments) shortOf(files []extent, from, to Position) (short []extent) {
	lengths := make(map[Position]Position, len(files))
	for _, f := range files {
		lengths[f.at] = Position(f.length)
	}
	for start := from - from%s.length; from < to && start < to; start += s.length {
		if want, has := min(s.length, to-start), lengths[start]; has < want {
			short = append(short, extent{start + has, uint32(want - has)})
		}
	}
	return short
}

func startsOf(extents []extent) (starts []Position) {
	for _, e := range extents {
		starts = append(starts, e.at)
	}
	return starts
}

// isMostlyGone reports that the files have lost so much that copying the log anew is the better way back. That also brings its certificates.
func (r *recovery) isMostlyGone() bool {
	short, from := r.shortFiles()
	lost := Position(0)
	for _, e := range short {
		lost += Position(e.length)
	}
	return lost > (r.label.synced-from)/2
}

// resumeMending notes the files that a start has found short, and those that an earlier run had not finished.
func (r *recovery) resumeMending() error {
	s := r.store
	files, err := s.options.FS.List(s.log.dir)
	starts := startsOf(r.short)
	for _, f := range files {
		if start, marks := startOf(f.Name, mendingSuffix); marks {
			starts = append(starts, start)
		}
	}
	return errors.Join(err, s.repairs.noteLacking(starts...))
}

// keepWhole mends the files that lack entries, as fast as copies come.
func (m *repairer) keepWhole() {
	for rest := retryDelay; m.store.pause(rest, m.lacking.found); {
		if rest = retryDelay; len(m.lacking.list()) > 0 && m.reportRepair(m.mendFiles()) != nil && m.store.Whole() {
			rest = givenUpDelay
		}
	}
}

// mendFiles tries each file once, in order.
func (m *repairer) mendFiles() (failures error) {
	files := m.lacking.list()
	for _, start := range slices.Sorted(maps.Keys(files)) {
		err := m.mendFile(start, files[start])
		if err == nil {
			err = m.writeBridge(start)
		}
		if err == nil {
			err = m.noteMended(start, files[start])
		}
		if failures == nil {
			failures = err
		}
	}
	return failures
}

// mendFile goes on past a tile that it cannot mend, since the others may still have a copy.
func (m *repairer) mendFile(start Position, losses uint64) (failed error) {
	s, givenUp := m.store, true
	for n := range m.tilesIn(start) {
		if err := m.mendEntries(n); err != nil {
			if givenUp = givenUp && s.isGivenUp(n*tileWidth); failed == nil {
				failed = m.reportRepair(err)
			}
		}
	}
	if failed != nil && givenUp && s.fetching.Err() == nil {
		m.lacking.mu.Lock()
		m.lacking.givenUp[start] = losses
		m.lacking.mu.Unlock()
	}
	if failed == nil && s.options.FetchEnding != nil {
		c := recertifier{store: s, start: start}
		for n := range m.tilesIn(start) {
			c.tile(n)
		}
	}
	return errors.Join(failed, s.fetching.Err())
}

// tilesIn yields the tiles of level 0 that may have entries or block records in a file.
func (m *repairer) tilesIn(start Position) iter.Seq[uint64] {
	s := m.store
	v := s.view.Load()
	mayLieIn := func(level int, n uint64) bool {
		if n >= v.size>>((level+1)*tileHeight) {
			return true
		}
		c, err := s.child(v, level, n)
		return err != nil || c.lowest < start+s.log.length && (c.block == 0 || c.block >= start)
	}
	return func(yield func(uint64) bool) {
		for n := v.first() / tileWidth; n*tileWidth < v.size && s.fetching.Err() == nil; n++ {
			if !mayLieIn(1, n/tileWidth) {
				n |= tileWidth - 1
			} else if mayLieIn(0, n) && !yield(n) {
				return
			}
		}
	}
}

// noteMended gives a file its length, since its end may have held no entry, and then removes its mark.
func (m *repairer) noteMended(start Position, losses uint64) error {
	s := m.store
	s.checkpointing.Lock() // Retention deletes files under it.
	defer s.checkpointing.Unlock()
	if p := s.log.progress(); start >= p.start-p.start%s.log.length && start < p.written {
		if err := s.log.lengthen(start, min(s.log.length, p.written-start)); err != nil {
			return err
		}
	}
	l := &m.lacking
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.files[start] != losses {
		return nil
	}
	if err := s.options.FS.Remove(m.mendingName(start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	delete(l.files, start)
	delete(l.givenUp, start)
	return s.options.FS.SyncDir(s.log.dir)
}

// lengthen makes a file at least so long.
func (s *stream) lengthen(start, length Position) error {
	s.writing.Lock() // A flush may be making it longer still.
	defer s.writing.Unlock()
	f, err := s.create(s.name(start))
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil && size < int64(length) {
		err = errors.Join(f.Truncate(int64(length)), f.Sync())
	}
	return errors.Join(err, f.Close())
}
