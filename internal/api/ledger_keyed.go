package api

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
	"tally/verify"
)

// GetHold implements LedgerService.
func (s *Server) GetHold(ctx context.Context, request *tallyv1.GetHoldRequest) (*tallyv1.GetHoldResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	if (request.Hold == nil) == (request.GetHoldReference() == "") {
		return nil, connect.NewError(connect.CodeInvalidArgument, `give either "hold" or "hold_reference"`)
	}
	id := ledger.HoldID{Index: request.GetHold(), Reference: request.GetHoldReference(), Placer: verify.Owner(request.GetPlacer())}
	h, found, proof, err := readKeyed(ctx, &r, request.GetAttest(), ledger.HoldQuery(id), func(rows *rowReader) (h ledger.HoldState, _ bool, _ error) {
		id := id
		if id.Reference != "" {
			id.Placer = cmp.Or(verify.Owner(id.Placer), r.caller.Name)
		}
		now, _, err := askLedger[ledger.HoldPlaces](&r, ledger.HoldPlacesQuery(id))
		if err != nil {
			return h, false, err
		}
		var at ledger.HoldPlaces
		if at.Own, err = r.visiblePlace(rows, ledger.HoldKey(id), now.Own); err == nil && !at.Own.Present && id.Reference != "" {
			at.Older, err = rows.place(ledger.OlderHoldsKey(id.Placer), now.Older)
		}
		if err != nil {
			return h, false, err
		}
		return ledger.Rows(rows.read).Hold(id, at)
	})
	if err != nil {
		return nil, err
	}
	return &tallyv1.GetHoldResponse{Verified: r.verified(), Found: found, Hold: h.Entry, From: h.From, To: h.To, Amount: h.Amount, ExpiresMs: h.Expires, Proof: proof}, err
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
	account, name := request.GetAccount(), cmp.Or(verify.Owner(request.GetName()), r.caller.Name)
	m, found, proof, err := readKeyed(ctx, &r, request.GetAttest(), ledger.MandateQuery(account, name), func(rows *rowReader) (m ledger.MandateState, _ bool, _ error) {
		at, _, err := askLedger[ledger.Place](&r, ledger.MandatePlaceQuery(account, name))
		if err == nil {
			at, err = r.visiblePlace(rows, ledger.MandateKey(account, name), at)
		}
		if err != nil {
			return m, false, err
		}
		return ledger.Rows(rows.read).Mandate(account, name, at)
	})
	if err != nil {
		return nil, err
	}
	return &tallyv1.GetMandateResponse{Verified: r.verified(), Found: found, Left: m.Left, Proof: proof}, err
}

// readKeyed reads a hold or a mandate from the confirmed rows, or by its query where those are not wanted or cannot tell.
func readKeyed[A ledger.Answers](ctx context.Context, r *reading, attest bool, query []byte, fromRows func(*rowReader) (A, bool, error)) (
	answer A, found bool, _ *tallyv1.KeyProof, _ error,
) {
	if r.readsConfirmedRows(ctx, attestOr(attest, proveNothing), 0) {
		c, err := r.exposeRows(ctx, 0)
		if err != nil {
			return answer, false, nil, err
		}
		defer c.Release()
		rows := rowReader{rows: c.Rows, prove: attest}
		switch answer, found, err = fromRows(&rows); {
		case errors.Is(err, ledger.ErrOlderHolds):
		// A proof of absence has the keys of its neighbours, and anybody can hash a guess at those.
		case err != nil || !attest || !found && !r.caller.ReadsAll:
			return answer, found, nil, failure(err)
		default:
			by, err := r.evidenceOf(c)
			return answer, found, &tallyv1.KeyProof{Certificate: r.note(), State: by.state, Attestation: by.attestation, Rows: rows.proofs}, failure(err)
		}
	}
	same := r.Replica.SameState()
	answer, found, err := askLedger[A](r, query)
	if err == nil {
		err = r.confirmView(ctx, same)
	}
	return answer, found, nil, err
}

// visiblePlace is rowReader.place for a row that the caller may see. The newest state denies nobody a hold that has ended since.
func (r *reading) visiblePlace(rows *rowReader, key ledger.Key, now ledger.Place) (ledger.Place, error) {
	at, err := rows.place(key, now)
	if err != nil || !at.Present {
		return at, err
	}
	visible, _, err := askLedger[bool](r, ledger.MaySeeQuery(rows.rows.Row(at.Table(), at.Slot)))
	if err == nil && !visible {
		err = connect.Errorf(connect.CodePermissionDenied, "%q is no party to that, and lacks the reader role", r.caller.Name)
	}
	return at, err
}
