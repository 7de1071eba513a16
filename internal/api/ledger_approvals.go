package api

import (
	"context"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

// ListApprovals implements LedgerService.
func (s *Server) ListApprovals(ctx context.Context, request *tallyv1.ListApprovalsRequest) (*tallyv1.ListApprovalsResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	same := s.Replica.SameState()
	page, err := r.waits(request.GetStart())
	if err == nil {
		err = r.confirmView(ctx, same)
	}
	if err != nil {
		return nil, err
	}
	response, size := &tallyv1.ListApprovalsResponse{Verified: r.verified()}, 0
	for _, w := range page.Waits {
		if size > maxPageBytes/2 { // One more command of the largest size still fits.
			page.Next = w.Entry
			break
		}
		waiting, err := r.waitingCommand(ctx, w)
		if err != nil {
			return nil, err
		}
		response.Waiting, size = append(response.Waiting, waiting), size+proto.Size(waiting)
	}
	if page.Next != 0 {
		response.Next = &page.Next
	}
	return response, gate.Spend(ctx, size)
}

func (r *reading) waits(from uint64) (ledger.Waits, error) {
	raw, _, err := r.query(ledger.WaitsQuery(from))
	if err != nil {
		return ledger.Waits{}, err
	}
	page, err := ledger.ParseWaits(raw)
	return page, failure(err)
}

func (r *reading) waitingCommand(ctx context.Context, w ledger.Wait) (*tallyv1.WaitingCommand, error) {
	record, err := r.store.Record(w.Entry)
	if err != nil {
		return nil, failure(err)
	}
	approval, err := ledger.ApprovalOf(w.Entry, record.Entry)
	if err != nil {
		return nil, failure(err)
	}
	whole := []store.Record{record}
	if err := r.fetchAttachments(ctx, w.Entry, whole); err != nil {
		return nil, err
	}
	memo := whole[0].Entry.Attachment
	waiting := &tallyv1.WaitingCommand{Command: ledgerfields.Write(approval), Approver: w.Approver, ExpiresMs: w.Expires.UnixMilli()}
	if waiting.Command.Memo = strings.ToValidUTF8(string(memo), "\ufffd"); !utf8.Valid(memo) {
		waiting.Attachment = memo
	}
	return waiting, nil
}

// isPartyToApproval reports whether an entry waits for the caller's approval, or approves the caller's command.
func (r reading) isPartyToApproval(index uint64, record store.Record) (bool, error) {
	if !r.runsLedger || record.Entry.Kind != verify.KindCommand {
		return false, nil
	}
	result, err := ledger.ParseResult(verify.ParseOutcome(record.Result).Result)
	if err != nil || result.Code != ledger.Waiting {
		return ledger.SenderOf(record.Entry) == r.caller.Name, nil //nolint:nilerr // An entry with no result of the ledger's waits for nobody.
	}
	page, err := r.waits(index)
	return len(page.Waits) > 0 && page.Waits[0].Entry == index, err
}
