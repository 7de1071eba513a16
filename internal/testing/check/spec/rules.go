package spec

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"tally/internal/testing/check/record"
)

// sum cannot overflow.
func sum(terms ...int64) *big.Int {
	total := new(big.Int)
	for _, term := range terms {
		total.Add(total, big.NewInt(term))
	}
	return total
}

func (l *Ledger) execute(c Command) Code {
	switch c.Op {
	case OpOpen:
		return l.open(c)
	case OpTransfer:
		return l.transfer(c.Leg)
	case OpLegs:
		return l.legs(c.Legs)
	case OpHold:
		return l.hold(c)
	case OpPost, OpVoid:
		return l.settle(c)
	case OpMandate:
		return l.mandate(c)
	case OpReturn:
		return l.payBack(c)
	case OpLimit, OpFreeze, OpClose:
		return l.control(c)
	case OpReserve:
		return l.reserve(c)
	case OpDefine:
		return l.define(c)
	case OpSpend:
		return l.spendTexts(c)
	case OpApprover:
		return l.setApprover(c)
	case OpPrepare, OpSettle:
		return l.cycleOp(c)
	case OpReject:
		return l.reject(c)
	case OpBeginFile:
		return l.beginFile(c)
	case OpBeginRun:
		return l.beginRun(c.Name, c.Run)
	case OpCloseBatch:
		return l.closeBatch(c.Name)
	default:
		return OK
	}
}

func (l *Ledger) route(leg Leg, to *record.Account) Code {
	from := l.now(leg.From)
	if from == nil || to == nil {
		return noAccount
	}
	return cmp.Or(when(from.Owner != l.submitter && l.Mandate(leg.From, l.submitter, latest) == nil, denied), state(from, to, leg.Payee, leg.In))
}

func state(from, to *record.Account, payee, asset string) Code {
	return cmp.Or(when(from.Closed || to.Closed, closed), when(from.Frozen || to.Frozen, frozen),
		when(from.Asset != to.Asset, wrongAsset), holding(from, asset), when(payee != "" && payee != to.Owner, wrongPayee))
}

func holding(a *record.Account, asset string) Code {
	return when(asset != "" && asset != a.Asset, wrongAsset)
}

func (l *Ledger) define(c Command) Code {
	places, defined := l.decimals[c.Asset]
	code := cmp.Or(when(l.submitter != l.issuer, denied), when(defined && places != c.Decimals, exists))
	if code == OK {
		l.decimals[c.Asset] = c.Decimals
	}
	return code
}

func (l *Ledger) debit(number uint64, amount int64) Code {
	return cmp.Or(l.mandated(number, amount), funds(l.now(number), amount))
}

func (l *Ledger) mandated(number uint64, amount int64) Code {
	return when(l.now(number).Owner != l.submitter && *l.Mandate(number, l.submitter, latest) < amount, overLimit)
}

func funds(a *record.Account, amount int64) Code {
	return cmp.Or(when(!a.Issuing && sum(a.Balance, -a.Held, a.Credit, -amount).Sign() < 0, overdraft), when(!sum(a.Balance, -a.Held, -amount).IsInt64(), overflow))
}

func (l *Ledger) credit(number uint64, amount int64) Code {
	return cmp.Or(l.size(amount), l.room(number, amount))
}

func (l *Ledger) room(number uint64, amount int64) Code {
	return when(!sum(l.now(number).Balance, amount).IsInt64(), overflow)
}

func (l *Ledger) size(amount int64) Code { return when(l.version >= 3 && amount > 1<<62, overflow) }

// spend uses up some of the submitter's mandate, if the debit needed one.
func (l *Ledger) spend(number uint64, amount int64) {
	if g := (grant{number, l.submitter}); l.now(number).Owner != l.submitter {
		l.mandates[g] = l.mandates[g].with(l.index, new(*l.mandates[g].at(latest)-amount))
	}
}

