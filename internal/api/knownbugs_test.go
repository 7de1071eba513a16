//go:build knownbugs

package api_test

import (
	"slices"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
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
