package ledger

import "errors"

// From version 5 on a reference that is forgotten is spent: the start of its key stays for good, so that no other date books it again.
// Room for that is taken when it is booked, under the bound dated. An operator that sets this to zero has none kept, and then only a floor tells.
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
		own = n.blockCount() + n.spent/blockRows
	}
	return b.mayKeep(boundDated, own, b.datedBlocks()+int(b.spent.Len())/blockRows, 1)
}

// spendReference comes before a reference's row is erased.
func (b *book) spendReference(n *name, at slot) {
	key := Digest(b.references.Read(at))
	if b.version < 5 || key == (Digest{}) || b.bounds[boundDated] == 0 {
		return
	}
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
