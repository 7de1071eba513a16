package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

// The accounts from 100 on pay these many legs in a cycle. A retry that reads each one's history takes over fewBytes.
const cycleLegs, fewBytes = 500, 1 << 20

// refuseACycle sends a file whose last cycle is refused, and then funds that. It gives the retry, and a count of what that reads.
func refuseACycle(t *testing.T, payee func(leg int) int) (*testcluster.Cluster, *bulk.Job, *atomic.Int64) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	c.MustRun("open", "100", "--count", fmt.Sprint(cycleLegs), "--amount", "10", "--from", "1")
	text := "type,from,to,amount,reference,date\n"
	for cycle, amount := range []int{1, 2, 3, 50} {
		for leg := range cycleLegs {
			text += fmt.Sprintf("leg,%d,%d,%d,C%d,%s\n", 100+leg, payee(leg), max(1, amount*(1-min(leg, 1))), cycle, time.Now().UTC().Format(time.DateOnly))
		}
	}
	if s := logtest.Must(jobOf(t, c.Client("admin"), text).Run(c.Context())); s.RefusedCount != 1 {
		t.Fatalf("%d cycles are refused", s.RefusedCount)
	}
	var funds ledger.Legs
	for leg := range uint64(cycleLegs) {
		funds = append(funds, ledger.Transfer{From: 1, To: 100 + leg, Amount: 100})
	}
	logtest.Must(c.Client("admin").Book(c.Context(), funds, ""))
	retry, bytes := countedRetry(t, c, text)
	return c, retry, bytes
}

func countedRetry(t *testing.T, c *testcluster.Cluster, text string) (*bulk.Job, *atomic.Int64) {
	settings, bytes := c.ClientConfig("admin"), new(atomic.Int64)
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return countedConn{conn, bytes}, err
	}
	sender := logtest.Must(client.New(settings))
	t.Cleanup(func() { sender.Close() })
	retry := jobOf(t, sender, text)
	retry.Retry = true
	return retry, bytes
}

func TestARetryOfManyLegsToOnePayeeReadsOneHistory(t *testing.T) {
	t.Parallel()
	c, retry, bytes := refuseACycle(t, func(int) int { return 2 })
	if s := logtest.Must(retry.Run(c.Context())); s.Booked != 4 || bytes.Load() > fewBytes {
		t.Errorf("%d cycles are booked, after reading %d bytes", s.Booked, bytes.Load())
	}
}

func TestARetryToOnePayeeFindsWhatWasBookedByHand(t *testing.T) {
	t.Parallel()
	for line, byHand := range map[string]ledger.Command{
		`{"transfer": {"from": %d, "to": 2, "amount": 7}}`:              ledger.Transfer{From: 105, To: 2, Amount: 7},
		`{"hold": {"from": %d, "to": 2, "amount": 7, "timeout": "1h"}}`: ledger.Hold{From: 105, To: 2, Amount: 7, Timeout: time.Hour},
	} {
		c := testcluster.Start(t, testcluster.Options{})
		c.MustRun("open", "1", "--issuing")
		c.MustRun("open", "2")
		c.MustRun("open", "100", "--count", "32")
		var text strings.Builder
		for account := range 32 {
			fmt.Fprintf(&text, line+"\n", 100+account)
		}
		logtest.Must(jobOf(t, c.Client("admin"), text.String()).Run(c.Context()))
		c.MustRun("transfer", "1", "105", "100")
		logtest.Must(c.Client("admin").Book(c.Context(), byHand, ""))
		retry := jobOf(t, c.Client("admin"), text.String())
		retry.Retry = true
		if s, err := retry.Run(c.Context()); !errors.Is(err, bulk.ErrOverlap) || len(s.Overlaps) != 1 {
			t.Errorf("%T: %v, with overlaps %v", byHand, err, s.Overlaps)
		}
	}
}
