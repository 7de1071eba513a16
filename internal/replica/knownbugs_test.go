//go:build knownbugs

package replica_test

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
	"tally/verify"
)

func TestANodeWhoseStateGoesWrongAnswersNothingFromIt(t *testing.T) {
	c, n := startCounters(t)
	restartAs(n, "differs")
	reader := c.Client("admin", n)
	logtest.Must(reader.Query(c.Context(), nil, client.Freshness{Barrier: true}))
	receipt := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")}))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if answer, err := reader.Query(ctx, nil, receipt.Fresh()); err == nil && !bytes.Equal(answer.Data, receipt.Result) {
		knownbugs.Show(t, "the learner counts %s, and the voters %s", answer.Data, receipt.Result)
	}
}

func TestANodeAnswersProbesWhileItReplays(t *testing.T) {
	c, n := startCounters(t)
	receipt := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")}))
	logtest.Must(c.Client("admin", n).Query(c.Context(), nil, receipt.Fresh()))
	n.Stop()
	defer n.Kill()
	n.Start(counter.Flag + "hangs=" + filepath.Join(t.TempDir(), "never"))
	if out := c.Run("health", n.Address, "--live", "--wait", "--timeout", "10s"); out.Code != 0 {
		knownbugs.Show(t, "no probe was answered in 10 s of replay: %s", out.Stderr)
	}
}

func TestAForkFromBeforeALearnersSnapshotIsFound(t *testing.T) {
	w := newWorld(t)
	w.log.Fill(5)
	fork := w.log.Fork()
	fork.Append(logtest.Entry(999))
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	testkit.Must(t, n.fetch(source.address()))
	for end := time.Now().Add(2 * time.Second); !n.alarmed("conflict"); time.Sleep(10 * time.Millisecond) {
		n.Confront(fork.Certificate(), verify.Hash{}, nil)
		if time.Now().After(end) {
			knownbugs.Show(t, "it starts at %d, and takes no notice of a second history of size %d", n.Store().First(), fork.Tail.Size)
			return
		}
	}
}
