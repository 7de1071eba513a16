//go:build knownbugs

package api_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestExpectedLeavesThatNeverComeShareTheSmallRateOfInvalidCommands(t *testing.T) {
	const requests, perSecond = 400_000, 100_000
	s := dialRaw(t, testcluster.Start(t, testcluster.Options{}))
	junk := slices.Repeat(requestFrame(&tallyv1.SubmitStreamRequest{Expect: [][]byte{make([]byte, 32)}}), requests)
	began := time.Now()
	go func() { _, _ = s.Conn.Write(append(junk, frameOf(new(tallyv1.Command))...)) }()
	s.outcomes(1)
	if took := time.Since(began); took < requests/2*time.Second/perSecond {
		knownbugs.Show(t, "the one goroutine that reads all streams read these in %v", took)
	}
}

func TestCancelledReadsOfAnArchiveThatHangsHoldUpNoOthers(t *testing.T) {
	c, archive := startPruning(t)
	c.Prune(100, c.Voters[0])
	reader := c.Client("admin", c.Voters[0])
	logtest.Must(reader.Certificate(c.Context(), client.Freshness{}))
	defer hangParts(t, archive)()
	for range 30 {
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
				defer cancel()
				_, _ = reader.Entry(ctx, 50, client.Freshness{})
			})
		}
		reads.Wait()
	}
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	if _, err := reader.Certificate(ctx, client.Freshness{}); err != nil {
		knownbugs.Show(t, "a read that needs no archive: %v", err)
	}
}
