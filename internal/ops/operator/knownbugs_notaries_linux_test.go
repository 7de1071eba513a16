//go:build knownbugs

package operator_test

import (
	"context"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestTheOldNotariesReturnEndsAnOutageAfterAResumeWasGivenUp(t *testing.T) {
	c := startNotarized(t, testcluster.Options{})
	abandonResume(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := save(ctx, c, "pay Bob"); err != nil {
		knownbugs.Show(t, "all six processes run, and nothing is saved: %v", err)
	}
}
