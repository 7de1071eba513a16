package client

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/widejson"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// withIdleVoter is a client whose one connection takes commands and writes none of them.
func withIdleVoter(t *testing.T, log *logtest.Log) *Client {
	credentials := pkitest.New(t, log.Genesis.ID().String()).Credentials("ann", pki.Client)
	credentials.ClaimRefresh(time.Minute) // There is nobody to ask.
	c := logtest.Must(New(Config{
		Trust: logtest.Must(NewTrust(log.Genesis)), Credentials: credentials,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		},
	}))
	t.Cleanup(c.Close)
	c.update(func(now time.Time) { c.router.connected(c.router.routes[0], now) })
	return c
}

func TestSubmitKeepsNoneOfItsCallersBytes(t *testing.T) {
	c, data := withIdleVoter(t, logtest.New(t.Name())), []byte("pay")
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for c.Stats().Pending == 0 {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if _, err := c.Submit(ctx, NewCommand(data, data)); !errors.Is(err, ErrUnknown) {
		t.Fatal(err)
	}
	copy(data, "new")
	c.update(func(time.Time) {
		if m := c.router.routes[0].unsent[0]; string(m.GetData()) != "pay" || string(m.GetAttachment()) != "pay" {
			t.Errorf("the writer would send %v", m)
		}
	})
}

func TestProofOfAForkEndsEveryCall(t *testing.T) {
	log := logtest.New(t.Name())
	other := log.Fork()
	log.Fill(1)
	other.Append(logtest.Entry(100))
	c, ended := withIdleVoter(t, log), make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testkit.Must(t, c.SubmitAsync(ctx, NewCommand(nil, nil), func(_ Receipt, err error) { ended <- err }))
	_, _ = c.trust.check(log.Certificate())
	_, _ = c.trust.check(other.Certificate())
	if err := c.SubmitAsync(ctx, NewCommand(nil, nil), func(Receipt, error) {}); !errors.Is(err, ErrConflict) || errors.Is(err, ErrUnknown) {
		t.Fatalf("a new command: %v", err)
	}
	if err := <-ended; !errors.Is(err, ErrConflict) || !errors.Is(err, ErrUnknown) {
		t.Errorf("the command in flight: %v", err)
	}
	if _, err := c.Query(ctx, nil, Freshness{}); !errors.Is(err, ErrConflict) {
		t.Errorf("a query: %v", err)
	}
}

func TestAStatementsHandoversStayInOrderWhileTheTrustMovesOn(t *testing.T) {
	log := logtest.New(t.Name())
	for i := range 40 {
		log.Readmit(i % verify.Seats)
	}
	for range 20 {
		trust, file := logtest.Must(NewTrust(log.Genesis)), new(bytes.Buffer)
		var done atomic.Bool
		go func() {
			defer done.Store(true)
			for _, h := range log.Handovers {
				_ = trust.Advance(h) // The order in the file would show a failure.
			}
		}()
		w := newStatementWriter(file, trust)
		for !done.Load() {
			testkit.Must(t, w.part(statementPart{}))
		}
		testkit.Must(t, w.end(StatementSummary{}))
		var saved struct{ Statement []statementPart }
		testkit.Must(t, widejson.Unmarshal(file.Bytes(), &saved))
		next := verify.Epoch(1)
		for _, part := range saved.Statement {
			for _, h := range part.Handovers {
				if h.Membership.Epoch != next {
					t.Fatalf("epoch %d comes where %d should", h.Membership.Epoch, next)
				}
				next++
			}
		}
	}
}

func TestEvidenceNeedsTheHandoversOfItsCertificate(t *testing.T) {
	log := logtest.New(t.Name())
	log.Readmit(0)
	record := Record{Receipt: Receipt{Certificate: new(log.Fill(1).Certificate)}}
	if _, err := logtest.Must(NewTrust(log.Genesis)).Evidence(record); !errors.Is(err, verify.ErrUnknownEpoch) {
		t.Errorf("got %v", err)
	}
}

func TestALateOfferLeavesTheNextConnectionItsCommands(t *testing.T) {
	c := withIdleVoter(t, logtest.New(t.Name()))
	if err := c.SubmitAsync(t.Context(), NewCommand(nil, nil), func(Receipt, error) {}); err != nil {
		t.Fatal(err)
	}
	if request := c.takeRequest(&conn{route: c.router.routes[0]}); request != nil {
		t.Errorf("a connection that has ended takes %v", request)
	}
}

// slowOffers is a connection on a host where a write takes long.
type slowOffers struct{ net.Conn }

func (slowOffers) Offer([]byte) bool {
	time.Sleep(time.Millisecond)
	return true
}

func TestABurstIsJoinedHoweverLongAWriteTakes(t *testing.T) {
	log := logtest.New(t.Name())
	log.Fill(5)
	synctest.Test(t, func(t *testing.T) {
		w := newWaiting(log)
		w.conns[0], w.conn.stream = w.conn, stream{Conn: slowOffers{}}
		if !w.conn.goesAlone(time.Now()) || !w.offer(w.conn) {
			t.Fatal("the first command is left to the writer")
		}
		if w.conn.goesAlone(time.Now()) {
			t.Error("the command straight after it goes alone too")
		}
	})
}