func (l *Ledger) open(c Command) Code {
	a := record.Account{Owner: cmp.Or(c.Name, l.submitter), Issuing: c.Flag, Asset: c.Asset, Balance: c.Amount, Last: l.index}
	count, client := uint64(c.Count), l.submitter != l.issuer
	claim := l.version == 3 && c.Plain && l.memoSize == 41 && c.Account >= 1<<63 && count == 1 && c.Name == "" && !c.Flag && c.Amount == 0 && c.From == 0
	code := when(client && (a.Issuing || count > 1 || a.Owner != l.submitter) || claim && l.now(c.Account) == nil && l.files[l.submitter] != nil, denied)
	code = cmp.Or(code, when(l.version >= 6 && a.Owner != l.submitter && !c.ToBeInvited && l.unknown(a.Owner), UnknownOwner))
	for i := range count {
		code = cmp.Or(code, when(l.now(c.Account+i) != nil, exists))
	}
	anothers := slices.ContainsFunc(l.ranges, func(r numbers) bool { return r.first <= c.Account && c.Account <= r.last && r.owner != l.submitter })
	code = cmp.Or(code, when(client && anothers, reserved), when(client && l.opened[l.submitter] >= l.bound("accounts"), full),
		when(c.Amount > math.MaxInt64/int64(count), overflow))
	total := c.Amount * int64(count)
	if code == OK && total > 0 {
		code = l.route(Leg{From: c.From}, &a)
	}
	if code == OK && total > 0 {
		code = cmp.Or(l.debit(c.From, total), l.consentToDebit(c.From, total))
	}
	if code != OK {
		return code
	}
	if total > 0 {
		l.spend(c.From, total)
		l.move(c.From, -total, 0)
	}
	for i := range count {
		a.Number = c.Account + i
		l.accounts[a.Number] = l.accounts[a.Number].with(l.index, new(a))
	}
	l.lines = append(l.lines, record.Line{Account: c.Account, More: c.Count - 1, Previous: l.index, Change: c.Amount, Balance: c.Amount})
	if client && l.secret != nil {
		l.opened[l.submitter]++
		l.meet(l.submitter)
	}
	if claim {
		l.meet(l.submitter)
	}
	return OK
}

func (l *Ledger) beginFile(c Command) Code {
	own, digest := l.files[l.submitter], [2]uint64{c.Account, c.Last}
	if lines, begun := own[digest]; begun {
		return when(lines != c.Count, invalid)
	} else if uint64(len(own)) >= l.bound("files") {
		return full
	}
	if own == nil {
		own = map[[2]uint64]uint32{}
	}
	own[digest], l.files[l.submitter] = c.Count, own
	l.meet(l.submitter)
	return OK
}

func (l *Ledger) transfer(leg Leg) Code {
	if code := l.route(leg, l.now(leg.To)); code != OK {
		return code
	}
	if code := cmp.Or(l.debit(leg.From, leg.Amount), l.credit(leg.To, leg.Amount), l.consentToDebit(leg.From, leg.Amount)); code != OK {
		return code
	}
	l.spend(leg.From, leg.Amount)
	l.move(leg.From, -leg.Amount, 0)
	l.move(leg.To, leg.Amount, 0)
	return OK
}

func (l *Ledger) legs(legs []Leg) Code {
	debits, credits, firstLeg := map[uint64]int64{}, map[uint64]int64{}, map[uint64]uint32{}
	var named []uint64
	for i, leg := range legs {
		l.leg = uint32(i + 1)
		fits := sum(debits[leg.From], leg.Amount).IsInt64() && sum(credits[leg.To], leg.Amount).IsInt64()
		if code := cmp.Or(l.route(leg, l.now(leg.To)), when(!fits, overflow)); code != OK {
			return code
		}
		debits[leg.From] += leg.Amount
		credits[leg.To] += leg.Amount
		for _, number := range []uint64{leg.From, leg.To} {
			if firstLeg[number] == 0 {
				firstLeg[number], named = l.leg, append(named, number)
			}
		}
	}
	taken := l.takenBy(legs)
	checked := slices.Clone(named)
	if l.version >= 3 {
		pays := func(number uint64) bool { return taken[number] > 0 }
		payers := slices.DeleteFunc(slices.Clone(named), func(number uint64) bool { return !pays(number) })
		checked = append(payers, slices.DeleteFunc(checked, func(number uint64) bool { return credits[number] <= debits[number] })...)
	}
	for i, number := range checked {
		l.leg = firstLeg[number]
		var code Code
		net := credits[number] - debits[number]
		if taken[number] > 0 && slices.Index(checked, number) == i {
			code = l.mandated(number, taken[number])
			if net < 0 {
				code = cmp.Or(code, funds(l.now(number), -net))
			}
		} else {
			code = l.credit(number, net)
		}
		if code != OK {
			return code
		}
	}
	l.leg = 0
	issued := map[string]int64{}
	for _, number := range named {
		owed := taken[number]
		if a := l.now(number); l.version >= 7 && a.Issuing && owed > 0 && !l.underApprovedMandate(number) {
			if total := sum(issued[a.Asset], owed); total.IsInt64() {
				owed = total.Int64()
			} else {
				owed = math.MaxInt64
			}
			issued[a.Asset] = owed
		}
		if owed > 0 && l.consentToDebit(number, owed) != OK {
			l.leg = cmp.Or(l.leg, firstLeg[number])
		}
	}
	if l.leg != 0 {
		return needsApproval
	}
	for _, number := range named {
		if taken[number] > 0 {
			l.spend(number, taken[number])
		}
		l.move(number, credits[number]-debits[number], 0)
	}
	return OK
}

