package ledger

import (
	"bytes"
	"errors"

	"github.com/tidwall/btree"
)

// keyedIndex is derived from the keyed rows and their gaps, which show readers what the tables of holds and mandates have.
//
// Each key with a row starts one gap, which ends at the next. A first gap starts at zeros, and the last ends at all ones.
type keyedIndex struct {
	keys          *btree.BTreeG[keySlots]
	keyedHolds    map[uint64]slot // by the index of the hold's entry
	keyedMandates map[slot]slot   // by the slot in mandates
}

type keySlots struct {
	key        Key
	keyed, gap slot
}

func newKeyedIndex() keyedIndex {
	less := func(a, b keySlots) bool { return bytes.Compare(a.key[:], b.key[:]) < 0 }
	return keyedIndex{btree.NewBTreeGOptions(less, btree.Options{NoLocks: true}), map[uint64]slot{}, map[slot]slot{}}
}

// atOrBefore finds a key, or the one that starts its gap.
func (b *book) atOrBefore(k Key) (found keySlots) {
	b.keys.Descend(keySlots{key: k}, func(s keySlots) bool {
		found = s
		return false
	})
	return found
}

func (b *book) placeOf(k Key) Place {
	s := b.atOrBefore(k)
	if s.key == k {
		return Place{Present: true, Slot: s.keyed}
	}
	return Place{Slot: s.gap}
}

func (b *book) addKeyGap(from, next Key) slot {
	at, bytes := b.keyGaps.Add()
	row(bytes).setKey(from)
	b.endKeyGap(at, next)
	return at
}

// endKeyGap changes where a gap ends, and gives where it did.
func (b *book) endKeyGap(at slot, next Key) (was Key) {
	r := row(b.keyGaps.Write(at))
	was = Key(r[keyGapNextAt:])
	copy(r[keyGapNextAt:], next[:])
	r.setU64(changedAt, b.step.Index)
	return was
}

// addKeyed gives a row to a key that has none.
func (b *book) addKeyed(k Key, name string) (slot, row) {
	before := b.atOrBefore(k)
	if before.key == k {
		panic("ledger: a hold or mandate has a row already")
	}
	at, bytes := b.keyed.Add()
	r := row(bytes)
	r.setKey(k)
	r.setU64(changedAt, b.step.Index)
	copy(r[keyedNameAt:], name)
	b.keys.Set(keySlots{k, at, b.addKeyGap(k, b.endKeyGap(before.gap, k))})
	return at, r
}

func (b *book) dropKeyed(at slot) {
	own, _ := b.keys.Delete(keySlots{key: row(b.keyed.Read(at)).key()})
	b.endKeyGap(b.atOrBefore(own.key).gap, Key(b.keyGaps.Read(own.gap)[keyGapNextAt:]))
	b.keyGaps.Free(own.gap)
	b.keyed.Free(at)
}

// showHold gives a hold its row, which never changes and so has the hold's entry as its last change.
func (b *book) showHold(h hold, id HoldID) {
	at, r := b.addKeyed(HoldKey(id), b.namesBySlot[h.placer].text)
	r.setU64(changedAt, h.deadline.of)
	r.setI64(keyedAmountAt, h.amount)
	r.setU64(keyedFromAt, row(b.accounts.Read(h.from)).u64(keyAt))
	r.setU64(keyedToAt, row(b.accounts.Read(h.to)).u64(keyAt))
	r.setI64(keyedExpiresAt, b.dateOf(h.deadline))
	b.keyedHolds[h.deadline.of] = at
}

// isNamed says that a hold was placed under version 4, and so answers to no index.
func (b *book) isNamed(h hold) bool {
	at, shown := b.keyedHolds[h.deadline.of]
	return shown && b.keyed.Read(at)[0] == keyOfNamedHold
}

func (b *book) isOlderWithReference(h hold) bool { return h.key != Digest{} && !b.isNamed(h) }

func (b *book) hideHold(h hold) {
	if placer := b.namesBySlot[h.placer]; b.isOlderWithReference(h) {
		if placer.olderHolds--; placer.olderHolds == 0 {
			b.dropKeyed(b.placeOf(OlderHoldsKey(placer.text)).Slot)
		}
	}
	b.dropKeyed(b.keyedHolds[h.deadline.of])
	delete(b.keyedHolds, h.deadline.of)
}

func (b *book) readMandate(r row) (account uint64, name string) {
	return row(b.accounts.Read(r.slot(mandateAccountAt))).u64(keyAt), r.text(mandateNameAt, MaxName)
}

// showMandate makes a mandate's row say what is left of it now.
func (b *book) showMandate(mandate slot) {
	own := row(b.mandates.Read(mandate))
	at, shown := b.keyedMandates[mandate]
	if !shown {
		account, name := b.readMandate(own)
		var r row
		at, r = b.addKeyed(MandateKey(account, name), name)
		r.setU64(keyedFromAt, account)
		b.keyedMandates[mandate] = at
	}
	r := row(b.keyed.Write(at))
	r.setU64(changedAt, b.step.Index)
	r.setI64(keyedAmountAt, own.i64(mandateLeftAt))
}

func (b *book) hideMandate(mandate slot) {
	b.dropKeyed(b.keyedMandates[mandate])
	delete(b.keyedMandates, mandate)
}

// showAll gives rows to the holds and mandates of earlier versions. Those holds keep their indexes.
func (b *book) showAll() {
	b.keys.Set(keySlots{gap: b.addKeyGap(Key{}, Key(bytes.Repeat([]byte{0xff}, len(Key{}))))})
	for at, r := range used(b.holds) {
		h := readHold(at, r)
		b.showHold(h, HoldID{Index: h.deadline.of})
		if placer := b.namesBySlot[h.placer]; b.isOlderWithReference(h) {
			if placer.olderHolds++; placer.olderHolds == 1 {
				b.addKeyed(OlderHoldsKey(placer.text), placer.text)
			}
		}
	}
	for at := range used(b.mandates) {
		b.showMandate(at)
	}
}

// indexKeyed derives the look-ups again, once the names and accounts are known.
func (b *book) indexKeyed() error {
	if b.keyGaps.Len() == 0 {
		return nil // an earlier version's snapshot
	}
	for at, r := range used(b.keyGaps) {
		b.keys.Set(keySlots{key: r.key(), gap: at})
	}
	for at, r := range used(b.keyed) {
		s := b.atOrBefore(r.key())
		if s.keyed = at; s.key != r.key() {
			return errors.New("a hold or mandate in the ledger's snapshot starts no gap")
		}
		b.keys.Set(s)
		if s.key[0] == keyOfIndexedHold || s.key[0] == keyOfNamedHold {
			b.keyedHolds[r.u64(changedAt)] = at
		}
	}
	for at, r := range used(b.holds) {
		if h := readHold(at, r); b.isOlderWithReference(h) {
			b.namesBySlot[h.placer].olderHolds++
		}
	}
	for at, r := range used(b.mandates) {
		b.keyedMandates[at] = b.placeOf(MandateKey(b.readMandate(r))).Slot
	}
	return nil
}
