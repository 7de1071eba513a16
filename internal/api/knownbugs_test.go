//go:build knownbugs

package api_test

import (
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

// The bound is a least time, so a slow machine cannot fail it.
func TestNewConnectionsShareTheSmallRateOfInvalidCommands(t *testing.T) {
	const connections, each, perSecond = 40, 10_000, 100_000
	c := testcluster.Start(t, testcluster.Options{})
	var streams []*rawStream
	for range connections {
		streams = append(streams, dialRaw(t, c))
	}
	began, junk := time.Now(), frameOf(make([]*tallyv1.Command, each)...)
	for _, s := range streams {
		logtest.Must(s.Conn.Write(junk))
	}
	for _, s := range streams {
		s.outcomes(each)
	}
	if took := time.Since(began); took < connections*each/2*time.Second/perSecond {
		knownbugs.Show(t, "the one goroutine that reads all streams gave these all that they asked for, in %v", took)
	}
}
