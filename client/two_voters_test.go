package client_test

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestAQueryIsPutOnlyToVoters(t *testing.T) {
	b := startBank(t)
	l := &liar{refuse: func(method string) error {
		if method == "Query" {
			t.Error("the learner was given work whose answer would not count")
		}
		return nil
	}}
	r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "learner").address)
	if answer, err := r.Query(b.Context(), ledger.LocationQuery(10), barrier); err != nil || answer.Verified.Unconfirmed != "" {
		t.Errorf("%+v, %v", answer.Verified, err)
	}
}

func TestOnlyAnotherSubmittersEntryIsADenialThatClashes(t *testing.T) {
	b := startBank(t)
	saved := note("saved")
	logtest.Must(b.alice.Submit(b.Context(), saved))
	if err := b.bob.LookUpOutcome(b.Context(), saved); !errors.Is(err, client.ErrClash) {
		t.Errorf("another submitter: %v", err)
	}
	voter := (&liar{refuse: func(string) error {
		return connect.NewError(connect.CodePermissionDenied, pki.ErrRevoked.Error())
	}}).serveAs(t, b.Cluster, b.Voters[1])
	settings := b.ClientConfig("alice")
	settings.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, voter.address)
	}
	revoked := logtest.Must(client.New(settings))
	defer revoked.Close()
	if err := revoked.LookUpOutcome(b.Context(), saved); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrClash) || errors.Is(err, client.ErrDenied) {
		t.Errorf("its own submitter, once revoked: %v", err)
	}
}

func TestAnIDThatIsForgottenTooSoonNamesTheClock(t *testing.T) {
	settings := testcluster.New(t, testcluster.Options{Horizon: time.Hour}).ClientConfig("admin")
	settings.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("out of reach") }
	for age, named := range map[time.Duration]bool{0: true, 2 * time.Hour: false} {
		synctest.Test(t, func(t *testing.T) { // It reaches no node, and only waits.
			cutOff := logtest.Must(client.New(settings))
			defer cutOff.Close()
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
			defer cancel()
			err := cutOff.LookUpOutcome(ctx, client.Command{ID: verify.NewID(time.Now().Add(-age).UnixMilli(), [10]byte{1})})
			if !errors.Is(err, client.ErrUnknown) || strings.Contains(err.Error(), "clock") != named {
				t.Errorf("at the age of %v: %v", age, err)
			}
		})
	}
}

// cutOffBeforeItsProof books an entry, and gives a reader that gets neither a proof of its result nor a voter.
func cutOffBeforeItsProof(b bank) (_ *client.Reader, index uint64) {
	index = b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 5}, "")
	l := &liar{edit: func(m proto.Message) {
		if m, is := m.(*tallyv1.ProveResultResponse); is {
			m.State, m.Attestation = nil, nil
		}
	}}
	return readerWith(b, "admin", noVoters, l.serve(b.t, b.Cluster, "learner").address), index
}

func TestAReadGivesUpOnAResultThatNobodyConfirms(t *testing.T) {
	b := startBank(t)
	ctx := b.Context()
	r, index := cutOffBeforeItsProof(b)
	if _, err := r.Entry(ctx, index, client.Freshness{MinIndex: index + 1}); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		t.Errorf("it must fail before its context ends: %v", err)
	}
}

func bankWithAnExpiredHold(t *testing.T) (bank, uint64) {
	b := startBank(t)
	hold := b.book(b.alice, ledger.Referenced{Reference: ledger.Reference{Text: "held"}, Command: ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Second}}, "")
	b.Await(func() error {
		page, err := b.Client("admin", b.Voters[0]).History(b.Context(), client.HistoryQuery{Account: 10}, barrier)
		if err == nil && (!page.Movements[0].Hidden || !page.Movements[0].Proved) {
			err = errors.New("the hold's expiry is not proved yet")
		}
		return err
	})
	return b, hold
}

func TestAHoldThatExpiredNeedsNoVoter(t *testing.T) {
	b, hold := bankWithAnExpiredHold(t)
	r := readerWith(b, "alice", noVoters, new(liar).serve(t, b.Cluster, "learner").address)
	if summary, _, err := b.statement(r, client.StatementQuery{Account: 10}, barrier); err != nil || summary.Withheld != 1 {
		t.Errorf("a statement: %+v, %v", summary, err)
	}
	page, err := r.History(b.Context(), client.HistoryQuery{Account: 10}, client.Freshness{})
	if err != nil || len(page.Movements) != 3 {
		t.Errorf("%d movements: %v", len(page.Movements), err)
	}

	l := &liar{edit: func(m proto.Message) {
		if page, is := m.(*tallyv1.GetHistoryResponse); is {
			e := page.GetEntries()[1]
			page.Movements[1].Hidden, page.Entries[1] = true, &tallyv1.Entry{Index: hold, Proof: e.GetProof(), ResultProof: e.GetResultProof()}
		}
	}}
	r = readerWith(b, "admin", noVoters, l.serve(t, b.Cluster, "liar").address)
	if _, err := r.History(b.Context(), client.HistoryQuery{Account: 10}, client.Freshness{}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a command that is passed off as hidden: %v", err)
	}
	l.lie(func(m proto.Message) {
		if page, is := m.(*tallyv1.GetHistoryResponse); is {
			e := page.GetEntries()[1]
			page.Movements[1].Hidden, page.Movements[1].ResultSalt = true, e.GetStamp().GetSalt()
			page.Entries[1] = &tallyv1.Entry{Index: hold, Proof: e.GetProof(), ResultProof: e.GetResultProof()}
		}
	})
	if _, err := r.History(b.Context(), client.HistoryQuery{Account: 10}, client.Freshness{}); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a command that is passed off as an expiry: %v", err)
	}
}

