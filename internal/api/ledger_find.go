package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
)

// askLedger puts a query whose answer has a fixed size.
func askLedger[A ledger.Answers](r *reading, query []byte) (answer A, found bool, err error) {
	raw, found, err := r.query(query)
	if !found {
		return answer, false, err
	}
	answer, err = ledger.ParseAnswer[A](raw)
	return answer, true, failure(err)
}

// FindReference implements LedgerService.
func (s *Server) FindReference(ctx context.Context, request *tallyv1.FindReferenceRequest) (*tallyv1.FindReferenceResponse, error) {
	r, err := s.beginProof(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	var date int64
	if text := request.GetReference().GetDate(); text != "" {
		parsed, err := ledgerfields.ParseDate(text)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		date = parsed.UnixMilli()
	}
	known, _, err := askLedger[ledger.ReferenceState](&r, ledger.ReferenceQuery(cmp.Or(request.GetSubmitter(), r.caller.Name), request.GetReference().GetText()))
	if err != nil {
		return nil, err
	}
	response := &tallyv1.FindReferenceResponse{Verified: r.verified(), Certificate: r.note(), Status: "not_booked", ForgottenMs: known.Forgotten}
	forgotten := known.Forgotten != 0 && date <= known.Forgotten
	if !known.Booked {
		if forgotten {
			response.Status = "unknown"
		}
		return response, nil
	}
	response.Status = "booked"
	if response.Entry, err = r.entry(ctx, known.Entry, true); err != nil {
		return nil, err
	}
	booked, _ := ledger.ParseCommand(response.GetEntry().GetCommand())
	if _, under := ledger.Unwrap(booked); forgotten && date != 0 && date != under.Date.UnixMilli() {
		response.Status, response.Entry = "unknown", nil // The text may have had a booking before this one.
		return response, nil
	}
	state, err := r.state()
	if err != nil || known.Entry >= state.GetSize() {
		return response, err
	}
	response.State = state
	return response, r.proveResult(response.GetEntry(), state)
}

// GetHold implements LedgerService.
func (s *Server) GetHold(ctx context.Context, request *tallyv1.GetHoldRequest) (*tallyv1.GetHoldResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	if (request.Hold == nil) == (request.GetHoldReference() == "") {
		return nil, connect.NewError(connect.CodeInvalidArgument, `give either "hold" or "hold_reference"`)
	}
	h, found, err := askLedger[ledger.HoldState](&r, ledger.HoldQuery(ledger.HoldID{Index: request.GetHold(), Reference: request.GetHoldReference(), Placer: request.GetPlacer()}))
	return &tallyv1.GetHoldResponse{Verified: r.verified(), Found: found, Hold: h.Entry, From: h.From, To: h.To, Amount: h.Amount, ExpiresMs: h.Expires}, err
}

// GetMandate implements LedgerService.
func (s *Server) GetMandate(ctx context.Context, request *tallyv1.GetMandateRequest) (*tallyv1.GetMandateResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	if request.Account == nil {
		return nil, missing("account")
	}
	m, found, err := askLedger[ledger.MandateState](&r, ledger.MandateQuery(request.GetAccount(), cmp.Or(request.GetName(), r.caller.Name)))
	return &tallyv1.GetMandateResponse{Verified: r.verified(), Found: found, Left: m.Left}, err
}
