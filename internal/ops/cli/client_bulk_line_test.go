package cli_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/ops/bulkfile"
	testkit "tally/internal/testing/kit"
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
func wantPaidSlowly(t *testing.T, perByte, patience time.Duration, text string) {
	testcluster.Simulate(t, func(t *testing.T) {
		s := startSession(t, testcluster.Options{})
		s.MustRun("open", "2")
		s.wantPaidSlowly(perByte, patience, text)
	})
}

func (s session) wantPaidSlowly(perByte, patience time.Duration, text string) {
	t := s.t
	line := &slowLine{perByte: perByte, heard: time.Now()}
	settings := s.ClientConfig("admin")
	settings.InOrder = true
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.Dial()(ctx, network, address)
		return slowConn{conn, line}, err
	}
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	job := bulk.Job{Cluster: sender, File: logtest.Must(bulkfile.Read("pay", strings.NewReader(payable(text)), bulkfile.Format{})), Batch: "may", Patience: patience}
	summary, err := job.Run(s.Context())
	if err != nil || summary.Booked != summary.Commands {
		t.Errorf("%d of %d lines are booked, and the longest silence was %v: %v", summary.Booked, summary.Commands, line.hear(), err)
	}
}

func TestAFileGoesOnWhileItsReceiptsArrive(t *testing.T) {
	wantPaidSlowly(t, 4*time.Microsecond, 5*time.Second, strings.Repeat(transferLine(1, 2, 1), 4000))
}

func TestReceiptsComeInResponsesThatASlowLineCarriesInTime(t *testing.T) {
	testkit.Slow(t)
	wantPaidSlowly(t, 32*time.Microsecond, 5*time.Second, strings.Repeat(`{"opaque": "note"}`+"\n", 900))
}

func TestAFileGoesOnWhileOneResponseIsArriving(t *testing.T) {
	testkit.Slow(t)
	wantPaidSlowly(t, 100*time.Microsecond, 1500*time.Millisecond, strings.Repeat(`{"opaque": "note"}`+"\n", 500))
}

func TestAFileWaitsForAListOfPaidLinesThatIsStillArriving(t *testing.T) {
	testkit.Slow(t)
	testcluster.Simulate(t, func(t *testing.T) {
		s := startSession(t, testcluster.Options{})
		s.MustRun("open", "2")
		text := transferLine(1, 3, 7) + strings.Repeat(transferLine(1, 2, 1), 8000)
		s.want(4, "1 refused", "bulk", s.writePayable("first", text), "--batch", "may")
		s.MustRun("open", "3")
		s.wantPaidSlowly(36*time.Microsecond, 5*time.Second, text)
	})
}
