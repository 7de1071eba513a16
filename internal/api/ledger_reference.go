package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
	"tally/verify"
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

// searched adds to a query what the runs of old references have for it.
func (r *reading) searched(ctx context.Context, query []byte) ([]byte, error) {
	if r.Searched == nil {
		return query, nil
	}
	query, err := r.Searched(ctx, r.caller, query)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return query, nil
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
	same := s.Replica.SameState()
	query := ledger.ReferenceQuery(verify.Owner(cmp.Or(request.GetSubmitter(), r.caller.Name)), request.GetReference().GetText())
	known, _, err := askLedger[ledger.ReferenceState](&r, query)
	if err == nil && !known.Booked && known.Forgotten != 0 { // Only then may a voter know more.
		if query, err = r.searched(ctx, query); err == nil {
			known, _, err = askLedger[ledger.ReferenceState](&r, query)
		}
	}
	if err != nil {
		return nil, err
	}
	response := &tallyv1.FindReferenceResponse{Status: "not_booked", ForgottenMs: known.Forgotten}
	forgotten := known.Forgotten != 0 && date <= known.Forgotten
	if known.Booked {
		entry, by, err := r.entry(ctx, known.Entry, true, attestOr(request.GetAttest(), proveByHash))
		if err != nil {
			return nil, err
		}
		// Under another date, the text may have had a booking before this one.
		booked, _ := ledger.ParseCommand(entry.GetCommand())
		if _, under := ledger.Unwrap(booked); !forgotten || date == 0 || date == under.Date.UnixMilli() {
			response.Status, response.Entry, response.State, response.Attestation = "booked", entry, by.state, by.attestation
			response.Verified, response.Certificate = r.verified(), r.note()
			return response, nil
		}
	}
	if forgotten {
		response.Status = "unknown"
	}
	// What the newest state has neither booked nor forgotten, no earlier one had booked. So an unproved read need not move on.
	if r.confirms() {
		err = r.confirmView(ctx, same)
	}
	response.Verified, response.Certificate = r.verified(), r.note()
	return response, err
}
