package client_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/ledger"
)

func TestOneVotersRefusalSettlesNoRead(t *testing.T) {
	b := startBank(t)
	fresh := client.Freshness{MinIndex: b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 5}, "") + 1}
	reads := func(r *client.Reader) (errs [3]error) {
		_, errs[0] = r.Query(b.Context(), ledger.AccountQuery(10), fresh)
		_, errs[1] = r.Balance(b.Context(), 10, fresh)
		_, errs[2] = r.History(b.Context(), client.HistoryQuery{Account: 10}, fresh)
		return errs
	}
	for _, code := range []connect.Code{connect.CodePermissionDenied, connect.CodeInvalidArgument} {
		wrong := &liar{refuse: func(string) error { return connect.NewError(code, "no") }}
		wrong.serveAs(t, b.Cluster, b.Voters[1])
		for range 6 { // Each reader starts with a voter of its own choice.
			if errs := reads(withWrongVoter(b, wrong)); errors.Join(errs[:]...) != nil {
				t.Fatalf("with two right voters: %v", errs)
			}
		}
		for _, err := range reads(withWrongVoter(b, wrong, b.Voters[0], b.Voters[2])) {
			if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) {
				t.Errorf("with the wrong voter alone: %v", err)
			}
		}
	}
}
