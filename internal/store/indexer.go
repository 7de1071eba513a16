package store

import (
	"slices"
	"sync"

	"tally/verify"
)

// addBlock indexes a block whose record is at a position.
func (s *Store) addBlock(v *view, at Position, b blockRecord, runs []verify.Run) {
	x := s.newIndexer(v, len(b.results))
	eachSlot(at, b, runs, x.add)
	x.finish(at)
	if v.last = &b.ending; len(runs) > 0 {
		v.lastBlock = at
	}
	if h := b.handover; h != nil {
		v.closings = append(slices.Clip(v.closings), b.ending)
		if n := len(v.handovers); n == 0 || v.handovers[n-1].Membership.Epoch < h.Membership.Epoch {
			v.handovers = append(slices.Clip(v.handovers), *h)
		}
	}
}

// eachSlot describes the entries of a block whose record is at a position, but for their checksums.
func eachSlot(at Position, b blockRecord, runs []verify.Run, yield func(entry slot, leaf verify.Hash, raw []byte)) {
	n := 0
	for i, run := range runs {
		for j := range run.Len() {
			raw := run.Raw(j)
			entry := slot{
				id: run.ID(j), client: run.Kind(j).FromClient(), result: b.results[n],
				bytes: extent{b.runs[i].at + Position(run.Offset(j)), uint32(len(raw))},
			}
			if n == len(b.results)-1 {
				entry.ends, entry.epoch = at, b.ending.Certificate.Epoch
			}
			yield(entry, run.Leaf(j), raw)
			n++
		}
	}
}

// A node that catches up is limited by the goroutine that appends, so the hashing of a large block is shared out.
const (
	hashers        = 4
	sharesToSpread = 4
)

// indexer adds consecutive entries to a view.
type indexer struct {
	store  *Store
	view   *view
	shares []share
	raws   [][]byte
}

// share is the places of one tile that an indexer has filled.
type share struct {
	tile     *tile
	from, to int
	raws     [][]byte // the entries' bytes; nil for one whose slot has its checksum
}

func (s *Store) newIndexer(v *view, entries int) *indexer {
	return &indexer{store: s, view: v, raws: make([][]byte, 0, entries)}
}

// add takes one of the entries that newIndexer was told of.
func (x *indexer) add(entry slot, leaf verify.Hash, raw []byte) {
	if n := len(x.shares); n == 0 {
		filled := x.view.filled(0)
		x.shares = append(x.shares, share{x.view.edgeTile(0), filled, filled, nil})
	} else if x.shares[n-1].to == tileWidth {
		x.shares = append(x.shares, share{tile: emptyTile(0)})
		x.shares[n].tile.hashAll(0)
	}
	last := &x.shares[len(x.shares)-1]
	last.tile.slots[last.to], last.tile.nodes[EntryTree][tileWidth+last.to] = entry, leaf
	last.to++
	x.raws = append(x.raws, raw)
	last.raws = x.raws[len(x.raws)-(last.to-last.from):]
}

// finish makes the entries, which are of the block at a position, part of the view.
func (x *indexer) finish(block Position) {
	workers := 1
	if len(x.shares) >= sharesToSpread {
		workers = hashers
	}
	work := func(worker int) {
		for i := worker; i < len(x.shares); i += workers {
			x.shares[i].hash()
		}
	}
	var others sync.WaitGroup
	for worker := 1; worker < workers; worker++ {
		others.Go(func() { work(worker) })
	}
	work(0)
	others.Wait()
	for _, sh := range x.shares {
		x.view.edge[0] = sh.tile
		x.view.size += uint64(sh.to-sh.from) - 1
		x.store.closeTiles(x.view, block)
		x.view.size++
	}
}

func (sh share) hash() {
	for i := sh.from; i < sh.to; i++ {
		entry := &sh.tile.slots[i]
		if raw := sh.raws[i-sh.from]; raw != nil {
			entry.sum = checksum(raw)
		}
		sh.tile.complete(EntryTree, i)
		sh.tile.setLeaf(ResultTree, i, verify.LeafHash(entry.result))
	}
}

// closeTiles writes out each tile that the entry at index v.size has filled.
func (s *Store) closeTiles(v *view, block Position) {
	for level := 0; v.filled(level) == tileWidth-1; level++ {
		full, parent, i := v.edge[level], v.edgeTile(level+1), v.filled(level+1)
		parent.children[i] = s.writeTile(full, block)
		for tree := range trees {
			parent.setLeaf(tree, i, full.nodes[tree][1])
		}
		s.cache.place(level, v.size>>((level+1)*tileHeight), true).Store(full)
		v.edge[level] = nil
	}
}

// writeTile appends a full tile to the index stream. One of level 0 can be rebuilt from
// the log stream. The others are rare, and are written twice instead.
func (s *Store) writeTile(t *tile, block Position) child {
	s.cache.scratch = t.append(s.cache.scratch[:0], tileWidth)
	data := s.cache.scratch
	if t.at = s.tiles.append(data); t.level > 0 {
		s.tiles.append(data)
	}
	c := t.summary()
	c.bytes, c.sum, c.block = extent{t.at, uint32(len(data))}, checksum(data), block
	return c
}
