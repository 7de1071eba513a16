package state

import (
	"fmt"
	"math/bits"

	"tally/internal/base/manysha"
	"tally/machine"
	"tally/verify"
)

// ProveRows returns rows with their joint proof. The slots must rise, and there must be one.
func (c *Checkpoint) ProveRows(table string, slots []uint64) (verify.TableProof, error) {
	v, found := c.table(table)
	if last := slots[len(slots)-1]; !found || last >= uint64(v.Len) {
		return verify.TableProof{}, fmt.Errorf("%w: slot %d of the table %.64q at index %d", ErrNoRow, last, table, c.Size)
	}
	h := v.tree.hasher(v)
	p := verify.TableProof{Table: table, Slots: slots, Leaves: make([]byte, 0, len(slots)*(len(verify.Salt{})+v.Width))}
	for _, slot := range slots {
		if err := v.Read(h.rows[:v.Width], machine.Slot(slot)); err != nil {
			return p, err
		}
		salt, row := h.row(0)
		p.Leaves = append(append(p.Leaves, salt[:]...), row...)
	}
	for from, to := range verify.JointSubtrees(slots, uint64(v.Len)) {
		root, err := v.subtree(h, from, to)
		if err != nil {
			return p, err
		}
		p.Joint = append(p.Joint, root)
	}
	return p, nil
}

// subtree gives the root of one of RFC 6962's subtrees.
func (v tableVersion) subtree(h *rowHasher, from, to uint64) (verify.Hash, error) {
	group := int(from / machine.GroupRows)
	if to-from >= machine.GroupRows {
		height := bits.Len(uint(groups(machine.Slot(to-from)) - 1))
		v.tree.mu.RLock()
		defer v.tree.mu.RUnlock()
		return v.node(height, group>>height), nil
	}
	sums := manysha.Get()
	leaves, err := h.group(sums, group, new([machine.GroupRows]verify.Hash))
	if sums.Done(); err != nil {
		return verify.Hash{}, err
	}
	return verify.Fold(leaves[from%machine.GroupRows:][:to-from]), nil
}
