//go:build knownbugs

package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAReaderLeavesAHungLearnerBehindOneAddress(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	c.Learners[1].Pause()
	defer c.Learners[1].Resume()
	var dials atomic.Int32
	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{relay(t.Context(), func(net.Conn) string { return c.Learners[dials.Add(1)%2].Address })}, true
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
	defer cancel()
	if _, err := reader.Certificate(ctx, client.Freshness{}); err != nil {
		knownbugs.Show(t, "after %d dials: %v", dials.Load(), err)
	}
}
