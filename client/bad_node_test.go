package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// mute is a node that answers pings and no call.
func mute(t *testing.T, c *testcluster.Cluster) *liar {
	l := &liar{refuse: func(string) error {
		<-t.Context().Done()
		return t.Context().Err()
	}}
	return l.serve(t, c, "mute")
}

func TestASilentNodeHoldsUpNoProofOfAResult(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		var ready atomic.Bool
		slow := &liar{edit: func(m proto.Message) {
			if answer, is := m.(*tallyv1.ProveResultResponse); is && !ready.Swap(true) {
				answer.State = nil
			}
		}}
		r := readerAt(t, b.Cluster, "alice", slow.serve(t, b.Cluster, "slow").address, mute(t, b.Cluster).address)
		index := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
		logtest.Must(b.Client("alice", b.Voters[0]).AwaitResult(b.Context(), index))
		for name, prove := range map[string]func(context.Context, uint64) (client.Found, error){"await": r.AwaitResult, "prove": r.ProveResult} {
			ready.Store(false)
			if _, err := prove(b.Context(), index); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestATailGetsPastASilentNode(t *testing.T) {
	b := startBank(t)
	hole := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer hole.Close()
	silent := hole.Addr().String()
	for _, err := range readerAt(t, b.Cluster, "admin", silent, silent, silent, b.Voters[0].Address).Tail(b.Context(), client.TailQuery{Until: new(uint64(1))}) {
		testkit.Must(t, err)
	}
}

func TestMovementsLeaveANodeThatIsCutOff(t *testing.T) {
	b := startBank(t)
	logtest.Must(b.Client("alice", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	frozen := new(liar).serve(t, b.Cluster, "frozen") // It gives the same answer to the same request.
	r, paid := readerAt(t, b.Cluster, "alice", frozen.address, b.Voters[1].Address), uint64(0)
	for posting, err := range r.Movements(b.Context(), []uint64{10}, 0) {
		testkit.Must(t, err)
		if posting.Index == paid {
			break
		}
		paid = b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
	}
}

func TestTheNextPageOfAHistoryWaitsForANodeThatLags(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		ctx := b.Context()
		size := logtest.Must(b.admin.Certificate(ctx, barrier)).Size
		short, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		// To this client, a node that has not reached an entry looks the same as one that lags.
		if _, err := b.alice.History(short, client.HistoryQuery{Account: 10, Start: new(size + 1000)}, client.Freshness{}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with no barrier: %v", err)
		}
		if _, err := b.alice.History(ctx, client.HistoryQuery{Account: 10, Start: new(size + 1000)}, barrier); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("behind a barrier: %v", err)
		}
	})
}

func TestANodeThatCannotShowItsMembershipHasNotLied(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		l := &liar{edit: func(m proto.Message) {
			if answer, is := m.(*tallyv1.GetHandoversResponse); is {
				answer.Handovers = nil // as another node behind the same address would answer
			}
		}}
		c, err := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "balancer").address).Certificate(b.Context(), client.Freshness{})
		if err != nil || c.Epoch == 0 {
			t.Errorf("got %v, %v", c, err)
		}
	})
}

func TestARetiredVoterKeepsNoClientFromTheSeatedOnes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	stale := (&liar{refuse: func(method string) error {
		if method == "Barrier" {
			return connect.NewError(connect.CodeUnavailable, "it is cut off")
		}
		return nil
	}}).serve(t, c, "stale")
	testkit.Must(t, readerAt(t, c, "admin", stale.address).Refresh(c.Context()))
	var seated []*testcluster.Node
	for _, old := range c.Voters[:2] {
		old.Kill()
		next := c.AddNode(old.Name+"2", pki.Voter)
		next.Start()
		c.MustRun("replace", old.Name, "--with", next.Address)
		next.AwaitReady()
		seated = append(seated, next)
	}
	c.Voters[2].Kill()
	c.Voters[0].Start()
	c.Await(func() error { // until it takes connections, and before any client has asked for handovers
		_, err := readerAt(t, c, "admin", c.Voters[0].Address).Certificate(c.Context(), client.Freshness{})
		if err != nil && strings.Contains(err.Error(), "refused") {
			return err
		}
		return nil
	})
	settings := c.ClientConfig("admin")
	settings.Nodes = []string{stale.address, seated[0].Address}
	user := logtest.Must(client.New(settings))
	defer user.Close()
	_, err := user.Submit(c.Context(), note("after"))
	testkit.Must(t, err)

	// A file's run reads only from the voters, and has to find them by the same two nodes.
	connection, file := filepath.Join(c.UserDir("admin"), "connection.json"), filepath.Join(t.TempDir(), "open.jsonl")
	var saved map[string]any
	testkit.Must(t, json.Unmarshal(logtest.Must(os.ReadFile(connection)), &saved))
	saved["learners"], saved["voters"] = []string{stale.address}, []string{seated[0].Address}
	testkit.Must(t, os.WriteFile(connection, logtest.Must(json.Marshal(saved)), 0o600))
	testkit.Must(t, os.WriteFile(file, []byte(`{"open": {"account": 5}, "reference": {"text": "R"}}`+"\n"), 0o600))
	c.MustRun("bulk", file, "--batch", "first", "--total", "0", "--timeout", "1m")
}

