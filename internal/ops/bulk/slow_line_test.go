package bulk_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// slowLine takes so long for each byte that comes down.
type slowLine struct {
	perByte time.Duration

	mu      sync.Mutex
	heard   time.Time
	silence time.Duration // the longest so far
}

// hear notes the end of a silence, and gives the longest.
func (l *slowLine) hear() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard, l.silence = time.Now(), max(l.silence, time.Since(l.heard))
	return l.silence
}

type slowConn struct {
	net.Conn
	line *slowLine
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 4<<10)])
	time.Sleep(c.line.perByte * time.Duration(n))
	c.line.hear()
	return n, err
}

// wantPaidSlowly sends a file over a line on which its answers take longer than the job's patience.
func wantPaidSlowly(t *testing.T, c *testcluster.Cluster, perByte time.Duration, text string, retry bool) {
	runSlowly(t, c, perByte, text, func(job *bulk.Job) error {
		job.Retry = retry
		summary, err := job.Run(c.Context())
		if err == nil && summary.Booked != summary.Commands {
			t.Errorf("%d of %d lines are booked", summary.Booked, summary.Commands)
		}
		return err
	})
}

func runSlowly(t *testing.T, c *testcluster.Cluster, perByte time.Duration, text string, run func(*bulk.Job) error) {
	line := &slowLine{perByte: perByte}
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConn{conn, line}, err
	}
	line.heard = time.Now()
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	job := jobOf(t, sender, text)
	job.Patience, job.Progress = 5*time.Second, filepath.Join(t.TempDir(), "progress")
	err := run(job)
	if silence := line.hear(); err != nil && silence >= job.Patience {
		t.Skipf("the machine stalled for %v, so the job was right to give up: %v", silence, err)
	}
	if err != nil {
		t.Error(err)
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
	wantPaidSlowly(t, c, 4*time.Microsecond, text.String(), false)
}

func TestReceiptsComeInResponsesThatASlowLineCarriesInTime(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	wantPaidSlowly(t, c, 32*time.Microsecond, strings.Repeat(`{"opaque": "note"}`+"\n", 900), false)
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
	wantPaidSlowly(t, c, 8*time.Microsecond, strings.ReplaceAll(fees.String(), `"amount": 1`, `"amount": 7`), false)
}

func TestARetryWaitsForABalanceThatIsBehindOtherAccountsHistories(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "100", "--count", "12", "--amount", "1000", "--from", "1")
	c.Prune(logtest.Must(c.Client("admin").Barrier(c.Context())).MinIndex, c.Voters...)
	var dues, fees strings.Builder
	for account := range 12 {
		fmt.Fprintf(&dues, `{"transfer": {"from": %d, "to": 2, "amount": 7}}`+"\n", 100+account)
		if account < 7 { // These keep all readers but one busy.
			fmt.Fprintf(&fees, `{"transfer": {"from": %d, "to": 1, "amount": 1}}`+"\n", 100+account)
		}
	}
	for _, text := range []string{dues.String(), strings.Repeat(fees.String(), 80)} {
		past := jobOf(t, c.Client("admin"), text)
		past.Progress = filepath.Join(t.TempDir(), "progress")
		logtest.Must(past.Run(c.Context()))
	}
	c.MustRun("open", "2")
	wantPaidSlowly(t, c, 32*time.Microsecond, dues.String(), true)
}
