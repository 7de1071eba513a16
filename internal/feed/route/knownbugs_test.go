//go:build knownbugs

package route

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestChurnOfTenThousandKeepsAVoterWithinItsFirstLimit(t *testing.T) {
	if sent := churn(t, 10_000, 300e3, 3e6, 3e6); sent > 1.8e6 {
		knownbugs.Show(t, "a voter sends %.2f MB/s, and not at most 1.8", sent/1e6)
	}
}

func TestNinetyNineInAHundredAreCurrentSoonAfterAnOutageOnWeakHosts(t *testing.T) {
	w := busyOnHosts(t, 100, measuredCosts.times(0.75), asMeasured)
	w.run(9 * time.Second)
	w.holdAll(1250 * ms)
	if w.run(5 * time.Second); w.lagAt(0.99) > 250*ms {
		knownbugs.Show(t, "5 s after the release the median lag is %v, and that of 99 in 100 is %v", w.lagAt(0.5), w.lagAt(0.99))
	}
}

// Each learner has a seventieth of a core.
func TestAHerdOnAFewCoresIsCurrentHalfAMinuteAfterAnOutage(t *testing.T) {
	w := releasedStarved(t, 140)
	if w.run(30 * time.Second); w.lagAt(1) > 1500*ms {
		knownbugs.Show(t, "the median lag is %v, and the longest %v", w.lagAt(0.5), w.lagAt(1))
	}
}
