package store

import (
	"bytes"
	"fmt"
	"math"
	"sync"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/storage/archive"
	"tally/verify"
)

// maxUnwritten is how much Append buffers before it waits for the disk.
const maxUnwritten = 16 << 20

// blockRecord is a block in the log stream. Its entries lie earlier in the stream.
type blockRecord struct {
	previous Position // the last block before it that has entries
	first    uint64
	ending   Ending
	handover *verify.Handover
	runs     []extent
	results  [][]byte
}

func (e Ending) append(w wire.Writer) wire.Writer {
	w = e.Certificate.Append(w)
	w.Bytes(e.Order)
	return w
}

func readEnding(r *wire.Reader) Ending {
	c, err := verify.ParseCertificate(r.Raw(verify.CertificateSize))
	if err != nil {
		r.Fail("%v", err)
	}
	return Ending{c, bytes.Clone(r.Bytes())}
}

func appendEndings(w wire.Writer, endings []Ending) wire.Writer {
	w.U32(uint32(len(endings)))
	for _, e := range endings {
		w = e.append(w)
	}
	return w
}

func readEndings(r *wire.Reader) []Ending {
	endings := make([]Ending, r.Count(64))
	for i := range endings {
		endings[i] = readEnding(r)
	}
	return endings
}

func readHandover(r *wire.Reader) verify.Handover {
	h, err := verify.ParseHandover(r.Bytes())
	if err != nil {
		r.Fail("%v", err)
	}
	return h
}

const extentSize = 12

func (e extent) append(w wire.Writer) wire.Writer {
	w.U64(uint64(e.at))
	w.U32(e.length)
	return w
}

func readExtent(r *wire.Reader) extent { return extent{Position(r.U64()), r.U32()} }

func appendResults(w wire.Writer, results [][]byte) wire.Writer {
	w.U32(uint32(len(results)))
	for _, result := range results {
		w = archive.AppendOutcome(w, result)
	}
	return w
}

func readResults(r *wire.Reader) [][]byte {
	results := make([][]byte, r.Count(4))
	for i := range results {
		results[i] = archive.ReadOutcome(r)
	}
	return results
}

func (b blockRecord) encode() []byte {
	size := 64 + verify.CertificateSize + len(b.ending.Order) + extentSize*len(b.runs)
	for _, result := range b.results {
		size += 4 + len(result)
	}
	w := make(wire.Writer, 0, size)
	w.U64(uint64(b.previous))
	w.U64(b.first)
	w = b.ending.append(w)
	w.Bool(b.handover != nil)
	if b.handover != nil {
		w.Bytes(b.handover.Append(nil))
	}
	w.U32(uint32(len(b.runs)))
	for _, run := range b.runs {
		w = run.append(w)
	}
	return appendResults(w, b.results)
}

// parseBlock decodes a block record. Its results share data's memory.
func parseBlock(data []byte) (blockRecord, error) {
	r := wire.NewReader(data)
	b := blockRecord{previous: Position(r.U64()), first: r.U64(), ending: readEnding(r)}
	if r.Bool() {
		b.handover = new(readHandover(r))
	}
	b.runs = make([]extent, r.Count(extentSize))
	for i := range b.runs {
		b.runs[i] = readExtent(r)
	}
	b.results = readResults(r)
	if b.first+uint64(len(b.results)) != b.ending.Certificate.Size {
		r.Fail("a block has %d results from index %d", len(b.results), b.first)
	}
	return b, r.Done()
}

func (r *reader) block(at Position) (blockRecord, error) {
	kind, _, data, err := r.record(at)
	if err != nil {
		return blockRecord{}, err
	}
	if kind != kindBlock {
		return blockRecord{}, fmt.Errorf("the block at byte %d is %w: another record is there", at, ErrDamaged)
	}
	return parseBlock(data)
}

// runsOf reads and hashes a block's entries. The caller checks the hashes.
func (r *reader) runsOf(b blockRecord) ([]verify.Run, error) {
	runs := make([]verify.Run, len(b.runs))
	for i, e := range b.runs {
		raw, err := r.extent(e)
		if err != nil {
			return nil, err
		}
		if runs[i], err = verify.ParseRun(raw); err != nil {
			return nil, fmt.Errorf("the entries at byte %d are %w: %w", e.at, ErrDamaged, err)
		}
	}
	return runs, b.checkCount(runs)
}

func (b blockRecord) checkCount(runs []verify.Run) error {
	if count := (verify.Block{Runs: runs}).Len(); count != uint64(len(b.results)) {
		return fmt.Errorf("the block at index %d is %w: it has %d entries of %d", b.first, ErrDamaged, count, len(b.results))
	}
	return nil
}