// takenBy gives each account's net debits. From version 7 on, an ordinary account has one to issuing accounts and one to the others.
func (l *Ledger) takenBy(legs []Leg) map[uint64]int64 {
	type side struct {
		account     uint64
		withIssuing bool
	}
	sideOf := func(own, other uint64) side {
		return side{own, l.version >= 7 && !l.now(own).Issuing && l.now(other).Issuing}
	}
	debits, taken := map[side]int64{}, map[uint64]int64{}
	for _, leg := range legs {
		debits[sideOf(leg.From, leg.To)] += leg.Amount
		debits[sideOf(leg.To, leg.From)] -= leg.Amount
	}
	for s, net := range debits {
		taken[s.account] += max(net, 0)
	}
	return taken
}

func (l *Ledger) hold(c Command) Code {
	if code := l.route(c.Leg, l.now(c.To)); code != OK {
		return code
	}
	var own uint64
	for _, h := range l.standing {
		if h.Placer == l.submitter {
			own++
		}
	}
	if code := cmp.Or(l.debit(c.From, c.Amount), when(!sum(l.now(c.From).Held, c.Amount).IsInt64(), overflow), l.size(c.Amount), when(own >= l.bound("holds"), full),
		l.consentToDebit(c.From, c.Amount)); code != OK {
		return code
	}
	h := &Hold{Leg: c.Leg, Index: l.index, Placer: l.submitter, Expires: l.time + c.Number, ends: l.endIn(c.Number), Named: l.version >= 4}
	h.approved = l.isApproving(l.now(c.From)) || l.underApprovedMandate(c.From)
	l.holds[l.index], l.standing = l.holds[l.index].with(l.index, h), append(l.standing, h)
	l.meet(l.submitter)
	l.spend(c.From, c.Amount)
	l.move(c.From, 0, c.Amount)
	l.move(c.To, 0, 0)
	return OK
}

// settle posts a hold, or voids it, which pays nothing.
func (l *Ledger) settle(c Command) Code {
	h := l.FindHold(c.Account, cmp.Or(c.Name, l.submitter), c.Earlier.Text, latest)
	if h == nil || l.running() >= h.ends || l.version >= 6 && c.Earlier.Text == "" {
		return noHold
	}
	code := when(l.submitter != h.Placer && l.submitter != l.now(h.To).Owner && l.submitter != l.issuer, denied)
	if c.Op == OpPost {
		code = cmp.Or(when(l.submitter != h.Placer, denied), when(c.Number > h.Amount, overLimit), state(l.now(h.From), l.now(h.To), "", c.In), l.room(h.To, c.Number))
		if !h.approved {
			code = cmp.Or(code, l.consentTo(l.now(h.From), c.Number))
		}
	}
	if code == OK {
		l.end(h)
		l.move(h.From, -c.Number, -h.Amount)
		l.move(h.To, c.Number, 0)
		if l.version >= 6 {
			l.ends = h.From ^ h.To
		}
	}
	return code
}

func (l *Ledger) end(h *Hold) {
	l.holds[h.Index] = l.holds[h.Index].with(l.index, nil)
	l.standing = slices.DeleteFunc(l.standing, func(other *Hold) bool { return other == h })
	if b := h.outlasts; b != nil {
		n := l.names[h.Placer]
		n.bookings[b.Text] = n.bookings[b.Text].with(l.index, nil)
	}
}

