package ledger

import "math"

// position is what the legs of one command do to an account.
type position struct {
	account
	mandate         slot
	debits, credits int64
	issued          int64  // the part of its net change that is with issuing accounts; see taken
	leg             uint32 // the first that names it
}

// taken is what the legs need of the account's mandate and approver: its net debit. From version 7 on, what an ordinary
// account has with issuing accounts is netted apart. A cycle does not count that, so to net both would move a position for free.
func (p *position) taken() int64 { return max(0, -p.issued) + max(0, p.debits-p.credits+p.issued) }

// checkLegsConsent adds up what is taken from an asset's issuing accounts, from version 7 on, since one threshold covers them all.
func (b *book) checkLegsConsent(positions []position) (lacking Result) {
	issuedUnder := map[*rule]int64{}
	for i := range positions {
		p := &positions[i]
		taken, r := p.taken(), b.ruleOf(&p.account)
		if taken == 0 || r == nil || b.isApprovedMandate(r, p.mandate) {
			continue
		}
		if p.issuing && b.version >= 7 {
			taken += min(issuedUnder[r], math.MaxInt64-taken)
			issuedUnder[r] = taken
		}
		if b.checkConsent(r, taken) != OK && lacking.Code == OK {
			lacking = Result{Code: NeedsApproval, Leg: p.leg}
		}
	}
	return lacking
}

func (b *book) bookLegs(submitter string, legs Legs) Result {
	var positions []position
	places := make(map[slot]int, min(len(legs), 64))
	place := func(a account, leg int) int {
		i, known := places[a.at]
		if !known {
			i, places[a.at] = len(positions), len(positions)
			positions = append(positions, position{account: a, mandate: noSlot, leg: uint32(leg + 1)})
		}
		return i
	}
	for i, leg := range legs {
		var r route
		if code := r.find(b, submitter, leg); code != OK {
			return Result{Code: code, Leg: uint32(i + 1)}
		}
		payer, payee := place(r.from, i), place(r.to, i)
		from, to := &positions[payer], &positions[payee]
		if max(from.debits, to.credits) > math.MaxInt64-leg.Amount {
			return Result{Code: Overflow, Leg: uint32(i + 1)}
		}
		from.mandate, from.debits, to.credits = r.mandate, from.debits+leg.Amount, to.credits+leg.Amount
		switch {
		case b.version < 7, from.issuing == to.issuing:
		case from.issuing:
			to.issued += leg.Amount
		default:
			from.issued -= leg.Amount
		}
	}
	for i := range positions {
		p := &positions[i]
		var code Code
		if net := p.credits - p.debits; b.exceeds(p.mandate, p.taken()) {
			code = OverLimit
		} else if net < 0 {
			code = b.checkDebit(&p.account, noSlot, -net)
		} else if b.version < 3 {
			code = b.checkCredit(&p.account, net)
		}
		if code != OK {
			return Result{Code: code, Leg: p.leg}
		}
	}
	// A credit's check tells of another's balance, so only a submitter that has the funds may get as far.
	for i := range positions {
		if p := &positions[i]; p.credits > p.debits && b.checkCredit(&p.account, p.credits-p.debits) != OK {
			return Result{Code: Overflow, Leg: p.leg}
		}
	}
	if lacking := b.checkLegsConsent(positions); lacking.Code != OK {
		return lacking
	}
	for i := range positions {
		p := &positions[i]
		if taken := p.taken(); taken > 0 {
			b.spend(p.mandate, taken)
		}
		b.post(&p.account, p.credits-p.debits)
	}
	return Result{}
}
