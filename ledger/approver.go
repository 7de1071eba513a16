package ledger

import (
	"fmt"
	"time"

	"tally/internal/base/wire"
	"tally/machine"
)

// A rule is an account's approver, or an asset's. Its row stays when the approver is removed, since commands may still wait on it.
const (
	ruleWidth       = 128
	ruleAccountAt   = 0 // for an asset's, the issuing account on which it was first set
	ruleThresholdAt = 8
	ruleTimeoutAt   = 16
	ruleApproverAt  = 24
	ruleTenureAt    = 96
)

type rule struct {
	at        slot
	approver  string // empty once it is removed
	threshold int64
	timeout   int64
	tenure    uint32 // counts the changes of approver, so that what one has approved does not bind the next
}

// ruleIndex is derived from the rules' rows.
type ruleIndex struct {
	accountRules map[slot]*rule
	assetRules   map[string]*rule
	rulesBySlot  []*rule
}

// consent is what the command that is being judged has of a second name, and what it lacks.
type consent struct {
	given      string // the approver that has sent it
	wanted     *rule  // the first whose approver it lacks
	cannotWait bool   // as when it lacks another approver too
}

// ruleOf may give nil. A flag in the account's extras spares all other accounts the look-up.
func (b *book) ruleOf(a *account) *rule {
	switch {
	case a.issuing:
		return b.assetRules[a.asset]
	case a.hasRule:
		return b.accountRules[a.at]
	}
	return nil
}

// checkConsent must be a command's last check, since only a sound one should wait.
func (b *book) checkConsent(r *rule, amount int64) Code {
	if r == nil || amount <= r.threshold {
		return OK
	}
	return b.askApprover(r)
}

// askApprover is the one place that asks for a second name.
func (b *book) askApprover(r *rule) Code {
	if r == nil || r.approver == "" || r.approver == b.consent.given {
		return OK
	}
	if b.consent.wanted == nil {
		b.consent.wanted = r
	}
	b.consent.cannotWait = b.consent.cannotWait || b.consent.wanted.approver != r.approver
	return NeedsApproval
}

// checkDebitConsent lets a debit pass under a mandate that the present approver has agreed to.
func (b *book) checkDebitConsent(from *account, mandate slot, amount int64) Code {
	if r := b.ruleOf(from); r != nil && !b.isApprovedMandate(r, mandate) {
		return b.checkConsent(r, amount)
	}
	return OK
}

// approvedIn judges what a hold's or mandate's row has kept of [book.approvalOf]. The rule may be nil.
func (r *rule) approvedIn(tenure uint32) bool { return r != nil && tenure != 0 && tenure == r.tenure }

func (b *book) isApprovedMandate(r *rule, mandate slot) bool {
	return mandate != noSlot && r.approvedIn(row(b.mandates.Read(mandate)).u32(mandateApprovedAt))
}

// approvalOf gives the tenure of an account's approver if it has agreed to a new hold or mandate, and otherwise zero.
func (b *book) approvalOf(a *account, mandate slot) uint32 {
	if r := b.ruleOf(a); r != nil && (r.approver != "" && r.approver == b.consent.given || b.isApprovedMandate(r, mandate)) {
		return r.tenure
	}
	return 0
}

func (b *book) setApprover(submitter string, c Approver) Code {
	a, open := b.find(c.Account)
	if !open {
		return NoAccount
	}
	setter := a.owner
	if a.issuing {
		setter = b.issuer
	}
	switch {
	case submitter != setter || c.Name == setter:
		return Denied
	case a.status == statusClosed:
		return Closed
	case b.isNobody(c.Name):
		return UnknownOwner
	}
	old := b.ruleOf(&a)
	if code := b.askApprover(old); code != OK {
		return code
	}
	var at slot
	if old != nil {
		at = old.at
	} else {
		at, _ = b.rules.Append()
		row(b.rules.Write(at)).setSlot(ruleAccountAt, a.at)
	}
	r := row(b.rules.Write(at))
	if r.text(ruleApproverAt, MaxName) != c.Name {
		r.increment(ruleTenureAt)
	}
	clear(r[ruleThresholdAt:ruleTenureAt])
	r.setI64(ruleThresholdAt, c.Threshold)
	r.setI64(ruleTimeoutAt, c.Timeout.Milliseconds())
	r.setText(ruleApproverAt, c.Name)
	b.indexRule(at, r)
	a.hasRule = !a.issuing
	b.postExtras(&a, 0)
	return OK
}

func (b *book) indexRule(at slot, r row) {
	if int(at) == len(b.rulesBySlot) {
		b.rulesBySlot = append(b.rulesBySlot, new(rule))
	}
	own := b.rulesBySlot[at]
	*own = rule{at, r.text(ruleApproverAt, MaxName), r.i64(ruleThresholdAt), r.i64(ruleTimeoutAt), r.u32(ruleTenureAt)}
	if a := b.account(r.slot(ruleAccountAt)); a.issuing {
		b.assetRules[a.asset] = own
	} else {
		b.accountRules[a.at] = own
	}
}

// ApproverQuery asks for the rule that holds for an account. Its owner and its approver may, and for an issuing account the issuer.
// ParseApprover reads the answer, whose Name is empty if there is none.
func ApproverQuery(account uint64) []byte {
	w := newQuery(queryApprover)
	w.U64(account)
	return w
}

// ParseApprover decodes the answer to an ApproverQuery.
func ParseApprover(answer []byte) (Approver, error) {
	r := wire.NewReader(answer)
	if r.U8() != opApprover {
		r.Fail("it is not an approver")
	}
	a := readApprover(r)
	return a, r.Done()
}

func (b *book) answerApprover(caller machine.Caller, number uint64) ([]byte, error) {
	a, open := b.find(number)
	if !open {
		return nil, fmt.Errorf("%w: account %d is not open", machine.ErrNotFound, number)
	}
	answer := Approver{Account: number}
	if r := b.ruleOf(&a); r != nil {
		answer = Approver{number, r.approver, r.threshold, time.Duration(r.timeout) * time.Millisecond}
	}
	if !isAmong(caller, a.owner, answer.Name) && (!a.issuing || caller.Name != b.issuer) {
		return nil, fmt.Errorf("%w: account %d has another owner", machine.ErrDenied, number)
	}
	return appendBody(nil, answer), nil
}
