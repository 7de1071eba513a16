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
)

type rule struct {
	at        slot
	approver  string // empty once it is removed
	threshold int64
	timeout   int64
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

// checkDebitConsent lets a debit pass under a mandate that an approver has agreed to.
func (b *book) checkDebitConsent(from *account, mandate slot, amount int64) Code {
	if !from.issuing && !from.hasRule || b.isApprovedMandate(mandate) {
		return OK
	}
	return b.checkConsent(b.ruleOf(from), amount)
}

func (b *book) isApprovedMandate(mandate slot) bool {
	return mandate != noSlot && b.mandates.Read(mandate)[mandateApprovedAt] != 0
}

// approvedByte marks a hold or mandate that an account's approver has agreed to.
func (b *book) approvedByte(a *account, mandate slot) byte {
	if r := b.ruleOf(a); r != nil && r.approver != "" && r.approver == b.consent.given || b.isApprovedMandate(mandate) {
		return 1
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
	case c.Name != "" && b.step.Unknown != nil && b.step.Unknown(c.Name):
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
	clear(r[ruleThresholdAt:])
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
	*own = rule{at, r.text(ruleApproverAt, MaxName), r.i64(ruleThresholdAt), r.i64(ruleTimeoutAt)}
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
