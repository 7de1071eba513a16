package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// From version 4 on the ledger notes each payment under its owner, accounts and amount, so that one look-up tells
// whether a line of a batch repeats it. A batch's notes are also the list of its booked lines.
//
// Of the batches' rows that were noted under one key, only the newest keeps it. So the index is the same whether it was
// built entry by entry or from a snapshot.
const (
	paymentWidth   = 32
	paymentKeySize = 8 // zero if the row has none
	paymentEntryAt = 8
	paymentLineAt  = 16 // the LineName, in the first row of a batch's line

	// shadowBit is set in the entry of a batch's row that took its key from a payment which must go on stopping that batch.
	shadowBit = 1 << 63
)

func (r row) paymentEntry() uint64 { return r.u64(paymentEntryAt) &^ shadowBit }

// paymentsOf gives the transfers that a command makes or reserves. One that is not in legs is put in room.
// Other commands cannot move the same money twice: an account opens once, and a hold is posted once.
func paymentsOf(plain Command, room *[1]Transfer) []Transfer {
	switch c := plain.(type) {
	case Legs:
		return c
	case Transfer:
		room[0] = c
	case Hold:
		room[0] = c.transfer()
	case Return:
		room[0] = c.transfer()
	default:
		return nil
	}
	return room[:]
}

// PaymentsOf gives the payments by which a command without its reference is compared with others. They have no payees.
func PaymentsOf(plain Command) []Transfer {
	payments := slices.Clone(paymentsOf(plain, new([1]Transfer)))
	for i := range payments {
		payments[i].Payee = ""
	}
	return payments
}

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
			row(b.payments.Write(earlier)).setU64(0, 0)
			// Only a line with a reference gets past an equal payment that is not waived.
			if entry := b.outside(earlier, batch); entry != 0 && entry >= waived {
				r.setU64(paymentEntryAt, b.step.Index|shadowBit)
			}
		}
	}
}

// outside gives the entry of a line's payment, or zero if it is the batch's own. The batch is nil if it was never begun.
func (b *book) outside(at slot, batch *batch) uint64 {
	r := row(b.payments.Read(at))
	own := batch != nil && row(b.paymentBlocks.Read(at/blockRows)).slot(paymentBlockBatchAt) == batch.lines.batch
	if own && r.u64(paymentEntryAt)&shadowBit == 0 {
		return 0
	}
	return r.paymentEntry()
}

// equalPayment gives the newest entry outside a batch that made one of a line's payments, or zero. Where both have
// references, those decide and the contents do not. So they do once the line's own reference is booked.
func (b *book) equalPayment(h *paymentHasher, n *name, batch *batch, line Command) (entry uint64) {
	plain, reference := Unwrap(line)
	var room [1]Transfer
	payments := paymentsOf(plain, &room)
	look := func(start uint64) {
		var key Digest
		binary.BigEndian.PutUint64(key[:], start)
		if at, noted := b.lineSlots.find(key); noted {
			entry = max(entry, b.outside(at, batch))
		}
		entry = max(entry, b.findByHand(n, key))
	}
	for i := range payments {
		key := h.key(n, &payments[i])
		if look(key.with(false)); reference.Text == "" {
			look(key.with(true))
		}
	}
	if len(payments) > 0 {
		entry = max(entry, b.paddedTwin(n, reference, plain))
	}
	// Versions 2 and 3 remembered the lines of files among the references.
	if entry == 0 && len(payments) > 0 && n.blockCount() > 0 && row(b.names.Read(n.at)).u32(nameRoundsAt) != 0 {
		entry, _, _ = b.booking(b.lineKey(n.text, ContentsOf(plain)))
	}
	if entry != 0 && reference.Text != "" {
		if _, _, booked := b.booking(b.referenceKey(n.text, reference.Text)); booked {
			return 0
		}
	}
	return entry
}
