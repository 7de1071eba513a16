package state

import (
	"cmp"
	"crypto/cipher"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"tally/machine"
	"tally/verify"
)

// keptVersions lets a voter answer a peer's statement of a quarter of a second ago without hashing the span from its start.
const keptVersions = 16

// node is part of a sparse tree. It never changes, so versions share all that lies off their changed paths, and readers need no lock.
type node struct {
	sum      verify.Hash
	branches uint8
	children []*node // one for each bit of branches
	row      []byte  // in a leaf
}

// sprig is a row on its way into a tree.
type sprig struct {
	slot machine.Slot
	row  []byte
}

// salter has the room for a salt, which would otherwise be allocated for each row.
type salter struct {
	cipher.Block
	salt verify.Salt
}

// with returns the tree that also has some rows, which are in the order of their slots. n may be nil.
func (n *node) with(rows []sprig, height int, salts *salter) *node {
	if height == 0 {
		salts.Encrypt(salts.salt[:], rows[0].row)
		return &node{sum: verify.RowLeaf(salts.salt, rows[0].row), row: rows[0].row}
	}
	var children [verify.Branches]*node
	var sums [verify.Branches]verify.Hash
	next, count := &node{}, 0
	for branch := range verify.Branches {
		under := 0
		for under < len(rows) && verify.Branch(uint64(rows[under].slot), height) == branch {
			under++
		}
		child := n.child(branch)
		if under > 0 {
			child, rows = child.with(rows[:under], height-1, salts), rows[under:]
		}
		if child != nil {
			next.branches |= 1 << branch
			children[count], sums[count], count = child, child.sum, count+1
		}
	}
	next.children, next.sum = append(make([]*node, 0, count), children[:count]...), verify.SparseHash(next.branches, sums[:count])
	return next
}

func (n *node) child(branch int) *node {
	if n == nil || n.branches&(1<<branch) == 0 {
		return nil
	}
	return n.children[bits.OnesCount8(n.branches&(1<<branch-1))]
}

// follow returns a slot's row, if the tree has it. It appends the slot's path to any that it is given.
func (n *node) follow(slot machine.Slot, path *[]byte) []byte {
	for height := verify.SparseHeight; height > 0 && n != nil; height-- {
		own := n.child(verify.Branch(uint64(slot), height))
		if path != nil {
			*path = append(*path, n.branches)
			for _, child := range n.children {
				if child != own {
					*path = append(*path, child.sum[:]...)
				}
			}
		}
		n = own
	}
	if n == nil {
		return nil
	}
	return n.row
}

// version is a span's trees at one size. It never changes.
type version struct {
	verify.Span
	size  uint64
	trees []sparseTree // as in Span.Tables
	bare  bool         // only the Span is left
}

type sparseTree struct {
	root  *node
	salts cipher.Block
}

func (v *version) place(table string) (int, bool) {
	return slices.BinarySearchFunc(v.Tables, table, func(w verify.Written, name string) int { return cmp.Compare(w.Table, name) })
}

func (v *version) tree(table string) sparseTree {
	if i, found := v.place(table); found {
		return v.trees[i]
	}
	return sparseTree{}
}

// spanTrees are a span's newest versions.
type spanTrees struct {
	hashing  sync.Mutex
	versions atomic.Pointer[[]*version] // by size; Forget must not wait for a hash
}

func (t *spanTrees) list() []*version {
	if list := t.versions.Load(); list != nil {
		return *list
	}
	return nil
}

// forget keeps only the roots at the span's end, if they are known.
func (t *spanTrees) forget(end uint64) {
	var kept []*version
	if list := t.list(); len(list) > 0 && list[len(list)-1].size == end {
		kept = append(kept, &version{Span: list[len(list)-1].Span, size: end, bare: true})
	}
	t.versions.Store(&kept)
}

// version hashes what was written since the nearest earlier one. It is nil if those copies have been dropped.
func (s stretch) version(size uint64) *version {
	s.trees.hashing.Lock()
	defer s.trees.hashing.Unlock()
	list := s.trees.list()
	i, found := slices.BinarySearchFunc(list, size, func(v *version, size uint64) int { return cmp.Compare(v.size, size) })
	switch {
	case found:
		return list[i]
	case s.spent:
		return nil
	}
	v := &version{Span: verify.Span{From: s.from}, size: size}
	from := s.from
	if i > 0 {
		from, v.Tables, v.trees = list[i-1].size, slices.Clone(list[i-1].Tables), slices.Clone(list[i-1].trees)
	}
	for number, rows := range s.newest(from, size) {
		if len(rows) > 0 {
			v.add(s.tables[number].table.Name(), rows, s.facts)
		}
	}
	list = slices.Insert(slices.Clone(list), i, v)
	s.trees.versions.Store(new(list[max(0, len(list)-keptVersions):]))
	return v
}

// newest gives, for each table, the last copy of each row that some entries wrote, in the order of the slots.
func (s stretch) newest(from, to uint64) [][]sprig {
	// Plain numbers sort several times faster than structs. Each is a slot, and then the copy's place in time.
	var all [][]byte
	keys := make([][]uint64, len(s.tables))
	for c := range s.copies(from, to) {
		keys[c.table], all = append(keys[c.table], uint64(c.slot)<<32|uint64(len(all))), append(all, c.row)
	}
	tables := make([][]sprig, len(keys))
	for number, sorted := range keys {
		slices.Sort(sorted)
		for i, key := range sorted {
			if i+1 == len(sorted) || sorted[i+1]>>32 != key>>32 {
				tables[number] = append(tables[number], sprig{machine.Slot(key >> 32), all[uint32(key)]})
			}
		}
	}
	return tables
}

func (v *version) add(table string, rows []sprig, facts *Facts) {
	i, found := v.place(table)
	if !found {
		v.Tables = slices.Insert(v.Tables, i, verify.Written{Table: table})
		v.trees = slices.Insert(v.trees, i, sparseTree{salts: facts.rowSalts(table)})
	}
	t := &v.trees[i]
	t.root = t.root.with(rows, verify.SparseHeight, &salter{Block: t.salts})
	v.Tables[i].Root = t.root.sum
}
