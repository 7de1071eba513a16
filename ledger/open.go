package ledger

import (
	"cmp"
	"math"

	"tally/machine"
)

// isNobody says that no owner has a name, so that whatever it is given would go to whoever is invited under it.
func (b *book) isNobody(name string) bool {
	return name != "" && b.step.Unknown != nil && b.step.Unknown(name)
}

func (b *book) open(submitter string, o Open) (result Result) {
	t, count := terms{owner: cmp.Or(o.Owner, submitter), asset: o.Asset, issuing: o.Issuing}, uint64(o.Count)
	last, privileged := o.Account+count-1, submitter == b.issuer
	switch {
	case !privileged && (o.Issuing || count > 1 || t.owner != submitter):
		return Result{Code: Denied}
	case b.version >= 6 && t.owner != submitter && !o.ToBeInvited && b.isNobody(t.owner):
		return Result{Code: UnknownOwner}
	case b.anyOpen(o.Account, last):
		return Result{Code: Exists}
	case !privileged && b.reservedForAnother(o.Account, submitter):
		return Result{Code: Reserved}
	case uint64(b.accounts.Len())+count > b.bounds[boundAllAccounts], !privileged && b.atBound(submitter, boundAccounts):
		return Result{Code: Full}
	case o.Amount > math.MaxInt64/int64(count):
		return Result{Code: Overflow}
	}
	if total := o.Amount * int64(count); total != 0 {
		from, open := b.find(o.From)
		if !open {
			return Result{Code: NoAccount}
		}
		mandate, code := b.authorize(submitter, &from)
		code = cmp.Or(code, checkRoute(&from, &account{terms: &t}, "", ""), b.checkDebit(&from, mandate, total), b.checkDebitConsent(&from, mandate, total))
		if code != OK {
			return Result{Code: code}
		}
		b.spend(mandate, total)
		result.Debited = b.post(&from, -total)
	}
	if !privileged {
		b.count(b.name(submitter), boundAccounts, 1)
	}
	shared := b.internTerms(t)
	b.enter(span{o.Account, last, b.accounts.Len()})
	for i := range count {
		b.appendAccount(o.Account+i, b.step.Index, o.Amount, shared)
	}
	b.fillGap(o.Account, last)
	if b.version >= 6 {
		b.addOwners()
		b.countAccounts(shared, count)
	}
	b.addLine(shared, machine.Line{Account: o.Account, More: o.Count - 1, Previous: b.step.Index, Change: o.Amount, Balance: o.Amount})
	return result
}

func (b *book) appendAccount(number, last uint64, balance int64, terms slot) {
	_, bytes := b.accounts.Append()
	r := row(bytes)
	r.setU64(keyAt, number)
	r.setU64(changedAt, last)
	r.setI64(accountBalanceAt, balance)
	r.setSlot(accountTermsAt, terms)
}

func (b *book) internTerms(t terms) slot {
	if at, known := b.termsSlots[t]; known {
		return at
	}
	at, bytes := b.terms.Append()
	r := row(bytes)
	r.setU64(keyAt, uint64(at)+1)
	r.setU64(changedAt, b.step.Index)
	if t.issuing {
		r[termsIssuingAt] = 1
	}
	r.setText(termsAssetAt, t.asset)
	r.setText(termsOwnerAt, t.owner)
	b.indexTerms(at, t)
	return at
}

func (b *book) indexTerms(at slot, t terms) {
	b.termsBySlot, b.termsSlots[t] = append(b.termsBySlot, &t), at
	b.useAsset(t.asset)
}
