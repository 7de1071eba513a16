package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tally/machine"
)

// From version 5 on a reference that is forgotten is spent: the start of its key stays for good, so that no other date books it again.
// Room for that is taken when it is booked, under the bound dated. An operator that sets this to zero has none kept,
// and a reference's date is then part of it. A ledger whose runs last forgets nothing, and only heeds what earlier versions spent.
const (
	spentWidth   = 16
	spentKeySize = 12
	spentOwnerAt = 12
)

// AnyDate is the [ReferenceState.Forgotten] of a reference that was booked under a date which is forgotten.
const AnyDate = 253_402_300_799_999 // the end of the year 9999

// roomForDated says that a further dated reference of a submitter's can be kept once it is spent.
func (b *book) roomForDated(submitter string, date int64) bool {
	if b.version < 5 || b.bounds[boundDated] == 0 {
		return true
	}
	own := 0
	if n := b.namesByText[submitter]; n != nil {
		if b.hasRoom(n.queues[b.queueFor(date)]) {
			return true
		}
		own = n.everDated()
	}
	return b.mayKeep(boundDated, own, b.everDated(), 1)
}

// everDated counts the blocks of dated references, remembered or spent.
func (n *name) everDated() int { return n.blockCount() + n.spent/blockRows }
func (b *book) everDated() int { return b.datedBlocks() + int(b.spent.Len())/blockRows }

func (b *book) answerDatedRoom(caller machine.Caller) ([]byte, error) {
	of, own, all := boundDated, (*name).everDated, b.everDated()
	if b.version >= 6 && b.bounds[boundDated] == 0 {
		of, own, all = boundUndated, func(n *name) int { return len(n.queues[queueUndated]) }, b.undatedBlocks
	}
	switch {
	case !caller.ReadsAll:
		return nil, errNeedsReader
	case b.bounds[of] == 0 || b.runs.last || len(b.namesBySlot) == 0:
		return nil, fmt.Errorf("%w: no bound counts any reference", machine.ErrNotFound)
	}
	n := slices.MaxFunc(b.namesBySlot, func(x, y *name) int { return own(x) - own(y) })
	left := max(0, b.blocksUnder(of)-own(n)-all) / 2
	room := DatedRoom{Used: uint64(own(n)) * blockRows, Left: uint64(left) * blockRows, Bound: b.bounds[of]}
	copy(room.Name[:], n.text)
	return fixed(room)
}

// spendReference comes before a forgotten reference's row is erased.
func (b *book) spendReference(n *name, at slot) {
	r := row(b.references.Read(at))
	switch key := Digest(r); {
	case b.version < 5, key == Digest{}:
	case b.bounds[boundDated] != 0:
		b.keepSpent(n, key)
	case b.version == 5:
		b.loseKeys(n, r.u64(referenceEntryAt))
	}
}

func (b *book) keepSpent(n *name, key Digest) {
	kept, r := b.spent.Append()
	copy(r, key[:spentKeySize])
	row(r).setSlot(spentOwnerAt, n.at)
	b.spentSlots.add(kept)
	n.spent++
}

func (b *book) isSpent(key Digest) bool {
	clear(key[spentKeySize:])
	_, spent := b.spentSlots.find(key)
	return spent
}

func (b *book) indexSpent() error {
	for at, r := range used(b.spent) {
		if int(r.slot(spentOwnerAt)) >= len(b.namesBySlot) {
			return errors.New("a spent reference in the ledger's snapshot belongs to no name")
		}
		b.spentSlots.add(at)
		b.namesBySlot[r.slot(spentOwnerAt)].spent++
	}
	return nil
}
