package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	fetchTimeout  = 5 * time.Second
	fetchAttempts = 3
)

// repairer finds damage in a store's files, and mends it in place. It writes only bytes that match the index's hashes
// or checksums, so a repair changes no entry, and one that fails leaves the damage as it was.
type repairer struct {
	store    *Store
	lacking  lacking
	mending  singleflight.Group // by tile, so that its readers share one attempt
	patching sync.Mutex
	findings findings

	repaired, scrubbed atomic.Uint64
}

func newRepairer(s *Store) *repairer {
	return &repairer{
		store:    s,
		findings: findings{tiles: map[uint64]bool{}, found: make(chan struct{}, 1)},
		lacking:  lacking{files: map[Position]uint64{}, givenUp: map[Position]uint64{}, found: make(chan struct{}, 1)},
	}
}

func (s *Store) reportLoss(loss error, keptIn string) {
	action := "The node copies the rest from its peers by itself. Check the disk; this alarm stands until the node restarts."
	if keptIn != "" {
		action += " What was cut off is in " + keptIn + "; delete that once the node has caught up."
	}
	s.options.Alarms.Raise("disk_lost_data", fmt.Sprintf("Synced data was lost, so the log was cut back to %d entries: %v.", s.Size(), loss), action)
}

// copies lists where to ask for entries, in order. Peers may have dropped what the archive holds.
func (m *repairer) copies(withArchive bool) (sources []Fetch) {
	s := m.store
	if s.options.ReadOnly {
		return nil
	}
	if s.options.Fetch != nil {
		sources = slices.Repeat([]Fetch{s.options.Fetch}, fetchAttempts)
	}
	if s.HasArchive() && withArchive {
		sources = slices.Insert(sources, min(1, len(sources)), s.fetchArchived)
	}
	return sources
}

