package client_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// slowLine reads and writes in packets, with a pause after each.
type slowLine struct {
	net.Conn
	down, up time.Duration
}

const packet = 4 << 10

func (l slowLine) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), packet)])
	time.Sleep(l.down * time.Duration(n) / packet)
	return n, err
}

func (l slowLine) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = l.Conn.Write(p[written:min(len(p), written+packet)])
		written += n
		time.Sleep(l.up * time.Duration(n) / packet)
	}
	return written, err
}

// withLargeCommand returns settings whose every connection takes so long for a packet, and a command of 256 packets.
func withLargeCommand(t *testing.T, down, up time.Duration) (*testcluster.Cluster, client.Config, client.Command) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	settings := c.ClientConfig("admin", c.Voters...)
	settings.Credentials.ClaimRefresh(time.Minute) // Its connections would count as those of reads.
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLine{conn, down, up}, err
	}
	return c, settings, client.Command{ID: client.NewID(), Opaque: true, Attachment: []byte(strings.Repeat("x", 255*packet))}
}

func TestACommandThatTakesSecondsToSendIsSaved(t *testing.T) {
	c, settings, command := withLargeCommand(t, 0, 20*time.Millisecond)
	user := logtest.Must(client.New(settings))
	defer user.Close()
	_, err := user.Submit(c.Context(), command)
	testkit.Must(t, err)
}

func TestATailWaitsForABatchThatIsStillArriving(t *testing.T) {
	c, settings, command := withLargeCommand(t, 45*time.Millisecond, 0)
	index := logtest.Must(c.Client("admin").Submit(c.Context(), command)).Index
	r := logtest.Must(client.NewReader(settings))
	defer r.Close()
	for _, err := range r.Tail(c.Context(), client.TailQuery{From: index, Until: new(index + 1), Attachments: true}) {
		testkit.Must(t, err)
	}
}

func TestAnAnswerThatIsStillArrivingIsNotAskedOfEveryNode(t *testing.T) {
	c, settings, command := withLargeCommand(t, 16*time.Millisecond, 0)
	receipt := logtest.Must(c.Client("admin").Submit(c.Context(), command))
	var dials atomic.Int32
	dial := settings.Dial
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "node:") {
			dials.Add(1)
		}
		return dial(ctx, network, c.Voters[0].Address)
	}
	settings.Nodes = nil
	for port := range 100 {
		settings.Nodes = append(settings.Nodes, net.JoinHostPort("node", strings.Repeat("0", port)+"1"))
	}
	r := logtest.Must(client.NewReader(settings))
	defer r.Close()
	began := time.Now()
	logtest.Must(r.Entry(c.Context(), receipt.Index, client.Freshness{MinIndex: receipt.Index + 1}))
	// By the clock alone, one would be asked every 250 ms.
	if took := time.Since(began); time.Duration(dials.Load())*250*time.Millisecond > took-2*time.Second {
		t.Errorf("%d nodes were asked in %v", dials.Load(), took)
	}
}
