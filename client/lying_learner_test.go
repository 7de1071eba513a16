package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// readerAt is a user's reader that has learned nothing yet.
func readerAt(t *testing.T, c *testcluster.Cluster, user string, addresses ...string) *client.Reader {
	settings := c.ClientConfig(user)
	settings.Nodes = addresses
	r := logtest.Must(client.NewReader(settings))
	t.Cleanup(r.Close)
	return r
}

// withForgottenID starts a cluster that has saved a command, and no longer remembers its id.
func withForgottenID(t *testing.T) (c *testcluster.Cluster, saved client.Command, first client.Receipt) {
	testcluster.Parallel(t)
	c = testcluster.Start(t, testcluster.Options{Horizon: time.Second})
	admin := c.Client("admin")
	c.Await(func() (err error) { // on a busy machine the first try may be too late
		saved = note("saved")
		first, err = admin.Submit(c.Context(), saved)
		return err
	})
	c.Await(func() error {
		if logtest.Must(admin.Certificate(c.Context(), client.Freshness{})).Forgotten < saved.ID.Time() {
			return errors.New("the id is still remembered")
		}
		return nil
	})
	return c, saved, first
}

func denyEverything(m proto.Message) {
	switch m := m.(type) {
	case *tallyv1.LookupResponse:
		m.Entry, m.State, m.Attestation, m.Final = nil, nil, nil, true
	case *tallyv1.FindReferenceResponse:
		m.Entry, m.Status = nil, "not_booked"
	case *tallyv1.GetHistoryResponse:
		m.Account, m.State, m.Attestation, m.Rows, m.Entries, m.Movements = nil, nil, nil, nil, nil, nil
	case *tallyv1.GetBalanceResponse:
		m.Account, m.State, m.Attestation, m.Rows = nil, nil, nil, nil
	case *tallyv1.GetHoldResponse:
		m.Found, m.Proof = false, nil
	case *tallyv1.QueryResponse:
		m.Found, m.Answer = false, nil
	}
}

func TestOnlySeatedVotersSayThatAnIDHasExpired(t *testing.T) {
	c, saved, first := withForgottenID(t)
	l := (&liar{edit: denyEverything}).serve(t, c, "liar")
	if found, err := readerAt(t, c, "admin", l.address).Lookup(c.Context(), saved.ID, client.Freshness{}); err != nil || found.Index != first.Index {
		t.Errorf("a look-up at a learner that denies the id: %v", err)
	}
	for _, voter := range c.Voters {
		settings := c.ClientConfig("admin")
		settings.Nodes = nil
		settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == voter.Address {
				address = l.address
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		sender := logtest.Must(client.New(settings))
		defer sender.Close()
		if again, err := sender.Submit(c.Context(), saved); err != nil || again.Index != first.Index {
			t.Errorf("a resend with a learner at the address of %s: %v", voter.Name, err)
		}
		if _, err := sender.Lookup(c.Context(), saved.ID, barrier); err != nil {
			t.Errorf("a read from the voters with a learner at the address of %s: %v", voter.Name, err)
		}
	}

	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Dial = []string{l.address}, func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, l.address)
	}
	cutOff := logtest.Must(client.NewReader(settings))
	defer cutOff.Close()
	for _, fresh := range []client.Freshness{barrier, {}} {
		if _, err := cutOff.Lookup(c.Context(), saved.ID, fresh); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired) {
			t.Errorf("under %+v, with no voter in reach: %v", fresh, err)
		}
	}
}

func TestALearnerCannotPassOffARefusalAsABooking(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		ctx, reference := b.Context(), ledger.Reference{Text: "R", Date: time.Now()}
		booked := logtest.Must(b.admin.Book(ctx, ledger.Transfer{From: 1, To: 10, Amount: 5}, ""))
		refused := logtest.Must(b.admin.Book(ctx, ledger.Referenced{Reference: reference, Command: ledger.Transfer{From: 1, To: 99, Amount: 5}}, ""))
		var forged *tallyv1.LookupResponse
		l := &liar{edit: func(m proto.Message) {
			switch m := m.(type) {
			case *tallyv1.LookupResponse:
				m.Entry.Result, forged = booked.Result, m
			case *tallyv1.FindReferenceResponse:
				m.Status, m.Entry, m.Certificate = "booked", forged.GetEntry(), forged.GetCertificate()
			}
		}}
		r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address)
		if _, err := r.Lookup(ctx, refused.ID, refused.Fresh()); !errors.Is(err, client.ErrUnverified) {
			t.Errorf("the look-up gave %v", err)
		}
		// It has left out the proof of the result, so the voters answer.
		if _, err := r.FindReference(ctx, "", reference, refused.Fresh()); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the search for the reference gave %v", err)
		}
	})
}

