package state

import (
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"slices"

	"tally/internal/base/cacheline"
	"tally/machine"
	"tally/verify"
)

// sparseTree is the rows of one table in a span. It never changes, so versions share all that lies off their changed paths.
type sparseTree struct {
	slabs slabs
	root  ref
	width int // of a row
	salts cipher.Block
}

// node is laid out for hashing it in place: verify's header, which ends with the branches, and each child's hash.
// Each child's ref follows. So changing a node reads none of its children. Those of height 1 are rows.
type node []byte

const (
	headerSize = 2
	hashSize   = len(verify.Hash{})
	refSize    = 4
)

func nodeSize(branches uint8) int { return arenaAlign + bits.OnesCount8(branches)*(hashSize+refSize) }

func (n node) branches() uint8 { return n[headerSize-1] }

// place counts the children ahead of a branch.
func (n node) place(branch int) int { return bits.OnesCount8(n.branches() & uint8(1<<branch-1)) }

func (n node) hashed() []byte { return n[:headerSize+n.place(verify.Branches)*hashSize] }

// link is where a node keeps one child.
type link struct {
	sum *verify.Hash
	ref *[refSize]byte
}

func (n node) link(place int) link {
	return link{(*verify.Hash)(n[headerSize+place*hashSize:]), (*[refSize]byte)(n[len(n.hashed())+place*refSize:])}
}

func (l link) child() ref { return ref(binary.LittleEndian.Uint32(l.ref[:])) }

func (l link) setChild(r ref) { binary.LittleEndian.PutUint32(l.ref[:], uint32(r)) }

// follow returns a slot's row, if the tree has it. It appends the slot's path to any that it is given.
func (t sparseTree) follow(slot machine.Slot, path *[]byte) []byte {
	if t.root == 0 {
		return nil
	}
	at := t.slabs.at(t.root)
	for height := verify.SparseHeight; height > 0; height-- {
		n, branch := node(at), verify.Branch(uint64(slot), height)
		if path != nil {
			sums := make([]verify.Hash, 0, verify.Branches)
			for place := range n.place(verify.Branches) {
				sums = append(sums, *n.link(place).sum)
			}
			*path = verify.AppendSparseStep(*path, n.branches(), sums, branch)
		}
		if n.branches()>>branch&1 == 0 {
			return nil
		}
		at = t.slabs.at(n.link(n.place(branch)).child())
	}
	return at[:t.width:t.width]
}

// moveTo copies what lies under a place of some height into another arena.
func (t sparseTree) moveTo(a *arena, from ref, height int) ref {
	old, size := t.slabs.at(from), t.width
	if height > 0 {
		size = nodeSize(node(old).branches())
	}
	to, room := a.take(size)
	copy(room, old)
	for place := 0; height > 0 && place < node(room).place(verify.Branches); place++ {
		l := node(room).link(place)
		l.setChild(t.moveTo(a, l.child(), height-1))
	}
	return to
}

// sprig is a row on its way into a tree.
type sprig struct {
	slot machine.Slot
	row  uint32 // its place among the grafter's rows
}

// graft is a child that is to be replaced by one that also has some sprigs.
type graft struct {
	link
	from, to uint32
}

// grafter is the room in which trees get new rows. It works a level at a time, so that
// the misses in the cache overlap on the way down, and the hashes on the way up.
type grafter struct {
	rows   [][]byte
	sprigs [][]sprig // by table
	spare  []sprig
	levels [verify.SparseHeight + 1][]graft
	salt   verify.Salt
}

// with returns the tree that also has some sprigs, which are in the order of their slots, and its root. The tree must lie in the arena.
func (g *grafter) with(h verify.Hasher, a *arena, t sparseTree, sprigs []sprig) (sparseTree, verify.Hash) {
	root := link{new(verify.Hash), new([refSize]byte)}
	root.setChild(t.root)
	g.levels[verify.SparseHeight] = append(g.levels[verify.SparseHeight][:0], graft{root, 0, uint32(len(sprigs))})
	for height := verify.SparseHeight; height > 0; height-- {
		g.descend(a, height, sprigs)
	}
	for i, leaf := range g.levels[0] {
		if i+fetchAhead < len(sprigs) {
			cacheline.FetchAll(g.rows[sprigs[i+fetchAhead].row])
		}
		at, row := a.take(t.width)
		copy(row, g.rows[sprigs[leaf.from].row])
		leaf.setChild(at)
		t.salts.Encrypt(g.salt[:], row)
		verify.AddRowLeaf(h, leaf.sum, g.salt, row)
	}
	for _, level := range g.levels[1:] {
		h.Flush()
		for _, parent := range level {
			h.Add((*[hashSize]byte)(parent.sum), node(a.at(parent.child())).hashed())
		}
	}
	h.Flush()
	for _, level := range &g.levels {
		clear(level) // They would keep the arena in memory.
	}
	t.slabs, t.root = a.slabs, root.child()
	return t, *root.sum
}

