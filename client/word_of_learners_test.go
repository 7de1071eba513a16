package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// inflate forges each amount that no proof covers, and leaves out the proofs that would contradict it.
func inflate(m proto.Message) {
	switch m := m.(type) {
	case *tallyv1.QueryResponse:
		m.Answer[len(m.GetAnswer())-1] += 100
	case *tallyv1.GetBalanceResponse:
		m.State, m.Rows = nil, nil
		m.Account.Credit += 100
	case *tallyv1.GetHistoryResponse:
		m.State, m.Rows = nil, nil
		m.Account.Credit += 100
	}
}

// amounts reads what inflate forges. The truth is 5 for each.
func amounts(b bank) map[string]func(*client.Reader, client.Freshness) (int64, client.Verified, error) {
	b.book(b.alice, ledger.Mandate{Account: 10, Name: "bob", Limit: 5}, "")
	b.book(b.admin, ledger.Limit{Account: 10, Credit: 5}, "")
	return map[string]func(*client.Reader, client.Freshness) (int64, client.Verified, error){
		"mandate": func(r *client.Reader, fresh client.Freshness) (int64, client.Verified, error) {
			m, verified, err := r.Mandate(b.Context(), 10, "bob", fresh)
			return m.Left, verified, err
		},
		"balance": func(r *client.Reader, fresh client.Freshness) (int64, client.Verified, error) {
			balance, err := r.Balance(b.Context(), 10, fresh)
			return balance.Credit, balance.Verified, err
		},
		"history": func(r *client.Reader, fresh client.Freshness) (int64, client.Verified, error) {
			page, err := r.History(b.Context(), client.HistoryQuery{Account: 10}, fresh)
			return page.Account.Credit, page.Verified, err
		},
	}
}

func readerWith(b bank, user string, change func(*client.Config), address string) *client.Reader {
	settings := b.ClientConfig(user)
	settings.Nodes = []string{address}
	change(&settings)
	r := logtest.Must(client.NewReader(settings))
	b.t.Cleanup(r.Close)
	return r
}

// noVoters leaves a reader only the first of its nodes in reach.
func noVoters(c *client.Config) {
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != c.Nodes[0] {
			return nil, errors.New("out of reach")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestALearnerForgesNothingBehindABarrier(t *testing.T) {
	b := startBank(t)
	l := (&liar{edit: inflate}).serve(t, b.Cluster, "liar")
	for name, read := range amounts(b) {
		if got, _, err := read(readerAt(t, b.Cluster, "admin", l.address), barrier); !errors.Is(err, client.ErrUnverified) && (err != nil || got != 5) {
			t.Errorf("%s from the liar: %d, %v", name, got, err)
		}
		if got, verified, err := read(readerAt(t, b.Cluster, "admin", l.address, b.Voters[1].Address), barrier); err != nil || got != 5 || verified.Unconfirmed != "" {
			t.Errorf("%s with an honest node too: %d at %+v, %v", name, got, verified, err)
		}
	}
}

func TestALearnerCannotLeaveOutTheNewestPaymentBehindABarrier(t *testing.T) {
	b := startBank(t)
	logtest.Must(b.admin.ProvedBalance(b.Context(), 10, barrier))
	old := map[any]proto.Message{}
	l := &liar{edit: func(m proto.Message) { // It sends its first answer again, under the newest certificate.
		kind := m.ProtoReflect().Descriptor()
		if kind.Fields().ByName("account") == nil {
			return
		}
		if old[kind] == nil {
			old[kind] = proto.Clone(m)
		}
		certificate := kind.Fields().ByName("certificate")
		newest := m.ProtoReflect().Get(certificate)
		proto.Reset(m)
		proto.Merge(m, old[kind])
		m.ProtoReflect().Set(certificate, newest)
	}}
	r, query := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address), client.HistoryQuery{Account: 10}
	logtest.Must(r.Balance(b.Context(), 10, barrier))
	logtest.Must(r.History(b.Context(), query, barrier))
	b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 100}, "")
	if got, err := r.Balance(b.Context(), 10, barrier); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a balance of %d: %v", got.Balance, err)
	}
	if got, err := r.History(b.Context(), query, barrier); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a history of %d entries: %v", len(got.Movements), err)
	}
}

func TestAnAnswerSaysWhoseWordItRestsOn(t *testing.T) {
	b := startBank(t)
	l := (&liar{edit: inflate}).serve(t, b.Cluster, "liar")
	trusting := func(c *client.Config) {
		noVoters(c)
		c.Unconfirmed = func(string) {}
	}
	reads := amounts(b)
	past := logtest.Must(b.admin.Barrier(b.Context()))
	for name, read := range reads {
		if _, verified, err := read(b.admin.Reader, past); err != nil || verified.Unconfirmed != "" {
			t.Errorf("%s from a voter: %+v, %v", name, verified, err)
		}
		if _, _, err := read(readerWith(b, "admin", noVoters, l.address), barrier); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("%s behind a barrier, with no voter in reach: %v", name, err)
		}
		for how, test := range map[string]struct {
			change func(*client.Config)
			fresh  client.Freshness
		}{
			"with no barrier":         {noVoters, past},
			"taken without any voter": {trusting, barrier},
			"from that node alone":    {func(c *client.Config) { c.Alone = true }, barrier},
		} {
			if _, verified, err := read(readerWith(b, "admin", test.change, l.address), test.fresh); err != nil || verified.Unconfirmed != l.address {
				t.Errorf("%s %s: %+v, %v", name, how, verified, err)
			}
		}
	}
	if out := b.MustRun("find", "mandate", "10", "bob", "--node", l.address); !strings.Contains(out, "the word of "+l.address) {
		t.Errorf("the command prints %s", out)
	}
}

func TestALearnerCannotDenyWhatAReceiptHasShown(t *testing.T) {
	b := startBank(t)
	ctx, reference := b.Context(), ledger.Reference{Text: "R", Date: time.Now()}
	booking := logtest.Must(b.admin.Book(ctx, ledger.Referenced{Reference: reference, Command: ledger.Transfer{From: 1, To: 10, Amount: 5}}, ""))
	r := readerAt(t, b.Cluster, "admin", (&liar{edit: denyEverything}).serve(t, b.Cluster, "liar").address)
	for name, read := range map[string]func() (any, error){
		"lookup":    func() (any, error) { return r.Lookup(ctx, booking.ID, booking.Fresh()) },
		"reference": func() (any, error) { return r.FindReference(ctx, "", reference, booking.Fresh()) },
		"history":   func() (any, error) { return r.History(ctx, client.HistoryQuery{Account: 10}, booking.Fresh()) },
		"balance":   func() (any, error) { return r.Balance(ctx, 10, booking.Fresh()) },
		"query":     func() (any, error) { return r.Query(ctx, ledger.LocationQuery(10), booking.Fresh()) },
	} {
		if _, err := read(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