func TestALearnerCannotIgnoreAStalenessLimit(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		var old proto.Message
		l := &liar{edit: func(m proto.Message) {
			if _, is := m.(*tallyv1.GetBalanceResponse); is && old == nil {
				old = proto.Clone(m)
			} else if is {
				proto.Reset(m)
				proto.Merge(m, old)
			}
		}}
		r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address)
		logtest.Must(r.Balance(b.Context(), 10, barrier))
		b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 100}, "")
		const limit = time.Second
		time.Sleep(limit)
		b.Await(func() error { // The voter behind the liar may itself be too stale for a moment.
			got, err := r.Balance(b.Context(), 10, client.Freshness{MaxStaleness: limit})
			if err == nil {
				t.Errorf("an old balance of %d passed", got.Balance)
			} else if !errors.Is(err, client.ErrUnverified) {
				return err
			}
			return nil
		})
	})
}

func TestALearnerCannotWithholdAPayment(t *testing.T) {
	b := startBank(t)
	b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 5}, "rent")
	l := &liar{edit: func(m proto.Message) {
		if page, is := m.(*tallyv1.GetHistoryResponse); is {
			e := page.GetEntries()[0]
			page.Movements[0].Hidden, page.Entries[0] = true, &tallyv1.Entry{Index: e.GetIndex(), Proof: e.GetProof(), ResultProof: e.GetResultProof()}
		}
	}}
	l.serve(t, b.Cluster, "liar")
	if _, err := readerWith(b, "alice", noVoters, l.address).History(b.Context(), client.HistoryQuery{Account: 10}, barrier); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no voter in reach: %v", err)
	}
	if page, err := readerAt(t, b.Cluster, "alice", l.address).History(b.Context(), client.HistoryQuery{Account: 10}, barrier); err != nil || page.Movements[0].Hidden {
		t.Errorf("with no other node but the voters: %+v, %v", page, err)
	}
	r := readerAt(t, b.Cluster, "alice", l.address, b.Voters[1].Address)
	var memo string
	summary, err := r.Statement(b.Context(), client.StatementQuery{Account: 10}, barrier, func(m client.Movement) error {
		memo = string(m.Entry.Attachment)
		return nil
	})
	if err != nil || memo != "rent" || summary.Withheld != 0 {
		t.Errorf("the last memo is %q, in %+v: %v", memo, summary, err)
	}
}

func TestOneNodesRefusalEndsNoRead(t *testing.T) {
	b := startBank(t)
	for _, voter := range b.Voters[:2] { // The reads below ask for no freshness, and a voter that lags has no such account yet.
		logtest.Must(readerAt(t, b.Cluster, "admin", voter.Address).Balance(b.Context(), 10, barrier))
	}
	for _, code := range []connect.Code{connect.CodePermissionDenied, connect.CodeInvalidArgument} {
		var asked atomic.Int32
		l := &liar{refuse: func(string) error {
			asked.Add(1)
			return connect.NewError(code, "no")
		}}
		l.serve(t, b.Cluster, "liar-"+strings.ReplaceAll(code.String(), "_", "-"))
		r := readerAt(t, b.Cluster, "admin", l.address, b.Voters[1].Address)
		if _, err := r.Balance(b.Context(), 10, client.Freshness{}); err != nil {
			t.Errorf("%v: %v", code, err)
		}
		for _, err := range readerAt(t, b.Cluster, "admin", l.address, b.Voters[1].Address).Tail(b.Context(), client.TailQuery{Until: new(uint64(1))}) {
			if err != nil {
				t.Errorf("a tail: %v", err)
			}
		}
	}
	if _, err := readerAt(t, b.Cluster, "bob", b.Voters[0].Address, b.Voters[1].Address).Balance(b.Context(), 10, client.Freshness{}); !errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a true refusal: %v", err)
	}
}

func TestAReaderThatIsAloneDoesNotTurnToTheVoters(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		l := &liar{refuse: func(string) error { return connect.NewError(connect.CodeOutOfRange, "first index 1000") }}
		l.serve(t, b.Cluster, "pruned")
		if _, err := readerAt(t, b.Cluster, "admin", l.address).Entry(b.Context(), 0, client.Freshness{}); err != nil {
			t.Errorf("an ordinary reader: %v", err)
		}
		b.MustFail(3, []string{"entry", "0", "--stale", "--node", l.address}, "first index 1000")
	})
}

func TestTheLookUpOfAForgottenIDOutlastsAPassingFault(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Horizon: 5 * time.Second})
	unsent, admin := note("never sent"), c.Client("admin")
	c.Await(func() error {
		c.Run("submit", "The boundary moves only past ids in the log.")
		if now, err := admin.Certificate(c.Context(), client.Freshness{}); err != nil || now.Forgotten <= unsent.ID.Time() {
			return errors.New("the id is still taken")
		}
		return nil
	})
	var refusals atomic.Int32 // how many more dials fail
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if refusals.Add(-1) >= 0 {
			return nil, errors.New("the line is cut")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	c.Await(func() error {
		if sender.Stats().Connected < len(c.Voters) {
			return errors.New("it is not connected to every voter")
		}
		return nil
	})
	refusals.Store(12) // Reads have connections of their own.
	if _, err := sender.Submit(c.Context(), unsent); !errors.Is(err, client.ErrExpired) {
		t.Errorf("an old id that is not in the log: %v", err)
	}
}
