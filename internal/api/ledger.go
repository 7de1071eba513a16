package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

const (
	defaultPage  = 100
	maxPage      = 1000
	maxPageBytes = 2 << 20
)

// GetBalance implements LedgerService.
func (s *Server) GetBalance(ctx context.Context, request *tallyv1.GetBalanceRequest) (*tallyv1.GetBalanceResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	account, err := r.account(request.Account)
	return &tallyv1.GetBalanceResponse{Verified: r.verified(), Account: account}, err
}

// account returns an account that the caller may see, or nil if it is not open.
func (r *reading) account(number *uint64) (*tallyv1.Account, error) {
	if number == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, `"account" is missing or null`)
	}
	answer, found, err := r.query(ledger.AccountQuery(*number))
	if !found {
		return nil, err
	}
	a, err := ledger.ParseAccount(answer)
	return &tallyv1.Account{Number: a.Number, Owner: a.Owner, Issuing: a.Issuing, Balance: a.Balance, Last: a.Last}, failure(err)
}

// GetHistory implements LedgerService. An account's owner sees every entry that touched it, whoever sent that.
func (s *Server) GetHistory(ctx context.Context, request *tallyv1.GetHistoryRequest) (*tallyv1.GetHistoryResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	account, err := r.account(request.Account)
	if err = cmp.Or(err, r.certified()); err != nil {
		return nil, err
	}
	page := &tallyv1.GetHistoryResponse{Verified: r.verified(), Certificate: r.note(), Account: account}
	if account == nil {
		return page, nil
	}
	if request.GetProveResults() {
		if page.State, err = r.state(); err != nil {
			return nil, err
		}
	}
	page.Next = cmp.Or(request.Start, &account.Last)
	limit := int(min(cmp.Or(request.GetLimit(), defaultPage), maxPage))
	for size := 0; page.Next != nil && len(page.GetEntries()) < limit && size < maxPageBytes; {
		entry, err := r.extendHistory(ctx, page, request.GetAttachments())
		if err != nil {
			return nil, err
		}
		size += len(entry.GetCommand()) + len(entry.GetAttachment())
	}
	return page, nil
}

// extendHistory adds the entry at page.Next, and moves page.Next to the one before.
func (r reading) extendHistory(ctx context.Context, page *tallyv1.GetHistoryResponse, attachment bool) (*tallyv1.Entry, error) {
	index := page.GetNext()
	record, step, err := r.step(page.GetAccount().GetNumber(), index)
	if err != nil {
		return nil, err
	}
	entry, err := r.provedEntry(ctx, index, record, attachment)
	if err != nil {
		return nil, err
	}
	if page.Entries, page.Next = append(page.Entries, entry), nil; !step.Opened {
		page.Next = &step.Previous
	}
	return entry, r.proveResult(entry, page.GetState())
}

// step reads an entry only if it touched the account: the caller chooses where a page starts.
func (r reading) step(account, index uint64) (store.Record, ledger.Step, error) {
	if index < r.view.Size {
		record, err := r.store.Record(index)
		if err != nil {
			return record, ledger.Step{}, failure(err)
		}
		if step, err := ledger.Follow(account, record.Entry.Command, verify.ResultOf(record.Result)); err == nil && record.Entry.Kind == verify.KindCommand {
			return record, step, nil
		}
	}
	return store.Record{}, ledger.Step{}, connect.Errorf(connect.CodeInvalidArgument,
		"entry %d is not in the history of account %d at verified index %d", index, account, r.view.Size)
}
