package bulk_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// slowLine takes so long for each byte that comes down.
type slowLine struct {
	net.Conn
	perByte time.Duration
}

func (l slowLine) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 4<<10)])
	time.Sleep(l.perByte * time.Duration(n))
	return n, err
}

// wantPaidSlowly sends a file over a line on which its answers take longer than the job's patience.
func wantPaidSlowly(t *testing.T, c *testcluster.Cluster, perByte time.Duration, text string) {
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLine{conn, perByte}, err
	}
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	job := jobOf(t, sender, text)
	job.Patience, job.Progress = 5*time.Second, filepath.Join(t.TempDir(), "progress")
	if summary, err := job.Run(c.Context()); err != nil || summary.Booked != summary.Commands {
		t.Errorf("%d of %d lines are booked: %v", summary.Booked, summary.Commands, err)
	}
}

func TestAWaveGoesOnWhileItsReceiptsArrive(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	var text strings.Builder
	for range 4000 {
		fmt.Fprintf(&text, `{"transfer": {"from": 1, "to": 2, "amount": 1}, "id": "%v"}`+"\n", client.NewID())
	}
	wantPaidSlowly(t, c, 4*time.Microsecond, text.String())
}

func TestASearchWaitsForHistoriesThatAreStillArriving(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "100", "--count", "8", "--amount", "1000", "--from", "1")
	var fees strings.Builder
	for account := range 8 {
		fmt.Fprintf(&fees, `{"transfer": {"from": %d, "to": 1, "amount": 1}}`+"\n", 100+account)
	}
	past := jobOf(t, c.Client("admin"), strings.Repeat(fees.String(), 330))
	past.Progress = filepath.Join(t.TempDir(), "progress")
	logtest.Must(past.Run(c.Context()))
	wantPaidSlowly(t, c, 8*time.Microsecond, strings.ReplaceAll(fees.String(), `"amount": 1`, `"amount": 7`))
}
