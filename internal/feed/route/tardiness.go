package route

import (
	"slices"
	"time"

	"tally/internal/feed/stripe"
)

// A stripe's worst delay is remembered for one to two tardyPeriods, which spans TCP's stalls after a loss.
const tardyPeriod = time.Second

// mostTardy is as far back as a parent's queue reaches. A later chunk has lain in a socket through a pause, and shows no congestion.
const mostTardy = 2 * time.Second

// tardiness tells congestion from failure. A dead source never delivers, and a congested one delivers late. When more stripes
// are late than parity covers, second copies would only deepen the congestion, so the learner waits that much longer for everything.
type tardiness struct {
	worst, before [stripe.Count]time.Duration // from a block's first chunk to this stripe's
	since         time.Duration
	common        time.Duration // what a quarter of the stripes have been as late as
}

func (t *tardiness) observe(s int, late time.Duration) {
	t.worst[s] = max(t.worst[s], min(late, mostTardy))
}

func (t *tardiness) update(now time.Duration) {
	var both [stripe.Count]time.Duration
	for s := range both {
		both[s] = max(t.worst[s], t.before[s])
	}
	slices.Sort(both[:])
	t.common = both[stripe.Count-stripe.Count/4]
	if now-t.since > tardyPeriod+t.common {
		t.worst, t.before, t.since = [stripe.Count]time.Duration{}, t.worst, now
	}
}
