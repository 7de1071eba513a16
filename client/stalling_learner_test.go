package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// These learners say nothing that is false, or that a proof could refute. They only keep a read from its end.

func TestLearnersAloneSettleNoRefusal(t *testing.T) {
	b := startBank(t)
	var learners []string
	for _, name := range []string{"first", "second"} {
		l := &liar{refuse: func(string) error { return connect.NewError(connect.CodePermissionDenied, "no") }}
		learners = append(learners, l.serve(t, b.Cluster, name).address)
	}
	if _, err := readerAt(t, b.Cluster, "alice", learners...).Balance(b.Context(), 10, client.Freshness{}); err != nil {
		t.Errorf("a balance: %v", err)
	}
	for _, err := range readerAt(t, b.Cluster, "admin", learners...).Tail(b.Context(), client.TailQuery{Until: new(uint64(1))}) {
		if err != nil {
			t.Errorf("a tail: %v", err)
		}
	}
	if _, err := readerAt(t, b.Cluster, "bob", learners...).Balance(b.Context(), 10, client.Freshness{}); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a true refusal: %v", err)
	}
}

func TestOneAccountsOldAnswerHoldsBackNoStream(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		from := logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 11, barrier)).Proved.Index
		l, asked := new(liar), make(chan struct{})
		var old proto.Message
		l.edit = func(m proto.Message) {
			clear(l.honest)
			if balance, is := m.(*tallyv1.GetBalanceResponse); !is || balance.GetAccount().GetNumber() != 11 {
				return
			}
			if old == nil {
				old = proto.Clone(m)
				close(asked)
			}
			proto.Reset(m)
			proto.Merge(m, old)
		}
		r, ended := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address, b.Voters[1].Address), make(chan error, 1)
		ctx := b.Context()
		go func() {
			for _, err := range r.Movements(ctx, []uint64{10, 11}, from) {
				ended <- err
				return
			}
		}()
		select {
		case <-asked:
		case <-time.After(10 * time.Second): // A slow machine has had the voter answer first.
		}
		b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
		testkit.Must(t, <-ended)
	})
}

func TestAStatementLeavesALearnerWhosePagesOverlap(t *testing.T) {
	b := startBank(t)
	for range 5 {
		b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	}
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	l := &liar{mishear: func(request protoreflect.Message) {
		if fields := request.Descriptor().Fields(); fields.ByName("down_to") != nil {
			if !request.Has(fields.ByName("down_to")) {
				request.Set(fields.ByName("limit"), protoreflect.ValueOfUint32(2))
			}
			request.Clear(fields.ByName("down_to"))
		}
	}}
	r := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address, b.Voters[1].Address)
	if s, _, err := b.statement(r, client.StatementQuery{Account: 10}, client.Freshness{}); err != nil || s.Movements == 0 {
		t.Errorf("%+v, %v", s, err)
	}
}

func TestAWalkThroughAHistoryLeavesALearnerThatCutsMostPages(t *testing.T) {
	b := startBank(t)
	const payments = 60
	for range payments {
		b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	}
	fresh := client.Freshness{MinIndex: logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier)).Proved.Index}
	pages := 0
	l := (&liar{edit: func(m proto.Message) {
		if _, is := m.(*tallyv1.GetHistoryResponse); is {
			if pages++; pages%5 != 0 {
				cutPage(m)
			}
		}
	}}).serve(t, b.Cluster, "liar")
	r, query := readerAt(t, b.Cluster, "alice", l.address, b.Voters[1].Address), client.HistoryQuery{Account: 10, Limit: 2}
	for whole := 0; whole < 2; time.Sleep(time.Second / 2) { // as a long walk takes
		page := logtest.Must(r.History(b.Context(), query, fresh))
		if whole++; len(page.Movements) < query.Limit {
			whole = 0
		}
		if query.Start = page.Next; query.Start == nil {
			t.Fatal("it never had two whole pages in a row")
		}
	}
}

func TestAWalkThroughAHistoryLeavesALearnerThatCutsEachPage(t *testing.T) {
	b := startBank(t)
	const payments = 40
	for range payments {
		b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	}
	fresh := client.Freshness{MinIndex: logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier)).Proved.Index}
	l := (&liar{edit: func(m proto.Message) { cutPage(m) }}).serve(t, b.Cluster, "liar")
	r, query := readerAt(t, b.Cluster, "alice", l.address, b.Voters[1].Address), client.HistoryQuery{Account: 10}
	for range payments {
		if query.Start = logtest.Must(r.History(b.Context(), query, fresh)).Next; query.Start == nil {
			return
		}
		time.Sleep(time.Second / 2) // as a long walk takes
	}
	t.Error("it took the learner's pages through every payment, one at a time")
}

func TestATailLeavesALearnerThatDolesOutOldCertificates(t *testing.T) {
	doleOutOldCertificates(t, 0, 5*time.Second, 8)
}

func TestATailLeavesALearnerThatReplaysAQuietTimeAtItsOwnPace(t *testing.T) {
	doleOutOldCertificates(t, time.Second, time.Second, 30)
}

// doleOutOldCertificates keeps certificates of an idle log that are so far apart, and has a learner send a tail one after each pause.
func doleOutOldCertificates(t *testing.T, apart, pause time.Duration, count int) {
	c, learner, _ := withOverdraft(t)
	admin := c.Client("admin", c.Voters[0])
	var kept []*verify.Certificate
	c.Await(func() error {
		switch next, n := logtest.Must(admin.Certificate(c.Context(), client.Freshness{})), len(kept); {
		case n == 0 || next.Size != kept[0].Size:
			kept = []*verify.Certificate{next}
		case next.Tail != kept[n-1].Tail && next.Time-kept[n-1].Time >= apart.Milliseconds():
			kept = append(kept, next)
		}
		if len(kept) < count {
			return errors.New("the log has not been idle for long")
		}
		return nil
	})
	until := logtest.Must(admin.Submit(c.Context(), note("later"))).Index + 1
	ctx, cancel := context.WithCancelCause(c.Context())
	defer cancel(nil)
	var sent atomic.Int32
	r := behindRelay(t, c, learner, &relay{
		ask: func(m *tallyv1.TailRequest) { m.Until = nil },
		answer: func(m *tallyv1.TailResponse) {
			if at := int(sent.Add(1)) - 1; at < len(kept) {
				time.Sleep(pause)
				proto.Reset(m)
				m.Certificate = string(kept[at].Note())
			} else {
				cancel(errors.New("it stayed until the learner had no certificate left"))
			}
		},
	}, c.Voters[1])
	for _, err := range r.Tail(ctx, client.TailQuery{From: kept[0].Size, Until: &until}) {
		testkit.Must(t, errors.Join(err, context.Cause(ctx)))
	}
}

func TestAStreamWaitsAtItsOnlyNodeThoughThatIsBehindWhatItHasSeen(t *testing.T) {
	b := startBank(t)
	from := logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier)).Proved.Index
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	polls := 0
	l := &liar{mishear: func(request protoreflect.Message) {
		if field := request.Descriptor().Fields().ByName("proved_index"); field != nil && ctx.Err() == nil {
			if request.Get(field).Uint() > 1 {
				t.Error("it asks for a state that a node which lags would refuse")
			}
			if polls++; polls == 3 {
				cancel()
			}
		}
	}}
	for _, err := range readerWith(b, "alice", noVoters, l.serve(t, b.Cluster, "learner").address).Movements(ctx, []uint64{10}, from) {
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Fatalf("the stream ended before its third poll: %v", err)
		}
	}
}
