package ledger

import "tally/machine"

// account is an open account as a command finds it. It is good until the account is written.
type account struct {
	at  slot
	row row
	*terms
	extras
}

func (a *account) balance() int64 { return a.row.i64(accountBalanceAt) }
func (a *account) view() Account  { return viewAccount(a.row, *a.terms, a.extras) }

func (b *book) find(number uint64) (account, bool) {
	at, open := b.slotOf(number)
	if !open {
		return account{}, false
	}
	return b.account(at), true
}

func (b *book) account(at slot) (a account) {
	a.load(b, at)
	return a
}

// load fills an empty account in place, since copying one makes a transfer wait for all its writes so far.
func (a *account) load(b *book, at slot) {
	r := row(b.accounts.Read(at))
	a.at, a.row, a.terms = at, r, b.termsBySlot[r.slot(accountTermsAt)]
	if own := r.slot(accountExtrasAt); own != noSlot {
		a.extras = readExtras(b.extras.Read(own))
	}
}

// post adds to a balance, gives the account its line, and returns the index of its entry before this one.
// An entry posts to an account at most once.
func (b *book) post(a *account, change int64) (previous uint64) {
	r := row(b.accounts.Write(a.at))
	previous, balance := r.u64(changedAt), a.balance()+change
	r.setU64(changedAt, b.step.Index)
	r.setI64(accountBalanceAt, balance)
	b.addLine(r.slot(accountTermsAt), machine.Line{Account: r.u64(keyAt), Previous: previous, Change: change, Balance: balance, Held: a.held})
	return previous
}

// postExtras is post for an account whose extras the caller has changed.
func (b *book) postExtras(a *account, change int64) {
	at := a.row.slot(accountExtrasAt)
	if at == noSlot {
		at, _ = b.extras.Add()
		row(b.accounts.Write(a.at)).setSlot(accountExtrasAt, at)
	}
	r := row(b.extras.Write(at))
	r.setU64(keyAt, a.row.u64(keyAt))
	r.setU64(changedAt, b.step.Index)
	r.setI64(extrasHeldAt, a.held)
	r.setI64(extrasCreditAt, a.credit)
	r[extrasStatusAt] = a.status
	if a.hasRule {
		r[extrasRuleAt] = 1
	}
	b.post(a, change)
}

// govern finds an account that the issuer is about to change.
func (b *book) govern(submitter string, number uint64) (account, Code) {
	a, open := b.find(number)
	switch {
	case submitter != b.issuer:
		return a, Denied
	case !open:
		return a, NoAccount
	case a.status == statusClosed:
		return a, Closed
	}
	return a, OK
}

func (b *book) setLimit(submitter string, l Limit) Code {
	a, code := b.govern(submitter, l.Account)
	switch {
	case code != OK:
		return code
	case !a.holds(l.Asset):
		return WrongAsset
	case l.Credit > a.credit && b.checkConsent(b.assetRules[a.asset], l.Credit) != OK: // Credit is new money too.
		return NeedsApproval
	}
	a.credit = l.Credit
	b.postExtras(&a, 0)
	return OK
}

func (b *book) freeze(submitter string, f Freeze) Code {
	a, code := b.govern(submitter, f.Account)
	if code == OK {
		a.status = statusActive
		if f.Frozen {
			a.status = statusFrozen
		}
		b.postExtras(&a, 0)
	}
	return code
}

func (b *book) close(submitter string, c Close) Code {
	a, code := b.govern(submitter, c.Account)
	switch {
	case code != OK:
		return code
	case a.balance() != 0 || a.held != 0:
		return NotEmpty
	}
	a.status = statusClosed
	b.postExtras(&a, 0)
	return OK
}
