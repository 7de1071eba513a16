package store

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

// A mended file gets its entries back, but not the block records from which the index is rebuilt. Nor does one get back an attachment that was given up.
// So a second copy of their part of the index lies beside it, which carries a replay over the file.
const (
	bridgeSuffix  = ".bridge"
	bridgeVersion = 1
)

// bridge stands in for the records of the log stream from a block's end up to a position.
type bridge struct {
	before Position // that block's record, or 0 if the log starts later
	resume Position // where the next record starts; the journal before it was released
	first  uint64
	slots  []slot
	leaves []verify.Hash
	end    Anchor

	// These are of the checkpoint that it was made from.
	unheard   notice
	last      *Ending
	handovers []verify.Handover
	closings  []Ending
}

func (b *bridge) encode() []byte {
	w := wire.Writer{bridgeVersion}
	w.U64(uint64(b.before))
	w.U64(uint64(b.resume))
	w.U64(b.first)
	w.U8(uint8(b.unheard))
	w = appendEndings(appendHandovers(b.last.append(appendAnchor(w, b.end)), b.handovers), b.closings)
	w.U32(uint32(len(b.slots)))
	for i := range b.slots {
		w.Raw(b.leaves[i][:])
		w = b.slots[i].append(w)
	}
	return seal(w)
}

func parseBridge(file []byte) (*bridge, bool) {
	data, ok := unseal(file)
	r := wire.NewReader(data)
	r.Version("a bridge", bridgeVersion)
	b := &bridge{before: Position(r.U64()), resume: Position(r.U64()), first: r.U64(), unheard: notice(r.U8()), end: readAnchor(r)}
	b.last, b.handovers, b.closings = new(readEnding(r)), readHandovers(r), readEndings(r)
	b.slots = make([]slot, r.Count(len(verify.Hash{})))
	b.leaves = make([]verify.Hash, len(b.slots))
	for i := range b.slots {
		r.Fill(b.leaves[i][:])
		b.slots[i].read(r)
	}
	return b, ok && r.Done() == nil && b.first+uint64(len(b.slots)) == b.end.Size()
}

func (s *segments) bridgeName(start Position) string {
	return strings.TrimSuffix(s.name(start), segmentSuffix) + bridgeSuffix
}

// writeBridge does without one if the index cannot give it, or the disk has no room. The entries are safe all the same.
func (m *repairer) writeBridge(start Position) error {
	s := m.store
	c := s.lastSaved()
	if c.view == nil || c.view.last == nil || c.journal <= start {
		return nil
	}
	b, err := m.bridgeOver(c, start)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) {
		return nil
	} else if err != nil {
		return err
	}
	s.checkpointing.Lock() // Retention deletes files under it.
	defer s.checkpointing.Unlock()
	if start < s.log.progress().start {
		return nil
	}
	if err := disk.WriteFile(s.options.FS, s.log.bridgeName(start), b.encode()); !disk.IsFull(err) {
		return err
	}
	return nil
}

// bridgeOver reaches from the last block that lies wholly before a file to the first that lies after it.
func (m *repairer) bridgeOver(c checkpoint, start Position) (*bridge, error) {
	s := m.store
	v := c.view
	b, blocks := &bridge{resume: c.journal, unheard: c.unheard, last: v.last, handovers: v.handovers, closings: v.closings}, blockFinder{store: s, view: v}
	if next := blocks.sizeBefore(start + s.log.length + headerSize); next < v.size {
		b.resume = min(b.resume, blocks.recordOf(next)-headerSize)
	}
	if b.first = blocks.sizeBefore(start); b.first > v.first() { // That record may reach into the file.
		b.first = blocks.sizeBefore(blocks.recordOf(b.first - 1))
	}
	if b.first > v.first() {
		b.before = blocks.recordOf(b.first - 1)
	}
	size := blocks.sizeBefore(b.resume)
	if blocks.err != nil {
		return nil, blocks.err
	}
	err := s.eachTile(v, b.first, size, func(t *tile, first uint64, slots []slot) error {
		b.slots = append(b.slots, slots...)
		for i := range slots {
			b.leaves = append(b.leaves, t.leaf(first%tileWidth+uint64(i)))
		}
		return nil
	})
	if err == nil {
		b.end, err = s.anchor(v, size)
	}
	return b, err
}

