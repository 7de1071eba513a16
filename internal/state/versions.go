package state

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/base/manysha"
	"tally/verify"
)

// keptVersions lets a voter answer a peer's statement of an eighth of a second ago without hashing the span from its start.
const keptVersions = 16

// version is a span's trees at one size. It never changes.
type version struct {
	verify.Span
	size  uint64
	trees []sparseTree // as in Span.Tables
	arena *arena       // theirs; spanTrees.hashing guards it
	bare  bool         // only the Span is left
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
	v := &version{Span: verify.Span{From: s.from}, size: size, arena: new(arena)}
	from := s.from
	if i > 0 {
		earlier := list[i-1]
		from, v.Tables, v.trees, v.arena = earlier.size, slices.Clone(earlier.Tables), slices.Clone(earlier.trees), earlier.arena
	}
	if i == len(list) && v.arena.wasteful() {
		v.move()
	}
	v.add(s, from)
	list = slices.Insert(slices.Clone(list), i, v)
	s.trees.versions.Store(new(list[max(0, len(list)-keptVersions):]))
	return v
}

// move gives a version an arena that has only its own trees.
func (v *version) move() {
	a := new(arena)
	for i, t := range v.trees {
		v.trees[i].root = t.moveTo(a, t.root, verify.SparseHeight)
		v.trees[i].slabs = a.slabs
	}
	v.arena, a.moved = a, len(a.slabs)
}

var grafters = sync.Pool{New: func() any { return new(grafter) }}

// add gives a new version the rows that were written from an index on.
func (v *version) add(s stretch, from uint64) {
	g, h := grafters.Get().(*grafter), manysha.Get()
	defer grafters.Put(g)
	defer h.Done()
	g.sprigs = slices.Grow(g.sprigs[:0], len(s.tables))[:len(s.tables)]
	for c := range s.copies(from, v.size) {
		g.sprigs[c.table], g.rows = append(g.sprigs[c.table], sprig{c.slot, uint32(len(g.rows))}), append(g.rows, c.row)
	}
	for number, sprigs := range g.sprigs {
		if len(sprigs) == 0 {
			continue
		}
		name := s.tables[number].table.Name()
		i, found := v.place(name)
		if !found {
			v.Tables = slices.Insert(v.Tables, i, verify.Written{Table: name})
			v.trees = slices.Insert(v.trees, i, sparseTree{width: s.tables[number].width, salts: s.facts.rowSalts(name)})
		}
		v.trees[i], v.Tables[i].Root = g.with(h, v.arena, v.trees[i], g.newest(sprigs))
		g.sprigs[number] = sprigs[:0]
	}
	g.rows = slices.Delete(g.rows, 0, len(g.rows))
}
