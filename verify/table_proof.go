package verify

import (
	"fmt"
	"slices"
)

// TableProof shows some rows of one table at a state hash, by a joint proof.
type TableProof struct {
	Table string
	// Slots rise.
	Slots []uint64
	// Leaves has each row behind its salt, end to end. All have one width.
	Leaves []byte
	Joint  []Hash
}

func (p TableProof) leaf(i int) (Salt, []byte) {
	size := len(p.Leaves) / len(p.Slots)
	leaf := p.Leaves[i*size:][:size]
	return Salt(leaf), leaf[len(Salt{}):]
}

// Row gives the row in a slot of a proof that has been checked, or nil if it has none.
func (p TableProof) Row(slot uint64) (row []byte) {
	if i, found := slices.BinarySearch(p.Slots, slot); found {
		_, row = p.leaf(i)
	}
	return row
}

// CheckTable checks a proof of at least one row. No attestation proves one.
func (s ProvedState) CheckTable(p TableProof) error {
	count, table := len(p.Slots), s.layout.Table(p.Table)
	sound := !s.attested && count > 0 && len(p.Leaves)%count == 0 && len(p.Leaves)/count > len(Salt{})
	rows := make([]Included, 0, count)
	for i := 0; sound && i < count; i++ {
		rows, sound = append(rows, Included{Index: p.Slots[i], Leaf: RowLeaf(p.leaf(i))}), i == 0 || p.Slots[i-1] < p.Slots[i]
	}
	if !sound || !joins(rows, p.Joint, table.Rows, table.Root) {
		return fmt.Errorf("a set of %d rows of the table %.64q %w", count, p.Table, ErrProof)
	}
	return nil
}
