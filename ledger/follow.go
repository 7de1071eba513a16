package ledger

import "fmt"

// Step is one entry of an account's history.
type Step struct {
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
