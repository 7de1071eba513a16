package ledger

import "errors"

// A try whose outcome is unknown may wait in a voter that is out of reach, and be logged after a later try was refused.
// So from version 5 on a refusal under a reference is kept, and displaces every try of that reference with an older id.
// Only a refusal that is dropped for room or age has its owner's floor stand in for it, under all references.
const (
	refusalWidth    = 32
	refusalKeySize  = 12
	refusalOwnerAt  = 12
	refusalBeforeAt = 16 // the time before which ids are displaced

	maxRefusals = 1 << 17 // of one owner
)

func (b *book) findRefusal(key Digest) (slot, bool) {
	clear(key[refusalKeySize:])
	return b.refusalSlots.find(key)
}

// refusedSince says that a reference was, or may have been, refused since this entry's id was made.
func (b *book) refusedSince(submitter string, key Digest) bool {
	if at, refused := b.findRefusal(key); refused && b.step.IDTime < row(b.refusals.Read(at)).i64(refusalBeforeAt) {
		return true
	}
	return b.step.IDTime < b.lossesOf(submitter).i64(lossRefusalsAt)
}

// keepRefusal follows the refusal of a command under a reference.
func (b *book) keepRefusal(submitter string, key Digest) {
	if b.version < 5 || b.step.IDTime == 0 {
		return
	}
	// The log's time counts too, since an earlier try may come from a host whose clock is ahead of this sender's.
	n, before := b.name(submitter), max(b.step.IDTime+1, min(b.step.Time, b.step.IDTime+aheadMS))
	if at, refused := b.findRefusal(key); refused {
		before = max(before, b.dropRefusal(n, at))
	}
	at, bytes := b.refusals.Add()
	r := row(bytes)
	copy(r, key[:refusalKeySize])
	r.setSlot(refusalOwnerAt, n.at)
	r.setI64(refusalBeforeAt, before)
	b.indexRefusal(n, at, r)
	for range 2 {
		if oldest, any := n.refusals.Min(); any && (n.refusals.Len() > maxRefusals || oldest.time < b.step.Time-day.Milliseconds()) {
			floor := max(b.lossesOf(submitter).i64(lossRefusalsAt), b.dropRefusal(n, slot(oldest.of)))
			b.writeLosses(n).setI64(lossRefusalsAt, floor)
		}
	}
}

func (b *book) dropRefusal(n *name, at slot) (before int64) {
	before = row(b.refusals.Read(at)).i64(refusalBeforeAt)
	n.refusals.Delete(deadline{before, uint64(at)})
	b.refusalSlots.remove(at)
	b.refusals.Free(at)
	return before
}

func (b *book) indexRefusal(n *name, at slot, r row) {
	if n.refusals == nil {
		n.refusals = newDeadlines()
	}
	n.refusals.Set(deadline{r.i64(refusalBeforeAt), uint64(at)})
	b.refusalSlots.add(at)
}

func (b *book) indexRefusals() error {
	for at, r := range used(b.refusals) {
		if int(r.slot(refusalOwnerAt)) >= len(b.namesBySlot) {
			return errors.New("a refusal in the ledger's snapshot belongs to no name")
		}
		b.indexRefusal(b.namesBySlot[r.slot(refusalOwnerAt)], at, r)
	}
	return nil
}
