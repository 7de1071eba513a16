package ledger

const (
	mandateWidth      = 128
	mandateLeftAt     = 0
	mandateAccountAt  = 8
	mandateNameAt     = 12
	mandateApprovedAt = 80
)

type mandateKey struct {
	account slot
	name    string
}

func (b *book) setMandate(submitter string, m Mandate) Code {
	a, open := b.find(m.Account)
	key := mandateKey{a.at, m.Name}
	at, given := b.mandateSlots[key]
	switch {
	case !open:
		return NoAccount
	case a.owner != submitter:
		return Denied
	case m.Limit > 0 && a.status == statusClosed:
		return Closed
	case !a.holds(m.Asset):
		return WrongAsset
	case m.Limit > 0 && b.version >= 7 && b.isNobody(m.Name):
		return UnknownOwner
	case m.Limit > 0 && !given && b.atBound(submitter, boundMandates):
		return Full
	case b.checkDebitConsent(&a, noSlot, m.Limit) != OK:
		return NeedsApproval
	}
	if given {
		if b.version >= 4 {
			b.hideMandate(at)
		}
		b.mandates.Free(at)
		delete(b.mandateSlots, key)
		b.count(b.name(submitter), boundMandates, -1)
	}
	if m.Limit > 0 {
		at, bytes := b.mandates.Add()
		r := row(bytes)
		r.setI64(mandateLeftAt, m.Limit)
		r.setSlot(mandateAccountAt, a.at)
		r.setText(mandateNameAt, m.Name)
		r.setU32(mandateApprovedAt, b.approvalOf(&a, noSlot))
		b.mandateSlots[key] = at
		b.count(b.name(submitter), boundMandates, 1)
		if b.version >= 4 {
			b.showMandate(at)
		}
	}
	b.post(&a, 0)
	return OK
}

// spend takes an amount off what is left of a mandate, if the debit needed one.
func (b *book) spend(mandate slot, amount int64) {
	if mandate != noSlot {
		r := row(b.mandates.Write(mandate))
		r.setI64(mandateLeftAt, r.i64(mandateLeftAt)-amount)
		if b.version >= 4 {
			b.showMandate(mandate)
		}
	}
}
