package ledger

import "cmp"

// A payment gets a row with its first return. The row has the key of the payment's reference, and is forgotten with it.
const (
	returnWidth   = 32
	returnTotalAt = 16
)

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
	remembered, known := b.referenceSlots.find(key)
	if !known || row(b.references.Read(remembered)).u64(referenceContentsAt) != b.contentsHash(key, p.Reference, p.transfer()) {
		return NoPayment
	}
	at, returnedBefore := b.returnSlots[key]
	var returned int64
	if returnedBefore {
		returned = row(b.returns.Read(at)).i64(returnTotalAt)
	}
	if r.Amount > p.Amount-returned {
		return OverLimit
	}
	if code := cmp.Or(checkRoute(&payee, &payer, ""), b.checkDebit(&payee, noSlot, r.Amount), b.checkCredit(&payer, r.Amount)); code != OK {
		return code
	}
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
