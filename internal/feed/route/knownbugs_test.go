//go:build knownbugs

package route

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestChurnOfTenThousandKeepsAVoterWithinItsFirstLimit(t *testing.T) {
	if sent := churn(t, 10_000, 300e3, 3e6, 3e6); sent > 1.8e6 {
		knownbugs.Show(t, "a voter sends %.2f MB/s, and not at most 1.8", sent/1e6)
	}
}
