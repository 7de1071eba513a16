package state

import (
	"slices"

	"tally/machine"
	"tally/verify"
)

// Recent is the spans that lead up to a size, newest first, as they stood there. It never changes.
type Recent struct {
	size     uint64
	versions []*version
}

// At hashes the spans up to a size, back to the one that holds the index from, or as far as it has them.
func (c *Changes) At(size, from uint64) Recent {
	r := Recent{size: size}
	for _, s := range c.stretches(size) {
		if s.from >= size {
			continue
		}
		v := s.version(min(size, s.end))
		if v == nil {
			break
		}
		if r.versions = append(r.versions, v); s.from <= from || len(r.versions) == verify.MaxSpans {
			break
		}
	}
	return r
}

// Spans are what a statement says of them.
func (r Recent) Spans() (spans []verify.Span) {
	for _, v := range r.versions {
		spans = append(spans, v.Span)
	}
	return spans
}

// Rows is the provable tables at one size: a checkpoint's, under the rows that were written since.
type Rows struct {
	base   *Checkpoint
	recent Recent
}

// Rows are the checkpoint's own.
func (c *Checkpoint) Rows() Rows { return Rows{base: c} }

// Over fails unless the spans have every row that was written since a hashed checkpoint.
func (r Recent) Over(base *Checkpoint) (_ Rows, ok bool) {
	n, reached := verify.SpansBackTo(r.Spans(), base.Size)
	r.versions = r.versions[:n]
	return Rows{base, r}, reached && base.Size <= r.size && !slices.ContainsFunc(r.versions, func(v *version) bool { return v.bare })
}

// Row returns a row that the caller must not change, or nil if the slot has never been used.
func (r Rows) Row(table string, slot machine.Slot) []byte {
	for _, v := range r.recent.versions {
		if row := v.tree(table).follow(slot, nil); row != nil {
			return row
		}
	}
	return r.base.Row(table, slot)
}

// Find returns the slot of the row that matches. The hint is where the machine's own index has it now.
// If it was elsewhere, its slot must have been written or added since the checkpoint, and only such slots are searched.
func (r Rows) Find(table string, hint machine.Slot, match func(row []byte) bool) (machine.Slot, bool) {
	if row := r.Row(table, hint); row != nil && match(row) {
		return hint, true
	}
	if t, found := r.base.table(table); found {
		for slot := range t.Overwritten() {
			if row := r.Row(table, slot); row != nil && match(row) {
				return slot, true
			}
		}
	}
	for slot := r.base.Len(table); ; slot++ {
		if row := r.Row(table, slot); row == nil || match(row) {
			return slot, row != nil
		}
	}
}

// Prove returns a row with the proof that it is the newest. A slot that has never been used proves as an empty row.
func (r Rows) Prove(table string, slot machine.Slot) (verify.RowProof, error) {
	var changes []byte
	for _, v := range r.recent.versions {
		if row := v.tree(table).follow(slot, &changes); row != nil {
			p := verify.RowProof{Table: table, Slot: uint64(slot), Row: row, Changes: changes}
			v.tree(table).salts.Encrypt(p.Salt[:], row)
			return p, nil
		}
	}
	if slot >= r.base.Len(table) && r.base.Facts.Switched() {
		return verify.RowProof{Table: table, Slot: uint64(slot), Changes: changes}, nil
	}
	p, err := r.base.Prove(table, slot)
	p.Changes = changes
	return p, err
}
