package client

import (
	"fmt"

	"tally/ledger"
	"tally/verify"
)

// Statement says whose history an [Evidence] holds, in a statement that the second release exported. Its entries are oldest first.
type Statement struct {
	Account uint64 `json:"account"`
	// Opening is the balance before the first entry, which is zero if that entry opens the account.
	// Otherwise it is the node's word.
	Opening int64 `json:"opening_balance"`
	Closing int64 `json:"closing_balance"`
}

// Lines checks that the records are an unbroken history which leads from the opening balance to the closing one.
func (s Statement) Lines(records []Record) ([]Movement, error) {
	lines := make([]Movement, len(records))
	balance := s.Opening
	for i, r := range records {
		step, err := ledger.Follow(s.Account, r.Entry.Command, r.Result)
		switch {
		case err != nil:
			return nil, fmt.Errorf("entry %d: %w", r.Index, err)
		case r.Entry.Kind != verify.KindCommand,
			i > 0 && (step.Opened || step.Previous != records[i-1].Index || r.Index <= step.Previous):
			return nil, fmt.Errorf("entry %d does not follow the one before it in the history of account %d", r.Index, s.Account)
		case step.Opened && s.Opening != 0:
			return nil, fmt.Errorf("account %d has a balance of %d before it is opened", s.Account, s.Opening)
		}
		balance += step.Change
		lines[i] = Movement{Record: r, Step: step, Balance: balance, Proved: r.State != nil}
	}
	if balance != s.Closing {
		return nil, fmt.Errorf("the entries of account %d lead to a balance of %d, not %d", s.Account, balance, s.Closing)
	}
	return lines, nil
}
