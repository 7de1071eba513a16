package store

import (
	"slices"
	"sync"

	"tally/verify"
)

// addBlock finishes the indexing of a block whose record is at a position. x has its entries.
func (x *indexer) addBlock(at Position, b blockRecord) {
	x.finish(at, func(n int, entry *slot) { b.completeSlot(at, n, entry) })
	v := x.view
	v.last = &b.ending
	if len(b.results) > 0 {
		v.lastBlock = at
	}
	if h := b.handover; h != nil {
		v.closings = append(slices.Clip(v.closings), b.ending)
		if n := len(v.handovers); n == 0 || v.handovers[n-1].Membership.Epoch < h.Membership.Epoch {
			v.handovers = append(slices.Clip(v.handovers), *h)
		}
	}
}

// newSlot describes entry i of a run that lies at a position, as far as it can without the block's record.
func newSlot(run verify.Run, at Position, i int) slot {
	raw := run.Raw(i)
	return slot{id: run.ID(i), client: run.Kind(i).FromClient(), bytes: extent{at + Position(run.Offset(i)), uint32(len(raw))}, sum: checksum(raw)}
}

// completeSlot adds the rest, for entry n of a block whose record is at a position.
func (b *blockRecord) completeSlot(at Position, n int, entry *slot) {
	entry.result = b.results[n]
	if n == len(b.results)-1 {
		entry.ends, entry.epoch = at, b.ending.Certificate.Epoch
	}
}

// A node that catches up is limited by the goroutine that appends, so the hashing of a large block's results is shared out.
const (
	hashers        = 4
	sharesToSpread = 3
)

// indexer adds consecutive entries to a view. Readers see none of its work before finish.
type indexer struct {
	store  *Store
	view   *view
	shares []share
	added  int

	outcomeLeaves []verify.Hash // of the added entries, if they are hashed already
}

// share is the places of one tile that an indexer has filled.
type share struct {
	tile     *tile
	from, to int
	full     *encodedTile // if the share fills its tile
	before   int          // the entries in earlier shares
}

// next returns the place of the next entry.
func (x *indexer) next() (*tile, int) {
	if n := len(x.shares); n == 0 {
		filled := x.view.filled(0)
		x.shares = append(x.shares, share{tile: x.view.edgeTile(0), from: filled, to: filled})
	} else if x.shares[n-1].to == tileWidth {
		x.shares = append(x.shares, share{tile: emptyTile(0), before: x.added})
		x.shares[n].tile.hashAll(0)
	}
	last := &x.shares[len(x.shares)-1]
	last.to++
	x.added++
	return last.tile, last.to - 1
}

func (x *indexer) add(entry slot, leaf verify.Hash) {
	t, i := x.next()
	t.slots[i] = entry
	t.setLeaf(EntryTree, i, leaf)
}

// addRun is add for a run that lies at a position. It hashes only the nodes that reach back before the run.
func (x *indexer) addRun(run verify.Run, at Position) {
	run = run.At(x.view.size + uint64(x.added))
	for j := range run.Len() {
		t, i := x.next()
		t.slots[i] = newSlot(run, at, j)
		n := tileWidth + i
		t.nodes[EntryTree][n] = run.Leaf(j)
		for height := 1; n > 1 && n&1 == 1 && 1<<height <= j+1; height++ {
			n >>= 1
			t.nodes[EntryTree][n] = run.Subtree(height, j+1)
		}
		t.complete(EntryTree, n)
	}
}

// finish makes the entries, which are of the block at a position, part of the view. complete gives each its result.
func (x *indexer) finish(block Position, complete func(n int, entry *slot)) {
	workers := 1
	if len(x.shares) >= sharesToSpread {
		workers = min(hashers, len(x.shares))
	}
	work := func(worker int) {
		for i := worker; i < len(x.shares); i += workers {
			x.shares[i].finish(complete, x.outcomeLeaves)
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
		x.store.closeTiles(x.view, block, sh.full)
		x.view.size++
	}
}

func (sh *share) finish(complete func(n int, entry *slot), leaves []verify.Hash) {
	for i := sh.from; i < sh.to; i++ {
		entry := &sh.tile.slots[i]
		n := sh.before + i - sh.from
		complete(n, entry)
		if leaves != nil {
			sh.tile.setLeaf(ResultTree, i, leaves[n])
		} else {
			sh.tile.setLeaf(ResultTree, i, verify.OutcomeLeaf(entry.result))
		}
	}
	if sh.to == tileWidth {
		sh.full = encodeTile(sh.tile)
	}
}

// encodedTile is a full tile as it is stored, and what its parent keeps of it, but for its place.
type encodedTile struct {
	data []byte
	child
}

var encodedTiles = sync.Pool{New: func() any { return new(encodedTile) }}

func encodeTile(t *tile) *encodedTile {
	e := encodedTiles.Get().(*encodedTile)
	e.data, e.child = t.append(e.data[:0], tileWidth), t.summary()
	e.sum = checksum(e.data)
	return e
}

// closeTiles writes out each tile that the entry at index v.size has filled. That of level 0 comes encoded.
func (s *Store) closeTiles(v *view, block Position, encoded *encodedTile) {
	for level := 0; v.filled(level) == tileWidth-1; level++ {
		full, parent, i := v.edge[level], v.edgeTile(level+1), v.filled(level+1)
		if level > 0 {
			encoded = encodeTile(full)
		}
		parent.children[i] = s.writeTile(full, encoded, block)
		for tree := range trees {
			parent.setLeaf(tree, i, full.nodes[tree][1])
		}
		s.cache.place(level, v.size>>((level+1)*tileHeight), true).Store(full)
		v.edge[level] = nil
	}
}

// writeTile appends a full tile to the index stream. One of level 0 can be rebuilt from
// the log stream. The others are rare, and are written twice instead.
func (s *Store) writeTile(t *tile, e *encodedTile, block Position) child {
	defer encodedTiles.Put(e)
	t.at = s.tiles.append(e.data)
	if t.level > 0 {
		s.tiles.append(e.data)
	}
	e.bytes, e.block = extent{t.at, uint32(len(e.data))}, block
	return e.child
}