// withWrongVoter gives a reader that finds a mock in place of the second voter, and cannot reach those that are down.
func withWrongVoter(b bank, wrong *liar, down ...*testcluster.Node) *client.Reader {
	return readerWith(b, "admin", func(c *client.Config) {
		c.Nodes, c.Dial = nil, func(ctx context.Context, network, address string) (net.Conn, error) {
			if slices.ContainsFunc(down, func(n *testcluster.Node) bool { return n.Address == address }) {
				return nil, errors.New("out of reach")
			} else if address == b.Voters[1].Address {
				address = wrong.address
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	}, "")
}

func TestOneVotersWordIsNotEnough(t *testing.T) {
	b := startBank(t)
	read, payment := amounts(b)["query"], rent("R", time.Now())
	booked := logtest.Must(b.admin.Book(b.Context(), payment, ""))
	wrong := &liar{edit: func(m proto.Message) {
		if inflate(m); m.ProtoReflect().Descriptor().Name() != "QueryResponse" {
			denyEverything(m)
		}
	}}
	wrong.serveAs(t, b.Cluster, b.Voters[1])
	for range 12 { // Each reader starts with a voter of its own choice.
		if got, _, err := read(withWrongVoter(b, wrong), booked.Fresh()); err != nil || got != 5 {
			t.Fatalf("with two right voters: %d, %v", got, err)
		}
	}
	if got, _, err := read(withWrongVoter(b, wrong, b.Voters[2]), booked.Fresh()); !refused(err) {
		t.Errorf("with one right voter and one wrong: %d, %v", got, err)
	}
	alone := withWrongVoter(b, wrong, b.Voters[0], b.Voters[2])
	if got, _, err := read(alone, booked.Fresh()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with the wrong voter alone: %d, %v", got, err)
	}
	if _, err := alone.Lookup(b.Context(), booked.ID, booked.Fresh()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an id that the wrong voter alone denies: %v", err)
	}
	if _, err := alone.FindReference(b.Context(), "", payment.Reference, booked.Fresh()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a reference that the wrong voter alone denies: %v", err)
	}
}

func TestTwoVotersAnswerAQueryAtOneIndexWhileItsAnswerKeepsChanging(t *testing.T) {
	b := startBank(t)
	ctx, stop := context.WithCancel(b.Context())
	var paying sync.WaitGroup
	defer paying.Wait()
	defer stop()
	for range 4 {
		paying.Go(func() {
			for ctx.Err() == nil {
				_, _ = b.admin.Submit(ctx, client.LedgerCommand(ledger.Transfer{From: 1, To: 10, Amount: 1}, ""))
			}
		})
	}
	for i := range 20 {
		if i == 10 {
			b.Voters[2].Kill()
		}
		answer := logtest.Must(b.alice.Query(ctx, ledger.LocationQuery(10), barrier))
		account := logtest.Must(ledger.ParseLocation(answer.Data)).Account
		at := client.Freshness{MinIndex: answer.Verified.Index}
		newest := logtest.Must(b.alice.History(ctx, client.HistoryQuery{Account: 10, Limit: 1000}, at))
		there := slices.IndexFunc(newest.Movements, func(m client.Movement) bool { return m.Index < at.MinIndex })
		if there >= 0 && (newest.Movements[there].Index != account.Last || newest.Movements[there].Balance != account.Balance) {
			t.Fatalf("at index %d it gave %+v, and the history has %+v", at.MinIndex, account, newest.Movements[there])
		}
	}
}

func TestALookUpOutlastsTheAbsenceOfTheVotersThatHoldAll(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Horizon: 5 * time.Second, Args: []string{"--archive", place}})
	c.MustRun("archive", "init", place, "--genesis", filepath.Join(c.Dir, config.GenesisFile))
	unsent, a := note("never sent"), c.Voters[0]
	a.Stop()
	a.Start("--retain", "1MiB")
	a.AwaitReady()
	admin := c.Client("admin")
	c.Await(func() error {
		c.Run("submit", "The boundary moves only past ids in the log.")
		if now, err := admin.Certificate(c.Context(), client.Freshness{}); err != nil || now.Forgotten <= unsent.ID.Time() {
			return errors.New("the id is still taken")
		}
		return nil
	})
	c.Prune(logtest.Must(admin.Submit(c.Context(), note("later"))).Index+1, a)
	a.Stop()
	a.Start("--retain", "1MiB")
	a.AwaitReady()
	var mended atomic.Bool
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != a.Address && !mended.Load() {
			return nil, errors.New("it is restarting")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	defer time.AfterFunc(5*time.Second, func() { mended.Store(true) }).Stop()
	_, err := sender.Submit(c.Context(), unsent)
	testkit.WantError(t, err, client.ErrExpired)
}