// mendTile recovers the bytes of a damaged tile, and writes them back if it may.
func (m *repairer) mendTile(v *view, level int, n uint64, c *child) (data []byte, err error) {
	s := m.store
	if level > 0 {
		data, err = s.tileBytes(extent{c.bytes.end(), c.bytes.length}, c.sum)
	} else if data, err = m.rebuildTile(v, n, c, (*reader).runsOf); errors.Is(s.overtaken(v, err), ErrDamaged) {
		// Asking the archive takes an anchor, which may need the tile that the base lies in.
		for _, fetch := range m.copies(n*tileWidth >= v.first()) {
			fetchRuns := func(_ *reader, b blockRecord) ([]verify.Run, error) { return m.fetchRuns(fetch, b) }
			if data, err = m.rebuildTile(v, n, c, fetchRuns); err == nil {
				break
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the index of the entries from %d on, and what it can be rebuilt from, are %w: %w", n<<((level+1)*tileHeight), ErrDamaged, err)
	}
	_ = m.patch(s.tiles, piece{c.bytes.at, data}) // The reader has its answer, and the scrub tries again.
	return data, nil
}

// rebuildTile encodes tile n of level 0 again, from the block records that it came from.
func (m *repairer) rebuildTile(v *view, n uint64, c *child, runsOf func(*reader, blockRecord) ([]verify.Run, error)) ([]byte, error) {
	r := m.store.log.reader()
	defer r.close()
	t := emptyTile(0)
	for at := c.block; at != 0; {
		b, err := r.block(at)
		if err != nil {
			return nil, err
		}
		runs, err := runsOf(r, b)
		if err != nil {
			return nil, err
		}
		index := b.first
		for i, run := range runs {
			for j := range run.Len() {
				if place := index % tileWidth; index/tileWidth == n {
					t.slots[place], t.nodes[EntryTree][tileWidth+place] = newSlot(&run, b.runs[i].at, j), run.Leaf(j)
					b.completeSlot(at, int(index-b.first), &t.slots[place])
				}
				index++
			}
		}
		at = b.previous
		if b.first <= n*tileWidth {
			break
		}
	}
	parent, err := m.store.tile(v, 1, n/tileWidth)
	if err != nil {
		return nil, err
	}
	if data := t.append(nil, tileWidth); checksum(data) == c.sum && t.node(EntryTree, tileHeight, 0) == parent.leaf(n%tileWidth) {
		return data, nil
	}
	return nil, fmt.Errorf("an entry is %w", ErrDamaged)
}

// fetchRuns is runsOf with a peer's entries.
func (m *repairer) fetchRuns(fetch Fetch, b blockRecord) ([]verify.Run, error) {
	ctx, cancel := context.WithTimeout(m.store.fetching, fetchTimeout)
	defer cancel()
	var entries []verify.Entry
	for len(entries) < len(b.results) {
		more, err := fetch(ctx, b.first+uint64(len(entries)), b.ending.Certificate.Size)
		if err != nil || len(more) == 0 {
			return nil, errors.Join(errors.New("no peer gave a copy"), err)
		}
		entries = append(entries, more...)
	}
	entries = entries[:len(b.results)]
	runs := make([]verify.Run, len(b.runs))
	for i, e := range b.runs {
		var raw []byte
		for ; len(raw) < int(e.length) && len(entries) > 0; entries = entries[1:] {
			if m.store.options.Thin {
				raw = entries[0].Thin().Append(raw)
			} else {
				raw = entries[0].Append(raw)
			}
		}
		var err error
		if runs[i], err = verify.ParseRun(raw); err != nil {
			return nil, err
		}
	}
	return runs, b.checkCount(runs)
}

// patch writes verified bytes over damaged ones. If that fails they stay damaged, which is no reason to stop the node.
func (m *repairer) patch(in *stream, pieces ...piece) error {
	if err := m.store.Err(); err != nil || len(pieces) == 0 {
		return err
	}
	m.patching.Lock()
	defer m.patching.Unlock()
	pieces = piecesFrom(in.progress().dropped, pieces)
	for _, p := range pieces {
		defer in.reachBack(p.at)
		in.patchChunks(p.at, p.data)
	}
	if in == m.store.log { // A reader may meet a lost file before the guard does.
		known := m.lacking.list()
		if err := m.noteLacking(slices.DeleteFunc(in.pastTheirFiles(pieces), func(start Position) bool { return known[start] > 0 })...); err != nil {
			return err
		}
	}
	err := in.overwrite(pieces)
	if disk.IsUnreadable(err) {
		err = in.keepBeside(pieces)
	}
	if err != nil {
		return fmt.Errorf("writing a good copy back: %w", err)
	}
	m.repaired.Add(uint64(len(pieces)))
	return nil
}

// mendEntries rewrites the damaged entries of tile n of level 0, from copies that have the same leaf hash.
func (m *repairer) mendEntries(n uint64) error {
	_, err, _ := m.mending.Do(strconv.FormatUint(n, 10), func() (any, error) {
		return current(m.store, func(v *view) (any, error) { return nil, m.tryMending(v, n) })
	})
	return err
}

func (m *repairer) tryMending(v *view, n uint64) error {
	from, to := max(n*tileWidth, v.first()), min((n+1)*tileWidth, v.size)
	return m.store.eachTile(v, from, to, func(t *tile, first uint64, slots []slot) (err error) {
		for copies := m.copies(true); ; copies = copies[1:] {
			damaged := m.damagedAmong(row{t, first, slots})
			if len(damaged) == 0 {
				return nil
			} else if len(copies) == 0 {
				return errors.Join(fmt.Errorf("no good copy of entry %d could be had", damaged[0]), err)
			}
			err = m.fetchInto(copies[0], t, damaged)
		}
	})
}

// damagedAmong lists the entries of a row that the store should still hold, and cannot read.
func (m *repairer) damagedAmong(w row) (damaged []uint64) {
	r := m.store.log.reader()
	defer r.close()
	if all, size := leading(w.slots, tileWidth); len(all) == len(w.slots) {
		if _, err := r.entries(make([]byte, size), w, byLeaf); err == nil {
			return nil
		}
	}
	for i := range w.slots {
		if _, err := m.store.readRow(r, nil, w.slice(i, i+1), byLeaf); err != nil {
			damaged = append(damaged, w.first+uint64(i))
		}
	}
	first := m.store.First() // It moves before any file is deleted, so it is read last.
	return slices.DeleteFunc(damaged, func(index uint64) bool { return index < first })
}

// fetchInto replaces the damaged entries of a tile, until a peer gives a useless answer.
func (m *repairer) fetchInto(fetch Fetch, t *tile, damaged []uint64) error {
	ctx, cancel := context.WithTimeout(m.store.fetching, fetchTimeout)
	defer cancel()
	var copies []verify.Entry
	var from uint64
	var bridged Position
	var good []piece // Adjacent entries are one piece, and one sync covers them all.
	flush := func() error { return m.patch(m.store.log, good...) }
	for _, index := range damaged {
		if index-from >= uint64(len(copies)) {
			var err error
			copies, err = fetch(ctx, index, damaged[len(damaged)-1]+1)
			if err != nil || len(copies) == 0 {
				return errors.Join(err, flush())
			}
			from = index
		}
		entry := &t.slots[index%tileWidth]
		raw, ok := entry.match(m.withOwnAttachment(copies[index-from], entry.bytes), t.leaf(index%tileWidth))
		if e := copies[index-from]; !ok && m.store.options.Genesis.Lost().Has(index) && e.Check() == nil && e.Leaf() == t.leaf(index%tileWidth) {
			var err error
			if file := m.store.log.segmentEnd(entry.bytes.at); file != bridged {
				bridged, err = file, m.bridgeThin(entry.bytes.at)
			}
			if err = errors.Join(err, m.keepThin(entry.bytes.at, e)); err != nil {
				return errors.Join(err, flush())
			}
			continue
		} else if !ok {
			return errors.Join(fmt.Errorf("a peer's copy of entry %d is not the same", index), flush())
		}
		if n := len(good) - 1; n >= 0 && good[n].at+Position(len(good[n].data)) == entry.bytes.at {
			good[n].data = append(good[n].data, raw...)
		} else {
			good = append(good, piece{entry.bytes.at, raw})
		}
	}
	return flush()
}

// withOwnAttachment completes a thin copy with the end of the damaged entry, if that part is sound.
// No peer has an attachment that a successor has given up.
func (m *repairer) withOwnAttachment(e verify.Entry, damaged extent) verify.Entry {
	if e.Withheld == nil || e.Withheld.Size > damaged.length {
		return e
	}
	r := m.store.log.reader()
	defer r.close()
	whole := e
	whole.Withheld, whole.Attachment = nil, make([]byte, e.Withheld.Size)
	if r.read(whole.Attachment, damaged.end()-Position(e.Withheld.Size)) != nil || whole.Digest() != *e.Withheld {
		return e
	}
	return whole
}

// match returns the bytes that the slot stands for, if e is its entry and has them.
func (s *slot) match(e verify.Entry, leaf verify.Hash) ([]byte, bool) {
	if e.Check() != nil || e.Leaf() != leaf {
		return nil, false
	}
	full, thin := e.Append(nil), e.Thin().Append(nil)
	if len(thin) == int(s.bytes.length) && (len(full) != len(thin) || checksum(thin) == s.sum) {
		return thin, true
	}
	return full, len(full) == int(s.bytes.length)
}
