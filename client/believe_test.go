package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// inflate forges each amount, and leaves out the proofs that would contradict it.
func inflate(m proto.Message) {
	switch m := m.(type) {
	case *tallyv1.QueryResponse:
		m.Answer[len(m.GetAnswer())-1] += 100
	case *tallyv1.GetMandateResponse:
		m.Proof, m.Left = nil, m.GetLeft()+100
	case *tallyv1.GetBalanceResponse:
		m.State, m.Attestation, m.Rows = nil, nil, nil
		m.Account.Credit += 100
	case *tallyv1.GetHistoryResponse:
		m.State, m.Attestation, m.Rows = nil, nil, nil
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
		"query": func(r *client.Reader, fresh client.Freshness) (int64, client.Verified, error) {
			m, verified, err := client.AskLedger[ledger.MandateState](b.Context(), r, ledger.MandateQuery(10, "bob"), fresh)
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

// refused is true of the errors that say nothing of the state.
func refused(err error) bool {
	return errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrUnproved) || errors.Is(err, client.ErrUnavailable)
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

func TestALearnerForgesNothingUnderAnyFreshness(t *testing.T) {
	b := startBank(t)
	l := (&liar{edit: inflate}).serve(t, b.Cluster, "liar")
	reads := amounts(b)
	past := logtest.Must(b.admin.Barrier(b.Context()))
	for _, voter := range b.Voters { // so that a read with no freshness must see the amounts too
		logtest.Must(b.Client("admin", voter).Balance(b.Context(), 10, past))
	}
	alone := func(c *client.Config) { c.Alone = true }
	for name, read := range reads {
		for _, fresh := range []client.Freshness{barrier, past, {}, {MaxStaleness: time.Minute}} {
			if got, _, err := read(readerWith(b, "admin", alone, l.address), fresh); !refused(err) && (err != nil || got != 5) {
				t.Errorf("%s under %+v from the liar: %d, %v", name, fresh, got, err)
			}
			if got, _, err := read(readerWith(b, "admin", noVoters, l.address), fresh); !refused(err) {
				t.Errorf("%s under %+v with no voter in reach: %d, %v", name, fresh, got, err)
			}
			if got, verified, err := read(readerAt(t, b.Cluster, "admin", l.address, b.Voters[1].Address), fresh); err != nil || got != 5 || verified.Unconfirmed != "" {
				t.Errorf("%s under %+v with an honest node too: %d at %+v, %v", name, fresh, got, verified, err)
			}
		}
	}
}

func TestALearnerCannotForgeTheAnswerToAQueryWithNoBarrier(t *testing.T) {
	b := startBank(t)
	query := ledger.LocationQuery(10)
	before := logtest.Must(readerAt(t, b.Cluster, "admin", b.Voters[0].Address).Query(b.Context(), query, barrier))
	paid := logtest.Must(b.admin.Book(b.Context(), ledger.Transfer{From: 1, To: 10, Amount: 5}, ""))
	l := &liar{edit: func(m proto.Message) {
		if answer, ok := m.(*tallyv1.QueryResponse); ok {
			answer.Answer = before.Data
		}
	}}
	after, err := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address).Query(b.Context(), query, paid.Fresh())
	if err != nil || bytes.Equal(after.Data, before.Data) {
		t.Errorf("the reader gave the account as it was before a payment: %v", err)
	}
}

func TestProvedReadsNeedNoVoter(t *testing.T) {
	b := startBank(t)
	r := readerWith(b, "admin", noVoters, new(liar).serve(t, b.Cluster, "learner").address)
	for name, read := range amounts(b) {
		if got, verified, err := read(r, barrier); name != "query" && (err != nil || got != 5 || verified.Unconfirmed != "") {
			t.Errorf("%s: %d at %+v, %v", name, got, verified, err)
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

func TestANodesWordTakesAskingAndSaysWhoseItIs(t *testing.T) {
	b := startBank(t)
	l := (&liar{edit: inflate}).serve(t, b.Cluster, "liar")
	reads := amounts(b)
	past := logtest.Must(b.admin.Barrier(b.Context()))
	for name, read := range reads {
		var told atomic.Bool
		for how, change := range map[string]func(*client.Config){
			"at once": func(c *client.Config) { c.Unproved = true },
			"when nothing confirms it": func(c *client.Config) {
				noVoters(c)
				c.Unconfirmed = func(string) { told.Store(true) }
			},
		} {
			if got, verified, err := read(readerWith(b, "admin", change, l.address), past); err != nil || got != 105 || verified.Unconfirmed != l.address {
				t.Errorf("%s %s: %d at %+v, %v", name, how, got, verified, err)
			}
		}
		if !told.Load() {
			t.Errorf("%s: the caller was not told", name)
		}
	}
	for _, read := range [][]string{{"find", "mandate", "10", "bob"}, {"balance", "10"}, {"history", "10"}} {
		if out := b.Run(append(read, "--node", l.address)...); strings.Contains(out.Stdout, "105") || strings.Contains(out.Stdout, "word") {
			t.Errorf("%v prints %+v", read, out)
		}
		if out := b.MustRun(append(read, "--node", l.address, "--unproved")...); !strings.Contains(out, "the word of "+l.address) {
			t.Errorf("%v --unproved prints %s", read, out)
		}
	}
	b.MustFail(2, []string{"query", "x", "--node", l.address}, "--unproved")
}

func TestALearnerCannotDenyWhatExists(t *testing.T) {
	b := startBank(t)
	ctx, reference := b.Context(), ledger.Reference{Text: "R", Date: time.Now()}
	booking := logtest.Must(b.admin.Book(ctx, ledger.Referenced{Reference: reference, Command: ledger.Hold{From: 1, To: 10, Amount: 5, Timeout: time.Hour}}, ""))
	for _, voter := range b.Voters {
		logtest.Must(b.Client("admin", voter).Balance(ctx, 10, booking.Fresh()))
	}
	l := (&liar{edit: denyEverything}).serve(t, b.Cluster, "liar")
	for _, fresh := range []client.Freshness{barrier, booking.Fresh(), {}} {
		for name, read := range map[string]func(*client.Reader) (any, error){
			"lookup":    func(r *client.Reader) (any, error) { return r.Lookup(ctx, booking.ID, fresh) },
			"reference": func(r *client.Reader) (any, error) { return r.FindReference(ctx, "", reference, fresh) },
			"history":   func(r *client.Reader) (any, error) { return r.History(ctx, client.HistoryQuery{Account: 10}, fresh) },
			"balance":   func(r *client.Reader) (any, error) { return r.Balance(ctx, 10, fresh) },
			"query":     func(r *client.Reader) (any, error) { return r.Query(ctx, ledger.LocationQuery(10), fresh) },
			"hold": func(r *client.Reader) (any, error) {
				hold, _, err := r.Hold(ctx, ledger.HoldID{Reference: "R"}, fresh)
				return hold, err
			},
		} {
			if _, err := read(readerAt(t, b.Cluster, "admin", l.address, b.Voters[1].Address)); err != nil {
				t.Errorf("%s under %+v: %v", name, fresh, err)
			}
			if _, err := read(readerWith(b, "admin", noVoters, l.address)); !refused(err) || errors.Is(err, client.ErrNotFound) {
				t.Errorf("%s under %+v, with no other node in reach: %v", name, fresh, err)
			}
		}
	}
}

func TestWhatARetiredMembershipAttestedIsNotBelievedAndTheNodeIsAskedAgain(t *testing.T) {
	b := startBank(t)
	logtest.Must(b.admin.ProvedBalance(b.Context(), 10, barrier))
	paid := logtest.Must(b.alice.Book(b.Context(), ledger.Transfer{From: 10, To: 20, Amount: 1}, ""))
	l := new(liar).serve(t, b.Cluster, "learner") // It answers each request as it did the first time.
	r := readerAt(t, b.Cluster, "admin", l.address)
	logtest.Must(r.Balance(b.Context(), 10, paid.Fresh()))

	next := b.AddNode("c2", pki.Voter)
	next.Start()
	b.MustRun("replace", "c", "--with", next.Address)
	later := logtest.Must(b.alice.Book(b.Context(), ledger.Transfer{From: 10, To: 20, Amount: 1}, ""))
	logtest.Must(r.Balance(b.Context(), 10, later.Fresh()))
	if got, err := r.Balance(b.Context(), 10, paid.Fresh()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("under the retired membership: %+v, %v", got, err)
	}

	l.lie(func(m proto.Message) { // It catches up after one more balance.
		if _, is := m.(*tallyv1.GetBalanceResponse); is {
			clear(l.honest)
		}
	})
	if got, err := r.Balance(b.Context(), 10, paid.Fresh()); err != nil || got.Balance != 98 {
		t.Errorf("from a node that is behind for a moment: %+v, %v", got, err)
	}
}
