package ledger

import (
	"cmp"
	"slices"

	"tally/machine"
	"tally/verify"
)

// Posting is one account's side of a payment, or of an entry that touched the account and paid nothing, such as a hold or its expiry.
// An entry's postings sum to zero, and those of one account to its line's change.
type Posting struct {
	Account uint64
	// More is how many of the next account numbers have this very posting too, as after an [Open] of several.
	More uint32
	// Leg counts from 1 in [Legs], and is otherwise zero.
	Leg uint32
	// Amount is what was added to the balance.
	Amount int64
	// Counterparty is the account on the other side. It is nil if there are none or several, or it is not known.
	Counterparty *uint64
	// Asset is left empty by [Postings], since only the state knows it.
	Asset string
	// Balance and Held are the account's after the whole entry. Lined is false before the switch, where they are not known.
	Balance, Held int64
	Lined         bool
}

// Postings decodes what an entry did, from what the ledger has recorded of it. So it repeats none of the rules.
// The command is nil if the entry has none, or the reader may not see it. The outcome may have only the lines that the reader may see.
func Postings(c Command, outcome verify.Outcome) []Posting {
	plain, _ := Unwrap(c)
	lined := outcome.Stamped || len(outcome.Lines) > 0
	if !lined {
		outcome.Lines = linesBeforeSwitch(plain, outcome.Result)
	}
	postings := make([]Posting, 0, len(outcome.Lines))
	if legs, several := plain.(Legs); several {
		for i, leg := range legs {
			for _, account := range [...]uint64{leg.From, leg.To} {
				if line, seen := outcome.Line(account); seen {
					amount, _ := leg.Change(account)
					postings = append(postings, Posting{account, 0, uint32(i + 1), amount, leg.other(account), "", line.Balance, line.Held, true})
				}
			}
		}
		return postings
	}
	for i, line := range outcome.Lines {
		other := Counterparty(line.Account, plain, outcome.Result)
		if endsHold(plain) && len(outcome.Lines) == 2 { // which serves before version 6 too
			other = new(outcome.Lines[1-i].Account)
		}
		postings = append(postings, Posting{line.Account, line.More, 0, line.Change, other, "", line.Balance, line.Held, lined})
	}
	return postings
}

// linesBeforeSwitch have only their accounts and changes.
func linesBeforeSwitch(c Command, result []byte) (lines []machine.Line) {
	if r, err := ParseResult(result); err != nil || r.Code != OK {
		return nil
	}
	switch c := c.(type) {
	case Transfer:
		lines = []machine.Line{{Account: c.From}, {Account: c.To}}
	case Open:
		if lines = []machine.Line{{Account: c.Account, More: max(c.Count, 1) - 1}}; c.Amount != 0 {
			lines = append(lines, machine.Line{Account: c.From})
		}
	}
	for i := range lines {
		lines[i].Change, _ = c.Change(lines[i].Account)
	}
	slices.SortFunc(lines, func(a, b machine.Line) int { return cmp.Compare(a.Account, b.Account) })
	return lines
}

// Counterparty gives the account on the other side of a booked command that touched an account.
// It is nil if there are none or several, and for a [Post] or [Void] from before version 6.
func Counterparty(account uint64, c Command, result []byte) *uint64 {
	switch plain, _ := Unwrap(c); c := plain.(type) {
	case Transfer:
		return c.other(account)
	case Hold:
		return c.transfer().other(account)
	case Return:
		return c.transfer().other(account)
	case Legs:
		return c.other(account)
	case Open:
		if c.Amount != 0 && account != c.From {
			return &c.From
		} else if c.Amount != 0 && c.Count <= 1 {
			return &c.Account
		}
	case Post, Void:
		if r, err := ParseResult(result); err == nil && r.Code == OK && r.Refusal != 0 {
			return new(r.Refusal ^ account)
		}
	}
	return nil
}

func (t Transfer) other(account uint64) *uint64 {
	switch account {
	case t.From:
		return new(t.To)
	case t.To:
		return new(t.From)
	}
	return nil
}

func (l Legs) other(account uint64) (only *uint64) {
	for _, leg := range l {
		switch other := leg.other(account); {
		case other == nil:
		case only != nil && *only != *other:
			return nil
		default:
			only = other
		}
	}
	return only
}

func endsHold(plain Command) bool {
	switch plain.(type) {
	case Post, Void:
		return true
	}
	return false
}

// ReferenceOf is the text that a command's postings go by: its own reference, or else that of the hold or payment that it names.
func ReferenceOf(c Command) string {
	plain, own := Unwrap(c)
	switch c := plain.(type) {
	case Post:
		return cmp.Or(own.Text, c.Hold.Reference)
	case Void:
		return cmp.Or(own.Text, c.Hold.Reference)
	case Return:
		return cmp.Or(own.Text, c.Payment.Reference.Text)
	}
	return own.Text
}
