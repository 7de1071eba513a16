package state

import (
	"cmp"
	"crypto/cipher"
	"slices"
	"sync"
	"sync/atomic"

	"tally/machine"
	"tally/verify"
)

// keptVersions lets a voter answer a peer's statement of an eighth of a second ago without hashing the span from its start.
const keptVersions = 8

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
	all, keys := make([][]byte, 0, min(2*(to-from), 1<<16)), make([][]uint64, len(s.tables))
	for c := range s.copies(from, to) {
		keys[c.table], all = append(keys[c.table], uint64(c.slot)<<32|uint64(len(all))), append(all, c.row)
	}
	tables := make([][]sprig, len(keys))
	for number, sorted := range keys {
		slices.Sort(sorted)
		tables[number] = make([]sprig, 0, len(sorted))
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
