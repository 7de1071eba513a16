package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tally/internal/references"
)

// From version 4 on the ledger notes each payment under its owner, accounts and amount, so that one look-up tells
// whether a line of a batch repeats it. A batch's notes are also the list of its booked lines.
//
// Of the batches' rows that were noted under one key, only the newest keeps it. So the index is the same whether it was
// built entry by entry or from a snapshot. From version 5 on the newest of another batch stays too, as the runner-up.
const (
	paymentWidth   = 32
	paymentKeySize = 8 // zero if the row has none
	paymentEntryAt = 8
	paymentLineAt  = 16 // the LineName, in the first row of a batch's line

	// shadowBit is set in the entry of a batch's row that took its key from a payment which must go on stopping that batch.
	shadowBit = 1 << 63
	// runnerUpBit is flipped in the key of a runner-up.
	runnerUpBit = 2
)

func (r row) paymentEntry() uint64 { return r.u64(paymentEntryAt) &^ shadowBit }

// paymentHasher makes keys that clients cannot predict. It is a CBC-MAC of two blocks, since every plain transfer
// needs one and SHA-256 takes several times as long. A collision can only stop a line, and never pays one.
// Each goroutine needs a copy of its own.
type paymentHasher struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

func newPaymentHasher(secret [32]byte) paymentHasher {
	key := sha256.Sum256(append(secret[:], "payments"...))
	block, _ := aes.NewCipher(key[:16]) // only a wrong length fails
	return paymentHasher{cipher: block}
}

func (h *paymentHasher) key(owner *name, t *Transfer) paymentKey {
	r := row(h.block[:])
	r.setU64(0, t.From)
	r.setU64(8, t.To)
	h.cipher.Encrypt(r, r)
	r.setI64(0, r.i64(0)^t.Amount)
	r.setU64(8, r.u64(8)^uint64(owner.at))
	h.cipher.Encrypt(r, r)
	return paymentKey(r.u64(0))
}

// paymentKey is a hash of a payment's owner, accounts and amount.
type paymentKey uint64

// with gives what starts the payment's row, which is never zero. Its two forms lie side by side in an index.
func (k paymentKey) with(referenced bool) uint64 {
	if referenced {
		return uint64(k)&^3 | 2
	}
	return uint64(k)&^3 | 1
}

// noteLine lists a booked line of a batch, and notes the payments that it made.
func (b *book) noteLine(batch *batch, line Digest, payments []Transfer, referenced bool, waived uint64) {
	for i := range max(1, len(payments)) {
		at, r := b.addPayment(batch.owner, &batch.lines)
		if i == 0 {
			copy(r[paymentLineAt:], line[:])
			row(b.paymentBlocks.Write(at / blockRows)).increment(paymentBlockLinesAt)
		}
		if len(payments) == 0 {
			return
		}
		r.setU64(0, b.hasher.key(batch.owner, &payments[i]).with(referenced))
		if earlier, had := b.lineSlots.replace(at); had {
			b.supersede(earlier, at, batch, waived)
		}
	}
}

// supersede takes its key from an earlier row, for a batch's new one.
func (b *book) supersede(earlier, at slot, batch *batch, waived uint64) {
	r := row(b.payments.Write(earlier))
	if b.version >= 5 && !b.isOwn(earlier, batch) {
		r.setU64(0, r.u64(0)^runnerUpBit)
		if third, had := b.lineSlots.replace(earlier); had {
			row(b.payments.Write(third)).setU64(0, 0)
		}
		return
	}
	r.setU64(0, 0)
	// Only a line with a reference gets past an equal payment that is not waived.
	if entry := b.outside(earlier, batch); entry != 0 && entry >= waived {
		row(b.payments.Write(at)).setU64(paymentEntryAt, b.step.Index|shadowBit)
	}
}

func (b *book) isOwn(at slot, batch *batch) bool {
	return batch != nil && row(b.paymentBlocks.Read(at/blockRows)).slot(paymentBlockBatchAt) == batch.lines.batch
}

