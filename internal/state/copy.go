package state

import (
	"bytes"
	"slices"

	"tally/machine"
	"tally/verify"
)

// CopySize is about how many bytes Copy takes.
func (c *Checkpoint) CopySize(tables ...string) (size int64) {
	for _, t := range c.tables {
		if slices.Contains(tables, t.Name) {
			size += int64(t.Len)*int64(t.Width) + 2*int64(groups(t.Len))*int64(len(verify.Hash{}))
		}
	}
	return size
}

// Copy gives a checkpoint that has only some provable tables, and an empty snapshot. The caller must hold c, and release the copy too.
// A held checkpoint costs all that is overwritten meanwhile. A copy shares nothing with the live state, so its cost never grows.
func (c *Checkpoint) Copy(tables ...string) (*Checkpoint, error) {
	own := &Checkpoint{Size: c.Size, Time: c.Time, Facts: c.Facts, Snapshot: emptySnapshot{new(bytes.Reader)}}
	own.holders.Store(1)
	for _, t := range c.tables {
		if !slices.Contains(tables, t.Name) {
			continue
		}
		rows, slot := make([]byte, int(t.Len)*t.Width), machine.Slot(0)
		for group := range slices.Chunk(rows, machine.GroupRows*t.Width) {
			if err := t.Read(group, slot); err != nil {
				return nil, err
			}
			slot += machine.GroupRows
		}
		shape := &machine.FrozenTable{Name: t.Name, Width: t.Width, Len: t.Len}
		own.tables = append(own.tables, tableVersion{FrozenTable: shape, tree: t.copyTree(), root: t.root, copied: rows})
	}
	return own, nil
}

type emptySnapshot struct{ *bytes.Reader }

func (emptySnapshot) Digests() []machine.Digest { return nil }
func (emptySnapshot) Release()                  {}

// Read is as for a FrozenTable.
func (v tableVersion) Read(b []byte, slot machine.Slot) error {
	if v.copied == nil {
		return v.FrozenTable.Read(b, slot)
	}
	copy(b, v.copied[int(slot)*v.Width:])
	return nil
}

func (v tableVersion) copyTree() *tree {
	own := newTree(v.tree.salts)
	for width := groups(v.Len); ; width = (width + 1) / 2 {
		if own.levels = append(own.levels, v.copyLevel(len(own.levels), width)); width == 1 {
			return own
		}
	}
}

// copyLevel keeps the hasher waiting for one slab at most. Whatever that changes meanwhile is in a patch, and the oldest patch of a node wins.
func (v tableVersion) copyLevel(height, width int) level {
	own := level{}.grown(width)
	for i, slab := range own.slabs {
		v.tree.mu.RLock()
		copy(slab, v.tree.levels[height].slabs[i])
		v.tree.mu.RUnlock()
	}
	var patches []patch
	v.tree.mu.RLock()
	for u := v.undo; u != nil; u = u.next {
		if height < len(u.levels) {
			patches = append(patches, u.levels[height])
		}
	}
	v.tree.mu.RUnlock()
	for _, p := range slices.Backward(patches) {
		for i, place := range p.places {
			if int(place) < width {
				*own.at(int(place)) = p.nodes[i]
			}
		}
	}
	return own
}