func TestAReaderOfTheVotersFollowsThemToTheirSuccessors(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	old := c.Voters[2]
	// A voter that has left may never have seen its own handover. This one has.
	retired := (&liar{refuse: func(method string) error {
		if method == "GetHandovers" {
			return nil
		}
		return connect.NewError(connect.CodeUnavailable, "retired")
	}}).serve(t, c, "retired")
	settings := c.ClientConfig("admin", old)
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == old.Address {
			address = retired.address
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	running, started := readerAt(t, c, "admin", old.Address), logtest.Must(client.NewReader(settings))
	defer started.Close()
	next := c.AddNode("c2", pki.Voter)
	next.Start()
	c.MustRun("replace", old.Name, "--with", next.Address)
	next.AwaitReady()
	upstream := readerAt(t, c, "admin", c.Voters[0].Address)
	c.Await(func() error { // until the voter behind the mock has the handover
		_, err := upstream.Barrier(c.Context())
		return err
	})
	c.Await(func() error {
		_, err := started.Certificate(c.Context(), barrier)
		return err
	})
	testkit.Must(t, running.Trust().Advance(started.Trust().History().Handovers()...))
	old.Kill()
	size := logtest.Must(running.Certificate(c.Context(), barrier)).Size
	for _, err := range running.Tail(c.Context(), client.TailQuery{Until: &size}) {
		testkit.Must(t, err)
	}
}

func TestAReceiptFetchedAgainFromANodeThatLagsStillVerifies(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		index, path := fmt.Sprint(b.book(b.admin, ledger.Open{Account: 30}, "")), filepath.Join(t.TempDir(), "receipt")
		frozen := new(liar).serve(t, b.Cluster, "frozen") // It gives the same answer to the same request.
		b.MustRun("entry", index, "--stale", "--node", frozen.address)
		next := b.AddNode("c2", pki.Voter)
		next.Start()
		b.MustRun("replace", "c", "--with", next.Address)
		next.AwaitReady()
		b.Await(func() error { // until the receipt is wholly of the new membership
			testkit.Must(t, os.RemoveAll(path))
			if out := b.Run("entry", index, "--node", next.Address, "--receipt", path); out.Code != 0 {
				return errors.New(out.Stderr)
			}
			return nil
		})
		b.MustRun("entry", index, "--stale", "--node", frozen.address, "--receipt", path)
		b.MustRun("verify", path)
	})
}

// hangsReads calls hang before the handshake of a connection for reads.
type hangsReads struct {
	net.Conn
	hang func()
}

func (c hangsReads) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(transport.Read)) {
		c.hang()
	}
	return c.Conn.Write(p)
}

func TestAResendThatWaitsForItsLookUpEndsWithItsContext(t *testing.T) {
	c, saved, _ := withForgottenID(t)
	var reads atomic.Int32
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return hangsReads{conn, func() { // Each look-up so keeps its turn.
			reads.Add(1)
			<-t.Context().Done()
		}}, err
	}
	user := logtest.Must(client.New(settings))
	t.Cleanup(user.Close)
	for range 200 {
		testkit.Must(t, user.SubmitAsync(t.Context(), saved, func(client.Receipt, error) {}))
	}
	c.Await(func() error {
		if reads.Load() < 3 {
			return errors.New("the look-ups have not begun")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	ended := make(chan error, 1)
	testkit.Must(t, user.SubmitAsync(ctx, saved, func(_ client.Receipt, err error) { ended <- err }))
	select {
	case err := <-ended:
		if !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	case <-c.Context().Done():
		t.Error("it outlasts its context")
	}
}

func TestAnotherCallsErrorAsTheCauseOfAContextMatchesNothing(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c, saved, _ := withForgottenID(t)
		for i, cause := range []error{client.ErrExpired, client.ErrNotFound, client.ErrDenied} {
			ctx, cancel := context.WithCancelCause(c.Context())
			l := &liar{refuse: func(string) error {
				cancel(cause)
				return connect.NewError(connect.CodeUnavailable, "later")
			}}
			r := readerAt(t, c, "admin", l.serve(t, c, "node-"+string(rune('a'+i))).address)
			_, lookup := r.Lookup(ctx, saved.ID, client.Freshness{})
			_, statement := r.Statement(ctx, client.StatementQuery{Account: 1}, client.Freshness{}, nil)
			for _, err := range []error{lookup, statement} {
				if errors.Is(err, cause) || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), cause.Error()) {
					t.Errorf("with the cause %q: %v", cause, err)
				}
			}
		}
	})
}

func TestAClosedReaderReadsNoMore(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		r := readerAt(t, b.Cluster, "alice")
		logtest.Must(r.Certificate(b.Context(), client.Freshness{}))
		r.Close()
		if _, err := r.Certificate(b.Context(), client.Freshness{}); !errors.Is(err, client.ErrClosed) {
			t.Errorf("got %v", err)
		}
	})
}

func TestStreamsLeaveTheirOnlyListedVoterOnceItHasRetired(t *testing.T) {
	b := startBank(t)
	old, next := b.Voters[0], b.AddNode("a2", pki.Voter)
	next.Start()
	old.Pause() // so that it gets no certificate of the new membership
	b.MustRun("replace", old.Name, "--with", next.Address)
	next.AwaitReady()
	paid := b.book(b.Client("admin", b.Voters[1]), ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	old.Resume()
	reader := func() *client.Reader { // A Client would hear of the change on its connections for commands.
		r := logtest.Must(client.NewReader(b.ClientConfig("admin", old)))
		t.Cleanup(r.Close)
		return r
	}
	for _, err := range reader().Tail(b.Context(), client.TailQuery{From: paid, Until: new(paid + 1)}) {
		if err != nil {
			t.Errorf("a tail: %v", err)
		}
	}
	for _, err := range reader().Movements(b.Context(), []uint64{10}, paid) {
		testkit.Must(t, err)
		break
	}
}
