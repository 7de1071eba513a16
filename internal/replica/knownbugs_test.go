//go:build knownbugs

package replica_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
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
