package ledger

import (
	"fmt"

	"tally/machine"
)

// Step is one entry of an account's history.
type Step struct {
	// Command is nil if the reader may see only the account's line.
	Command Command
	// Change is what the entry added to the balance.
	Change int64
	// Opened is set on the account's first entry. Any other has the index of the one before in Previous.
	Opened   bool
	Previous uint64
}

// Follow reads one entry of an account's history from its command and result. A history starts
// at Account.Last and follows Previous until Opened. It fails if the entry did not touch the account.
// Only opens and transfers of the first encoding hold such links. Under rules 2 every entry has lines.
func Follow(account uint64, command, result []byte) (Step, error) {
	c, err := ParseCommand(command)
	if err != nil {
		return Step{}, err
	}
	r, err := ParseResult(result)
	if err != nil {
		return Step{}, err
	}
	change, touched := c.Change(account)
	if !touched || r.Code != OK || NeedsRules2(command) {
		return Step{}, fmt.Errorf("the entry is not in the history of account %d", account)
	}
	step := Step{Command: c, Change: change}
	_, opens := c.(Open)
	switch {
	case change < 0:
		step.Previous = r.Debited
	case opens:
		step.Opened = true
	default:
		step.Previous = r.Credited
	}
	return step, nil
}

// FollowLine reads one entry of an account's history from its line. The command is nil if the reader may not see it.
// It fails if the line is another account's, or the command cannot have given it.
func FollowLine(account, index uint64, line machine.Line, command []byte) (Step, error) {
	step := Step{Change: line.Change, Opened: line.Previous == index}
	if !step.Opened {
		step.Previous = line.Previous
	}
	fits := line.Covers(account) && (!step.Opened || line.Balance == line.Change)
	if command != nil {
		var err error
		if step.Command, err = ParseCommand(command); err != nil {
			return Step{}, err
		}
		switch plain, _ := Unwrap(step.Command); plain.(type) {
		case Post, Void, Settle:
		default:
			change, touched := plain.Change(account)
			fits = fits && touched && change == line.Change
		}
	}
	if !fits {
		return Step{}, fmt.Errorf("the entry is not in the history of account %d with that line", account)
	}
	return step, nil
}

// After gives the account as an entry of its history leaves it, but for the number and owner of a new one.
// The step needs its command only if it opens the account or changes no balance.
func (a Account) After(index uint64, line machine.Line, step Step) Account {
	a.Last, a.Balance, a.Held = index, line.Balance, line.Held
	switch plain, _ := Unwrap(step.Command); c := plain.(type) {
	case Open:
		if step.Opened {
			a.Asset, a.Issuing = c.Asset, c.Issuing
		}
	case Limit:
		a.Credit = c.Credit
	case Freeze:
		a.Frozen = c.Frozen
	case Close:
		a.Frozen, a.Closed = false, true
	}
	return a
}

// IsLegs says whether a command has several legs, which the owners of their accounts may not see.
func IsLegs(command []byte) bool {
	if !NeedsRules2(command) {
		return false
	}
	c, _ := ParseCommand(command)
	plain, _ := Unwrap(c)
	_, legs := plain.(Legs)
	return legs
}