// descend replaces the nodes of a height with copies, and lists the children that must be replaced in turn.
func (g *grafter) descend(a *arena, height int, sprigs []sprig) {
	grafts, below := g.levels[height], g.levels[height-1][:0]
	for i, at := range grafts {
		if i+fetchAhead < len(grafts) {
			if old := grafts[i+fetchAhead].child(); old != 0 {
				n := a.at(old)
				cacheline.FetchAll(n[:min(len(n), likelyNodeSize(height))])
			}
		}
		if at.to-at.from == 1 && at.child() == 0 { // Most nodes are on the way to a single new row.
			place, room := a.take(nodeSize(1))
			at.setChild(place)
			verify.AppendSparseHeader(room[:0], 1<<verify.Branch(uint64(sprigs[at.from].slot), height))
			below = append(below, graft{link{(*verify.Hash)(room[headerSize:]), (*[refSize]byte)(room[headerSize+hashSize:])}, at.from, at.to})
			continue
		}
		var written uint8
		var ends [verify.Branches]uint32
		for i := at.from; i < at.to; i++ {
			branch := verify.Branch(uint64(sprigs[i].slot), height)
			written, ends[branch] = written|1<<branch, i+1
		}
		n := widen(a, at.link, written)
		for from := at.from; written != 0; written &= written - 1 {
			branch := bits.TrailingZeros8(written)
			below, from = append(below, graft{n.link(n.place(branch)), from, ends[branch]}), ends[branch]
		}
	}
	g.levels[height-1] = below
}

// likelyNodeSize guesses that nodes near the rows have few children.
func likelyNodeSize(height int) int {
	return nodeSize(uint8(1<<min(verify.Branches, 1<<(height-1)) - 1))
}

// widen replaces a child, or none, with a copy that has at least some branches.
func widen(a *arena, parent link, branches uint8) node {
	old := node{headerSize - 1: 0}
	if parent.child() != 0 {
		old = a.at(parent.child())
	}
	branches |= old.branches()
	at, room := a.take(nodeSize(branches))
	parent.setChild(at)
	n := node(room)
	if branches == old.branches() {
		copy(n, old)
		return n
	}
	verify.AppendSparseHeader(n[:0], branches)
	for place, kept := 0, old.branches(); kept != 0; place, kept = place+1, kept&(kept-1) {
		from, to := old.link(place), n.link(n.place(bits.TrailingZeros8(kept)))
		*to.sum, *to.ref = *from.sum, *from.ref
	}
	return n
}

// newest sorts sprigs by slot, and keeps the last of each. A radix sort keeps their order in time, and takes a fifth as long as the library's.
func (g *grafter) newest(sprigs []sprig) []sprig {
	const digitBits = 8
	var used machine.Slot
	for _, s := range sprigs {
		used |= s.slot
	}
	g.spare = slices.Grow(g.spare[:0], len(sprigs))
	sorted := g.spare[:len(sprigs)]
	for shift := 0; used>>shift != 0; shift += digitBits {
		var starts [1<<digitBits + 1]uint32
		for _, s := range sprigs {
			starts[s.slot>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			starts[digit+1] += starts[digit]
		}
		for _, s := range sprigs {
			start := &starts[s.slot>>shift%(1<<digitBits)]
			sorted[*start] = s
			*start++
		}
		sprigs, sorted = sorted, sprigs
	}
	kept := sprigs[:0]
	for i, s := range sprigs {
		if i+1 == len(sprigs) || sprigs[i+1].slot != s.slot {
			kept = append(kept, s)
		}
	}
	return kept
}
