package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tally/machine"
	"tally/verify"
)

// ErrNoRow means that a table had no such slot at the checkpoint.
var ErrNoRow = errors.New("no such row")

// ErrChanged means that a row is no longer the one that was hashed.
var ErrChanged = errors.New("this node's state has changed in its memory")

// Checkpoint is the state after the entries before an index, frozen while the Applier goes on.
// Once a Hasher has hashed it, it is safe for concurrent use.
type Checkpoint struct {
	Size     uint64
	Time     int64
	Facts    *Facts
	Snapshot machine.Snapshot

	tables  []tableVersion // in the order of their names
	holders atomic.Int64
}

// Freeze takes the checkpoint at an index, which only entries that change nothing may have followed.
// The caller gives every checkpoint to one Hasher before it takes the next, and releases it. An error is a *Failure.
func (a *Applier) Freeze(index uint64) (_ *Checkpoint, err error) {
	defer Rescue(index, &err)
	c := &Checkpoint{Size: index, Time: a.time, Facts: a.facts, Snapshot: a.machine.Snapshot()}
	if _, own := c.Snapshot.(*machine.TableSnapshot); !own {
		c.Snapshot = guarded{c.Snapshot, index, c.Snapshot.Size(), a.Watch}
	}
	c.holders.Store(1)
	return c, nil
}

// guarded is a machine's snapshot whose methods are watched, and do not panic on whatever goroutine reads it. Digests is left to its one caller.
type guarded struct {
	machine.Snapshot
	index uint64
	size  int64
	watch func(method string, bytes int64) (returned func())
}

func (g guarded) Size() int64 { return g.size }

func (g guarded) ReadAt(b []byte, offset int64) (_ int, err error) {
	defer Rescue(g.index, &err)
	defer g.watch("ReadAt", g.size)()
	return g.Snapshot.ReadAt(b, offset)
}

func (g guarded) Release() {
	defer Rescue(g.index, new(error)) // Nothing depends on it.
	defer g.watch("Release", g.size)()
	g.Snapshot.Release()
}

// Hold keeps the snapshot until one more Release. The caller must hold the checkpoint already.
func (c *Checkpoint) Hold() { c.holders.Add(1) }

// Release undoes Freeze or a Hold. After the last, only the facts, the time and the roots can be read.
func (c *Checkpoint) Release() {
	if c.holders.Add(-1) == 0 {
		c.Snapshot.Release()
	}
}

// Hasher keeps the trees of one machine's tables from checkpoint to checkpoint. The zero value is ready.
type Hasher struct {
	trees   map[string]*tree
	unsaved Unsaved
	tracks  bool // the last snapshot told what was written
}

// Hash brings the trees up to a checkpoint. After an error the Hasher is of no more use.
func (h *Hasher) Hash(c *Checkpoint) error {
	h.noteWritten(c.Snapshot)
	frozen, tabled := c.Snapshot.(*machine.TableSnapshot)
	if !tabled || !c.Facts.Switched() {
		return nil
	}
	trees := map[string]*tree{}
	for _, table := range frozen.Provable {
		t := h.trees[table.Name]
		if t == nil || table.First {
			t = newTree(c.Facts.rowSalts(table.Name))
		}
		version, err := t.update(table, h.unsaved.of(table.Name))
		if err != nil {
			return fmt.Errorf("hash the table %q: %w", table.Name, err)
		}
		trees[table.Name], c.tables = version.tree, append(c.tables, version)
	}
	slices.SortFunc(c.tables, func(a, b tableVersion) int { return cmp.Compare(a.Name, b.Name) })
	h.trees = trees
	return nil
}

// Roots lists the provable tables that have rows.
func (c *Checkpoint) Roots() []verify.TableRoot {
	var roots []verify.TableRoot
	for _, t := range c.tables {
		roots = append(roots, verify.TableRoot{Name: t.Name, Rows: uint64(t.Len), Root: t.root})
	}
	return roots
}

func (c *Checkpoint) table(name string) (tableVersion, bool) {
	for _, t := range c.tables {
		if t.Name == name {
			return t, true
		}
	}
	return tableVersion{}, false
}

// Len is the length of a provable table.
func (c *Checkpoint) Len(table string) machine.Slot {
	if t, found := c.table(table); found {
		return t.Len
	}
	return 0
}

// Row returns a copy of a provable table's row, or nil if there was no such slot.
func (c *Checkpoint) Row(table string, slot machine.Slot) []byte {
	t, found := c.table(table)
	if !found || slot >= t.Len {
		return nil
	}
	row := make([]byte, t.Width)
	if t.Read(row, slot) != nil {
		return nil
	}
	return row
}

// Prove returns a row with its proof.
func (c *Checkpoint) Prove(table string, slot machine.Slot) (verify.RowProof, error) {
	t, found := c.table(table)
	if !found || slot >= t.Len {
		return verify.RowProof{}, fmt.Errorf("%w: slot %d of the table %.64q at index %d", ErrNoRow, slot, table, c.Size)
	}
	return t.prove(slot)
}

// Root is the tree of the facts.
func (f *Facts) Root() verify.TableRoot {
	if f == nil {
		return verify.TableRoot{}
	}
	return verify.TableRoot{Rows: uint64(len(f.rows)), Root: f.root()}
}

// Prove returns a row with its place and path in that tree, unless it was never set.
func (f *Facts) Prove(t verify.FactType, key string) (verify.FactProof, bool) {
	i, found := slices.BinarySearchFunc(f.All(), verify.Fact{Type: t, Key: key}, verify.Fact.Compare)
	if !found {
		return verify.FactProof{}, false
	}
	return verify.FactProof{Fact: f.rows[i], Place: uint64(i), Path: verify.AppendPath(nil, slices.Clone(f.leaves()), i)}, true
}
