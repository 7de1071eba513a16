package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
	"tally/verify"
)

// Balance is an account at a verified index. It is the node's word.
type Balance struct {
	ledger.Account
	Verified Verified
}

// Balance reads an account of the ledger. A client may read only its own.
func (r *Reader) Balance(ctx context.Context, account uint64, fresh Freshness) (Balance, error) {
	answer, err := r.Query(ctx, ledger.AccountQuery(account), fresh)
	balance := Balance{Verified: answer.Verified}
	if errors.Is(err, ErrNotFound) {
		return balance, noAccount(account, answer.Verified)
	}
	if err != nil {
		return balance, err
	}
	balance.Account, err = ledger.ParseAccount(answer.Data)
	return balance, unverified(err)
}

func noAccount(account uint64, verified Verified) error {
	return fmt.Errorf("%w: account %d is not open at verified index %d", ErrNotFound, account, verified.Index)
}

// HistoryQuery asks for one page of an account's history.
type HistoryQuery struct {
	Account uint64
	// Start is the Next of the page before. Nil means the account's newest entry.
	Start *uint64
	// Limit is the most entries to return: 100 if zero, and never over 1,000.
	Limit int
	Memos bool
	// ProveResults proves the result of each entry that a state hash has passed.
	ProveResults bool
}

// Movement is one entry of an account's history.
type Movement struct {
	Record
	Step ledger.Step
}

// History is a page of an account's history, newest first.
type History struct {
	Account   ledger.Account
	Movements []Movement
	// Next is where the next page starts, or nil if this one ends with the account's opening.
	Next     *uint64
	Verified Verified
}

// History reads the entries that touched an account. Each is proved to be in the log and to follow
// the back-link of the one before. The links are part of the results: see ProveResults.
func (r *Reader) History(ctx context.Context, query HistoryQuery, fresh Freshness) (History, error) {
	request := &tallyv1.GetHistoryRequest{
		Freshness: fresh.message(), Account: &query.Account, Start: query.Start,
		Limit: uint32(min(max(query.Limit, 0), 1<<31)), Attachments: query.Memos, ProveResults: query.ProveResults,
	}
	return ask(ctx, r, func(ctx context.Context, n *node) (none History, _ error) {
		response, err := n.ledger.GetHistory(ctx, request)
		if err != nil {
			return none, err
		}
		certificate, verified, err := r.certify(ctx, n, response, fresh)
		if err != nil {
			return none, err
		}
		a := response.GetAccount()
		if a == nil {
			return History{Verified: verified}, noAccount(query.Account, verified)
		}
		page := History{Verified: verified, Account: ledger.Account{
			Number: query.Account, Owner: a.GetOwner(), Issuing: a.GetIssuing(), Balance: a.GetBalance(), Last: a.GetLast(),
		}}
		state, err := r.checkState(ctx, n, response.GetState())
		if err != nil {
			return none, err
		}
		if err := page.follow(query, response.GetEntries(), certificate, state); err != nil {
			return none, unverified(err)
		}
		return page, nil
	})
}

// follow fills the page with entries that form an unbroken chain of back-links.
func (h *History) follow(query HistoryQuery, entries []*tallyv1.Entry, certificate *verify.Certificate, state *verify.StateProof) error {
	if len(entries) == 0 {
		return errors.New("a page of history is empty")
	}
	if h.Next = query.Start; h.Next == nil {
		h.Next = new(h.Account.Last)
	}
	for _, m := range entries {
		record, err := toRecord(m, certificate, query.Memos)
		if err == nil {
			err = record.proveResult(state, m)
		}
		if err != nil {
			return err
		}
		if h.Next == nil || record.Index != *h.Next || record.Entry.Kind != verify.KindCommand {
			return fmt.Errorf("entry %d is not the next in the history of account %d", record.Index, query.Account)
		}
		step, err := ledger.Follow(query.Account, record.Entry.Command, record.Result)
		if err != nil {
			return fmt.Errorf("entry %d: %w", record.Index, err)
		}
		if h.Next = nil; !step.Opened {
			if step.Previous >= record.Index {
				return fmt.Errorf("entry %d links forward to entry %d", record.Index, step.Previous)
			}
			h.Next = new(step.Previous)
		}
		h.Movements = append(h.Movements, Movement{record, step})
	}
	return nil
}
