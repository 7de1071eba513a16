package client

import (
	"context"
	"fmt"
	"slices"

	"tally/ledger"
	"tally/verify"
)

// MaxStatement is the most entries in one statement.
const MaxStatement = 200_000

// Statement says whose history an [Evidence] holds. Its entries are oldest first.
type Statement struct {
	Account uint64 `json:"account"`
	// Opening is the balance before the first entry, which is zero if that entry opens the account.
	// Otherwise it is the node's word.
	Opening int64 `json:"opening_balance"`
	Closing int64 `json:"closing_balance"`
}

// StatementLine is one entry of a statement, with the balance that it left.
type StatementLine struct {
	Movement
	Balance int64
}

// Lines checks that the records are an unbroken history which leads from the opening balance to the closing one.
func (s Statement) Lines(records []Record) ([]StatementLine, error) {
	lines := make([]StatementLine, len(records))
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
		lines[i] = StatementLine{Movement{r, step}, balance}
	}
	if balance != s.Closing {
		return nil, fmt.Errorf("the entries of account %d lead to a balance of %d, not %d", s.Account, balance, s.Closing)
	}
	return lines, nil
}

// StatementQuery asks for an account's statement.
type StatementQuery struct {
	Account uint64
	// Since leaves out the entries below this index, except the account's newest.
	Since uint64
	// Progress, unless it is nil, is told how many entries have been read.
	Progress func(entries int)
}

// Statement reads an account's history, with memos and proofs, as evidence.
func (r *Reader) Statement(ctx context.Context, query StatementQuery, fresh Freshness) (Evidence, error) {
	next := HistoryQuery{Account: query.Account, Limit: 1000, Memos: true, ProveResults: true}
	statement := Statement{Account: query.Account}
	var records []Record
	for len(records) == 0 || next.Start != nil && *next.Start >= query.Since {
		page, err := r.History(ctx, next, fresh)
		if err != nil {
			return Evidence{}, err
		}
		if len(records) == 0 {
			statement.Opening, statement.Closing = page.Account.Balance, page.Account.Balance
			fresh = Freshness{MinIndex: page.Verified.Index}
		}
		for _, m := range page.Movements {
			if len(records) == 0 || m.Index >= query.Since {
				records = append(records, m.Record)
				statement.Opening -= m.Step.Change
			}
		}
		if len(records) > MaxStatement {
			return Evidence{}, fmt.Errorf("%w: a statement holds at most %d entries; ask for those since index %d or later",
				ErrInvalid, MaxStatement, records[MaxStatement-1].Index)
		}
		if query.Progress != nil {
			query.Progress(len(records))
		}
		next.Start = page.Next
	}
	slices.Reverse(records)
	if _, err := statement.Lines(records); err != nil {
		return Evidence{}, unverified(err)
	}
	evidence, err := r.trust.Evidence(records...)
	evidence.Statement = &statement
	return evidence, err
}