// blockFinder finds block records by the index. Its answers count only if it has no error afterwards.
type blockFinder struct {
	store *Store
	view  *view
	err   error
}

// recordOf returns the position of the record of the block that holds an index.
func (f *blockFinder) recordOf(index uint64) (at Position) {
	err := f.store.eachTile(f.view, index, f.view.size, func(_ *tile, _ uint64, slots []slot) error {
		if i := slices.IndexFunc(slots, func(entry slot) bool { return entry.ends != 0 }); i >= 0 {
			at = slots[i].ends
			return errEnough
		}
		return nil
	})
	if f.err == nil && !errors.Is(err, errEnough) {
		f.err = err
	}
	return at
}

// sizeBefore returns the size of the log that the records before a position give.
func (f *blockFinder) sizeBefore(at Position) uint64 {
	first := f.view.first()
	return first + uint64(sort.Search(int(f.view.size-first), func(i int) bool { return f.recordOf(first+uint64(i)) >= at }))
}

// bridgeAt returns a bridge over the record whose header is at a position, or nil.
func (s *Store) bridgeAt(at Position) (*bridge, error) {
	files, err := s.options.FS.List(s.log.dir)
	if disk.IsLost(err) {
		return nil, nil
	}
	for _, f := range files {
		start, isBridge := startOf(f.Name, bridgeSuffix)
		if !isBridge || start+s.log.length <= at {
			continue
		}
		file, err := disk.ReadFile(s.options.FS, s.log.bridgeName(start))
		if err != nil && !disk.IsLost(err) {
			return nil, err
		}
		if b, ok := parseBridge(file); ok && b.before < at+headerSize && at < b.resume {
			return b, nil
		}
	}
	return nil, err
}

// cross adds to v the entries of a bridge that it lacks. They must lie where the bridge says, and give its trees.
func (r *recovery) cross(in *reader, v *view, b *bridge) error {
	from, size := v.size, b.end.Size()
	if from < b.first || from > size {
		return fmt.Errorf("the log before index %d is %w", b.first, ErrDamaged)
	}
	x := indexer{store: r.store, view: v}
	for i := from - b.first; i < uint64(len(b.slots)); i++ {
		raw, err := in.extent(b.slots[i].bytes)
		if err != nil {
			return err
		}
		if e, err := verify.ParseEntry(raw); (err != nil || e.Leaf() != b.leaves[i]) && r.store.thinOf(b.slots[i].bytes.at, b.leaves[i]) == nil {
			return fmt.Errorf("entry %d is %w", b.first+i, ErrDamaged)
		}
		x.add(b.slots[i], b.leaves[i])
		v.lastBlock = max(v.lastBlock, b.slots[i].ends)
	}
	x.finish(0)
	end, err := r.store.anchor(v, size)
	if err != nil {
		return err
	} else if end.Entries.Root() != b.end.Entries.Root() || end.Results.Root() != b.end.Results.Root() {
		return fmt.Errorf("the entries before index %d or their results are %w", size, ErrDamaged)
	}
	for _, closing := range b.closings {
		if c := closing.Certificate; from < c.Size && c.Size <= size {
			v.closings = append(slices.Clip(v.closings), closing)
		}
	}
	for _, h := range b.handovers {
		if h.Certificate.Size <= size {
			v.addHandover(h)
		}
	}
	if b.last.Certificate.Size == size { // Otherwise a block follows.
		v.last = b.last
	}
	r.frontier, r.droppedIDs = end.Entries, v.first() > 0 // A record of ids may have lain here.
	v.lacksIDs = r.droppedIDs
	return r.flushRebuilt()
}