// outside gives the entry of a line's payment, or zero if it is the batch's own. The batch is nil if it was never begun.
func (b *book) outside(at slot, batch *batch) uint64 {
	r := row(b.payments.Read(at))
	if b.isOwn(at, batch) && r.u64(paymentEntryAt)&shadowBit == 0 {
		return 0
	}
	return r.paymentEntry()
}

// equalPayment gives the newest entry outside a batch that made one of a line's payments, or zero. Where both have
// references, those decide and the contents do not. So they do once the line's own reference is booked.
func (b *book) equalPayment(h *paymentHasher, s *references.Search, n *name, batch *batch, line Command) (entry uint64) {
	plain, reference := b.asPaid(n.text, line)
	if !MayRepeat(plain) {
		return 0
	}
	var room [1]Transfer
	payments := paymentsOf(plain, &room)
	if len(payments) == 0 {
		return 0
	}
	look := func(start uint64) (entry uint64) {
		var key, runnerUp Digest
		binary.BigEndian.PutUint64(key[:], start)
		binary.BigEndian.PutUint64(runnerUp[:], start^runnerUpBit)
		for _, key := range [...]Digest{key, runnerUp} {
			if at, noted := b.lineSlots.find(key); noted {
				entry = max(entry, b.outside(at, batch))
			}
		}
		return max(entry, b.findByHand(n, start))
	}
	spellings := b.otherSpellings(s, n, reference, line)
	var referenced uint64 // the newest of the payments that had a reference
	for i := range payments {
		key := h.key(n, &payments[i])
		if entry = max(entry, look(key.with(false))); reference == "" || len(spellings) > 0 {
			referenced = max(referenced, look(key.with(true)))
		}
	}
	if reference == "" {
		entry = max(entry, referenced)
	}
	for _, s := range spellings {
		// Only the newest of equal notes is found, and it may hide that of the spelling's own entry.
		// Or that entry is a hold, and the note a later post's. So only a waiver of the note covers it.
		if b.version >= 5 && referenced >= s.entry {
			entry = max(entry, referenced)
		} else if s.same {
			entry = max(entry, s.entry)
		}
	}
	if entry == 0 && b.mayRepeatOldLine(n, line) {
		entry, _, _ = b.bookingIn(s, b.lineKey(n.text, ContentsOf(plain)))
	}
	return b.unlessBooked(s, n, line, entry)
}

// unlessBooked gives zero for an equal payment's entry once the line's own reference is booked, since that then decides.
func (b *book) unlessBooked(s *references.Search, n *name, line Command, entry uint64) uint64 {
	if _, own := Unwrap(line); entry != 0 && own.Text != "" {
		if _, _, booked := b.bookingIn(s, b.referenceKey(n.text, own.Text)); booked {
			return 0
		}
	}
	return entry
}

// hasOldLines says that a name may have lines of files among its references, where versions 2 and 3 remembered them.
func (b *book) hasOldLines(n *name) bool {
	return n.blockCount()+len(n.runs) > 0 && row(b.names.Read(n.at)).u32(nameRoundsAt) != 0
}

// mayRepeatOldLine leaves out a post from version 6 on. It is compared as the transfer that it pays, which no voter can search for.
func (b *book) mayRepeatOldLine(n *name, line Command) bool {
	plain, _ := Unwrap(line)
	_, posts := plain.(Post)
	return b.hasOldLines(n) && MayRepeat(plain) && (!posts || b.version < 6)
}

// seesEquals is [book.sees] for all that may stop a line but its own reference: such an old line, and other spellings.
func (b *book) seesEquals(n *name, line Command) bool {
	if !b.hasRunBefore(n, b.runs.kept) {
		return true
	}
	plain, own := Unwrap(line)
	_, compared := b.asPaid(n.text, line)
	for _, text := range slices.Compact([]string{own.Text, compared}) {
		for twin := range spellings(text, b.paddedOnDisk(n)) {
			if !b.sees(&b.runs.search, n.text, b.referenceKey(n.text, twin)) {
				return false
			}
		}
	}
	return !b.mayRepeatOldLine(n, line) || b.sees(&b.runs.search, n.text, b.lineKey(n.text, ContentsOf(plain)))
}