func (l *Ledger) expire() {
	due := slices.DeleteFunc(slices.Clone(l.standing), func(h *Hold) bool { return h.ends > l.running() })
	slices.SortStableFunc(due, func(a, b *Hold) int { return cmp.Compare(a.ends, b.ends) })
	freed := map[uint64]int64{}
	for _, h := range due[:min(len(due), 1024)] {
		freed[h.From] += h.Amount
		l.end(h)
	}
	for number, amount := range freed {
		l.move(number, 0, -amount)
	}
}

func (l *Ledger) mandate(c Command) Code {
	a, g := l.now(c.Account), grant{c.Account, c.Name}
	if a == nil {
		return noAccount
	}
	var granted uint64
	for other, left := range l.mandates {
		if left.at(latest) != nil && l.now(other.account).Owner == a.Owner {
			granted++
		}
	}
	var left *int64
	code := cmp.Or(when(a.Owner != l.submitter, denied), when(c.Number > 0 && a.Closed, closed), holding(a, c.In))
	if c.Number > 0 {
		left, code = &c.Number, cmp.Or(code, when(l.version >= 7 && l.unknown(c.Name), UnknownOwner), when(l.mandates[g].at(latest) == nil && granted >= l.bound("mandates"), full))
	}
	if code = cmp.Or(code, l.consentTo(a, c.Number)); code != OK {
		return code
	}
	if l.approvedMandates[g] = l.isApproving(a); left != nil {
		l.meet(a.Owner)
		l.meet(c.Name)
	}
	l.mandates[g] = l.mandates[g].with(l.index, left)
	l.move(c.Account, 0, 0)
	return OK
}

func (l *Ledger) payBack(c Command) Code {
	payer, payee := l.now(c.From), l.now(c.To)
	switch {
	case payer == nil || payee == nil:
		return noAccount
	case payee.Owner != l.submitter && (payer.Owner != l.submitter || payee.Owner != c.Name):
		return denied
	}
	payment := l.Booking(c.Name, c.Earlier.Text, latest)
	if payment == nil || payment.essence != (Command{Op: OpTransfer, Leg: c.Leg, Under: &c.Earlier}).essence() {
		return noPayment
	}
	code := cmp.Or(when(c.Number > c.Amount-payment.returned, overLimit), state(payee, payer, "", c.In), funds(payee, c.Number), l.credit(c.From, c.Number), l.consentTo(payee, c.Number))
	if code == OK {
		payment.returned += c.Number
		l.move(c.To, -c.Number, 0)
		l.move(c.From, c.Number, 0)
	}
	return code
}

func (l *Ledger) control(c Command) Code {
	a := l.now(c.Account)
	if code := cmp.Or(when(l.submitter != l.issuer, denied), when(a == nil, noAccount)); code != OK {
		return code
	}
	if code := cmp.Or(when(a.Closed, closed), holding(a, c.In), when(c.Op == OpClose && (a.Balance != 0 || a.Held != 0), notEmpty)); code != OK {
		return code
	}
	raises := func(threshold int64) bool { return c.Op == OpLimit && c.Number > max(a.Credit, threshold) }
	if code := l.consent(ruled{asset: a.Asset, ofAsset: true}, raises); code != OK {
		return code
	}
	l.touch(c.Account, func(a *record.Account) {
		if c.Op == OpLimit {
			a.Credit = c.Number
		} else {
			a.Frozen, a.Closed = c.Flag, c.Op == OpClose
		}
	})
	return OK
}

func (l *Ledger) reserve(c Command) Code {
	others := slices.DeleteFunc(slices.Clone(l.ranges), func(r numbers) bool { return r.first == c.Account && r.last == c.Last })
	overlaps := slices.ContainsFunc(others, func(r numbers) bool { return r.first <= c.Last && c.Account <= r.last })
	isNew := !c.Flag && len(others) == len(l.ranges)
	nobody := l.version >= 7 && !c.Flag && c.Name != "" && l.unknown(c.Name)
	if code := cmp.Or(when(l.submitter != l.issuer, denied), when(nobody, UnknownOwner), when(overlaps, exists), when(isNew && uint64(len(others)) >= l.bound("ranges"), full)); code != OK {
		return code
	}
	l.ranges = others
	if !c.Flag {
		l.ranges = append(others, numbers{c.Account, c.Last, c.Name})
		l.meet(c.Name)
	}
	return OK
}
