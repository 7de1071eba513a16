package ledger

import "cmp"

// A payment gets a row with its first return. The row has the key of the payment's reference, and is forgotten with it.
const (
	returnWidth   = 32
	returnTotalAt = 16
)

// hasReturnsBit is set in the entry of a payment's row in a run if a row with its total stands beside it.
// So a search that has lost that row does not pass for one of a payment with no returns.
const hasReturnsBit = 1 << 63

func (r row) referenceEntry() uint64 { return r.u64(referenceEntryAt) &^ hasReturnsBit }

// totalKey is the key of the row that stands beside a payment's in a run, with the total returned in place of the contents.
// It has the same prefix, so a search finds both.
func totalKey(key Digest) Digest {
	key[len(key)-1] ^= 1
	return key
}

// returnable gives the row of a payment's reference, or nil, and how much of it was returned, which is negative if that cannot be told.
func (b *book) returnable(key Digest) (payment row, returned int64, inWindow bool) {
	if at, known := b.referenceSlots.find(key); known {
		if total, has := b.returnSlots[key]; has {
			returned = row(b.returns.Read(total)).i64(returnTotalAt)
		}
		return b.references.Read(at), returned, true
	}
	f, found := b.runs.find(&b.runs.search, key)
	if !found {
		return nil, 0, false
	}
	if total, has := b.runs.find(&b.runs.search, totalKey(key)); has && total.Run == f.Run {
		returned = row(total.Row[:]).i64(referenceContentsAt)
	} else if row(f.Row[:]).u64(referenceEntryAt)&hasReturnsBit != 0 {
		returned = -1
	}
	return f.Row[:], returned, false
}

// payBack believes the payment's fields because they hash to what its reference remembers.
func (b *book) payBack(submitter string, r Return) Code {
	p := r.Payment
	payer, payerOpen := b.find(p.From)
	payee, payeeOpen := b.find(p.To)
	if !payerOpen || !payeeOpen {
		return NoAccount
	}
	// A payer may pull money back only from the name that pulled it, and never from a third party that this name paid.
	collected := payer.owner == submitter && payee.owner == p.Submitter
	if payee.owner != submitter && !collected {
		return Denied
	}
	key := b.referenceKey(p.Submitter, p.Reference.Text)
	payment, returned, inWindow := b.returnable(key)
	switch {
	case payment == nil && !b.sees(&b.runs.search, p.Submitter, key), returned < 0:
		return TooOld
	case payment == nil || payment.u64(referenceContentsAt) != b.contentsHash(key, p.Reference, p.transfer()),
		b.tooOldToReturn(payment.referenceEntry(), p.Reference.Date.UnixMilli()):
		return NoPayment
	case r.Amount > p.Amount-returned:
		return OverLimit
	}
	if code := cmp.Or(checkRoute(&payee, &payer, "", r.Asset), b.checkDebit(&payee, noSlot, r.Amount), b.checkCredit(&payer, r.Amount), b.checkDebitConsent(&payee, noSlot, r.Amount)); code != OK {
		return code
	}
	if !inWindow { // A run never changes, so the payment comes back, and leaves again with its new total.
		b.remember(b.name(p.Submitter), key, payment.u64(referenceContentsAt), blockDateAt, p.Reference.Date.UnixMilli()).
			setU64(referenceEntryAt, payment.referenceEntry())
	}
	at, returnedBefore := b.returnSlots[key]
	if !returnedBefore {
		at, _ = b.returns.Add()
		b.returnSlots[key] = at
	}
	total := row(b.returns.Write(at))
	copy(total, key[:])
	total.setI64(returnTotalAt, returned+r.Amount)
	b.post(&payee, -r.Amount)
	b.post(&payer, r.Amount)
	return OK
}
