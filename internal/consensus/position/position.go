// Package position names the slots of the log, for the consensus core and for its guard against rollbacks.
package position

import (
	"tally/internal/base/wire"
	"tally/verify"
)

// Position names a slot.
type Position struct {
	Term verify.Term
	Slot verify.Slot
}

// Of is the slot that a tail ends with.
func Of(t verify.Tail) Position { return Position{t.Term, t.Slot} }

// Before reports whether p comes before q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Slot < q.Slot
}

// Latest returns the later of two slots.
func Latest(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Plus is a later slot of the same term.
func (p Position) Plus(n int) Position { return Position{p.Term, p.Slot + verify.Slot(n)} }

// Put writes the position.
func (p Position) Put(w *wire.Writer) {
	w.U64(uint64(p.Term))
	w.U64(uint64(p.Slot))
}

// Read reads what Put wrote.
func Read(r *wire.Reader) Position { return Position{verify.Term(r.U64()), verify.Slot(r.U64())} }
