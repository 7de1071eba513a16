package client_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestLargeCommandsFillANarrowLinkWithNoChangeOfLeader(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		const rate, size, senders, each = 4 << 20, 1 << 19, 12, 3
		c := testcluster.Start(t, testcluster.Options{})
		user := c.Client("admin")
		logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("first")}))
		c.AwaitVoting()
		c.Narrow(rate)
		term, began := c.Voters[0].Status().GetVoter().GetTerm(), time.Now()
		var flood sync.WaitGroup
		for range senders {
			flood.Go(func() {
				for range each {
					if _, err := user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Attachment: make([]byte, size)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		flood.Wait()
		share := senders * each * size / time.Since(began).Seconds() / rate
		if terms := c.Voters[0].Status().GetVoter().GetTerm() - term; terms > 0 || share < 0.8 {
			t.Errorf("%.2f of the link was used, with %d changes of term", share, terms)
		}
	})
}

// meteredLine counts what is read.
type meteredLine struct {
	net.Conn
	read *atomic.Int64
}

func (l meteredLine) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.read.Add(int64(n))
	return n, err
}

func TestLargeMemosComeDownASlowLineAboutOnce(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		const memos, size = 10, 900_000
		b := startBank(t)
		var indexes []uint64
		for range memos {
			indexes = append(indexes, b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, strings.Repeat("x", size)))
		}
		logtest.Must(b.alice.ProvedBalance(b.Context(), 10, barrier))
		b.Narrow(300_000)
		var read atomic.Int64
		settings := b.ClientConfig("alice", b.Voters...)
		dial := settings.Dial
		settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return meteredLine{conn, &read}, err
		}
		r := logtest.Must(client.NewReader(settings))
		defer r.Close()
		for posting, err := range r.Movements(b.Context(), []uint64{10}, indexes[0]) {
			if err != nil || posting.Index != indexes[0] || len(posting.Movements[10].Entry.Attachment) != size {
				t.Fatalf("in place of entry %d it gives %d, %v", indexes[0], posting.Index, err)
			}
			if indexes = indexes[1:]; len(indexes) == 0 {
				break
			}
		}
		if times := float64(read.Load()) / (memos * size); times > 1.4 {
			t.Errorf("each byte came %.1f times", times)
		}
	})
}