func (r *reader) extent(e extent) ([]byte, error) {
	if e.end() > r.stream.progress().end {
		return nil, fmt.Errorf("%s is %w: it ends before byte %d", r.stream.dir, ErrDamaged, e.end())
	}
	data := make([]byte, e.length)
	return data, r.read(data, e.at)
}

// Ready returns nil once Append would not wait. Call it before work that cannot be undone,
// to get ErrFull in place of waiting for somebody to free space.
func (s *Store) Ready() error {
	if err := s.log.awaitRoom(maxUnwritten, true); err != nil {
		return err
	}
	return s.checkReserve()
}

// Append adds the next block, with one result for each entry (nil for all empty).
// If at is not nil, at[i] is where a journal record already holds the bytes of the
// block's Runs[i], or 0. The block can be read at once, and is durable after the next
// Sync, or about a second on a disk that keeps up. Append waits only while the disk is far behind, or full.
func (s *Store) Append(v verify.Verified, at []Position, results [][]byte) error {
	entries := v.Block().Len()
	if results == nil {
		results = make([][]byte, entries)
	}
	if uint64(len(results)) != entries {
		return fmt.Errorf("a block of %d entries came with %d results", entries, len(results))
	}
	if err := s.log.awaitRoom(maxUnwritten, false); err != nil {
		return err
	}
	return s.AppendApplying(v, at, func() [][]byte { return results })
}

// AppendApplying is Append with the results from apply, which must not call the store.
// It writes and indexes a large block's entries while apply runs. It waits for no disk, so call Ready before each block.
func (s *Store) AppendApplying(v verify.Verified, at []Position, apply func() [][]byte) error {
	b := v.Block()
	if at != nil && len(at) != len(b.Runs) {
		return fmt.Errorf("a block of %d runs came with %d positions", len(b.Runs), len(at))
	}
	return s.appendBlock(blockRecord{first: b.First, ending: Ending{b.Certificate, b.Order}, handover: v.Handover()}, b.Runs, at, apply)
}

// overlapFrom is the number of entries from which a second goroutine saves more than waking it costs.
const overlapFrom = 512

func (s *Store) appendBlock(b blockRecord, runs []verify.Run, at []Position, apply func() [][]byte) error {
	return s.changeWithin(math.MaxUint64, func(next *view) error {
		if b.first != next.size {
			return fmt.Errorf("%w: a block from index %d cannot follow %d stored entries", verify.ErrGap, b.first, next.size)
		}
		if b.ending.Certificate.Cluster == s.cluster && (next.last == nil || next.last.Certificate.Cluster != s.cluster) {
			s.head.adopt(s.cluster)
		}
		x, entries := indexer{store: s, view: next}, verify.Block{Runs: runs}.Len()
		var placing sync.WaitGroup
		if place := func() { b.runs = s.place(&x, runs, at) }; entries >= overlapFrom {
			placing.Go(place)
		} else {
			place()
		}
		b.previous, b.results = next.lastBlock, apply()
		placing.Wait()
		s.head.noteOutcomes(b.results)
		data := b.encode()
		stored, err := parseBlock(data) // So that the index points into data, not into the caller's memory.
		if err != nil {
			return err
		}
		s.journal.heard()
		at := s.log.appendRecord(kindBlock, data).at
		x.addBlock(at, stored)
		if entries == 0 {
			next.lastEmpty = at - headerSize
		}
		return nil
	})
}

// place writes the runs that are not in the stream yet, adds them all to x, and returns the extents of the nonempty ones.
func (s *Store) place(x *indexer, runs []verify.Run, at []Position) []extent {
	extents := make([]extent, 0, len(runs))
	for i, run := range runs {
		var e extent
		switch {
		case run.Len() == 0:
			continue
		case at != nil && at[i] != 0:
			e = extent{at[i], uint32(len(run.Bytes()))}
		default:
			e = s.log.appendRecord(kindEntries, run.Bytes())
		}
		x.addRun(run, e.at)
		extents = append(extents, e)
	}
	return extents
}

// change lets edit append records and change a copy of the view, which readers then get.
func (s *Store) change(edit func(next *view) error) error { return s.changeWithin(maxUnwritten, edit) }

// changeWithin first waits until at most so many bytes are unwritten.
func (s *Store) changeWithin(unwritten Position, edit func(next *view) error) error {
	if err := s.log.awaitRoom(unwritten, false); err != nil {
		return err
	}
	s.appending.Lock()
	defer s.appending.Unlock()
	next := *s.view.Load()
	next.lastEmpty = 0
	if err := edit(&next); err != nil {
		return err
	}
	p := s.log.progress()
	next.quiet.follow(next.lastEmpty, p.end, next.size, Position(s.swept.Load()))
	s.view.Store(&next)
	if p.end-p.written >= maxChunk {
		wait.Nudge(s.urgent)
	}
	wait.Nudge(s.dirty)
	return nil
}
