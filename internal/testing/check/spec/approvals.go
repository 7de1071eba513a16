package spec

import (
	"cmp"
	"maps"
	"slices"

	"tally/internal/testing/check/record"
)

// Approval makes a command the approval of another's.
type Approval struct {
	Entry     uint64
	Submitter string
}

// Sender is the name for which an entry's command is booked.
func Sender(e record.Entry) string {
	if c, ok := Decode(e.Command); ok && e.Kind == record.KindCommand && c.Approves != nil {
		return c.Approves.Submitter
	}
	return e.Submitter
}

type rule struct {
	approver           string
	threshold, timeout int64
	everyone           []string // who has been its approver
}

// ruled is an account that is not issuing, or else an asset.
type ruled struct {
	account uint64
	asset   string
	ofAsset bool
}

type wait struct {
	entry                 uint64
	sender, text, essence string
	expires               int64
	rule                  *rule
	batch                 *batch // the last that had it as a line, from version 7 on
}

type approvals struct {
	rules            map[ruled]*rule
	waits            []*wait // oldest first
	waited           map[uint64]*rule
	approvedMandates map[grant]bool

	// Of the entry that is being applied:
	approver string
	lacking  []*rule
}

// MayHaveApproved reports whether an entry's command has waited under a rule of which a name was ever the approver.
func (l *Ledger) MayHaveApproved(name string, index uint64) bool {
	return l.waited[index] != nil && slices.Contains(l.waited[index].everyone, name)
}

func subject(a *record.Account) ruled {
	if a.Issuing {
		return ruled{asset: a.Asset, ofAsset: true}
	}
	return ruled{account: a.Number}
}

func (l *Ledger) consent(to ruled, above func(threshold int64) bool) Code {
	r := l.rules[to]
	if r == nil || r.approver == "" || !above(r.threshold) || r.approver == l.approver {
		return OK
	}
	l.lacking = append(l.lacking, r)
	return needsApproval
}

func (l *Ledger) consentTo(a *record.Account, amount int64) Code {
	return l.consent(subject(a), func(threshold int64) bool { return amount > threshold })
}

func (l *Ledger) underApprovedMandate(number uint64) bool {
	return l.now(number).Owner != l.submitter && l.approvedMandates[grant{number, l.submitter}]
}

func (l *Ledger) consentToDebit(number uint64, amount int64) Code {
	if l.underApprovedMandate(number) {
		return OK
	}
	return l.consentTo(l.now(number), amount)
}

// isApproving reports whether the present entry is from the approver of an account.
func (l *Ledger) isApproving(a *record.Account) bool {
	r := l.rules[subject(a)]
	return r != nil && l.approver != "" && r.approver == l.approver
}

func (l *Ledger) setApprover(c Command) Code {
	a := l.now(c.Account)
	if a == nil {
		return noAccount
	}
	setter := map[bool]string{true: l.issuer, false: a.Owner}[a.Issuing]
	code := cmp.Or(when(l.submitter != setter || c.Name == setter, denied), when(a.Closed, closed), when(c.Name != "" && l.unknown(c.Name), UnknownOwner),
		l.consent(subject(a), func(int64) bool { return true }))
	if code != OK {
		return code
	}
	r := cmp.Or(l.rules[subject(a)], new(rule))
	if r.approver != c.Name {
		l.forgetApprovals(subject(a))
	}
	*r, l.rules[subject(a)] = rule{c.Name, c.Amount, c.Number, append(r.everyone, c.Name)}, r
	l.move(c.Account, 0, 0)
	return OK
}

// forgetApprovals leaves a rule's holds and mandates as if nobody had approved them.
func (l *Ledger) forgetApprovals(of ruled) {
	for _, h := range l.standing {
		h.approved = h.approved && subject(l.now(h.From)) != of
	}
	maps.DeleteFunc(l.approvedMandates, func(g grant, _ bool) bool { return subject(l.now(g.account)) == of })
}

func (l *Ledger) waitUnder(name, text string) *wait {
	return l.findWait(func(w *wait) bool { return w.sender == name && w.text == text })
}

func (l *Ledger) liveWait(entry uint64) *wait {
	return l.findWait(func(w *wait) bool { return w.entry == entry && l.running() < w.expires })
}

func (l *Ledger) findWait(fits func(*wait) bool) *wait {
	if i := slices.IndexFunc(l.waits, fits); i >= 0 {
		return l.waits[i]
	}
	return nil
}

func (l *Ledger) beginWait(c Command) Code {
	first := l.lacking[0]
	if c.Op == OpSettle || first.approver == l.submitter || slices.ContainsFunc(l.lacking, func(r *rule) bool { return r.approver != first.approver }) {
		return needsApproval
	}
	l.leg = 0
	if own := slices.DeleteFunc(slices.Clone(l.waits), func(w *wait) bool { return w.sender != l.submitter }); uint64(len(own)) >= l.bound("holds") {
		return full
	}
	l.meet(l.submitter)
	l.waits = append(l.waits, &wait{l.index, l.submitter, c.Under.Text, c.essence(), l.endIn(first.timeout), first, nil})
	l.entry, l.waited[l.index] = l.index, first
	return Waiting
}

func (l *Ledger) endWait(w *wait) {
	l.waits = slices.DeleteFunc(l.waits, func(other *wait) bool { return other == w })
}

func (l *Ledger) refuseWait(w *wait) {
	l.endWait(w)
	l.meet(w.sender).refused[w.text] = refusal{entry: l.index}
}

func (l *Ledger) approve(c Command) Code {
	w := l.liveWait(c.Approves.Entry)
	if w == nil {
		return notWaiting
	}
	same := w.sender == c.Approves.Submitter && w.essence == c.essence()
	if code := cmp.Or(when(l.submitter != w.rule.approver || l.submitter == w.sender, denied), when(!same, notWaiting)); code != OK {
		return code
	}
	l.approver, l.submitter = l.submitter, w.sender
	paid, code := l.asPaid(c), l.bookUnder(c)
	if code == OK {
		l.endWait(w)
		delete(l.meet(w.sender).refused, w.text)
		l.noteByHand(paid)
	}
	return code
}

func (l *Ledger) reject(c Command) Code {
	w := l.liveWait(c.Account)
	if w == nil {
		return notWaiting
	}
	code := when(l.submitter != w.rule.approver && l.submitter != w.sender, denied)
	if code == OK {
		l.refuseWait(w)
	}
	return code
}

func (l *Ledger) expireWaits() {
	due := slices.DeleteFunc(slices.Clone(l.waits), func(w *wait) bool { return w.expires > l.running() })
	slices.SortStableFunc(due, func(a, b *wait) int { return cmp.Compare(a.expires, b.expires) })
	for _, w := range due[:min(len(due), 1024)] {
		l.refuseWait(w)
	}
}
