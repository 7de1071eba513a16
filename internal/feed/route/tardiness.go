package route

import (
	"slices"
	"time"

	"tally/internal/feed/roster"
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
	kin           [stripe.Count]stripe.Set    // the stripes that come from the same learner as each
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
	// In a small forest one learner relays a quarter of the stripes, and its being late is no congestion.
	var others time.Duration
	for s := range (stripe.All &^ t.kin[slices.Index(both[:], slices.Max(both[:]))]).Each {
		others = max(others, both[s])
	}
	slices.Sort(both[:])
	t.common = min(others, both[stripe.Count-stripe.Count/4])
	if now-t.since > tardyPeriod+t.common {
		t.worst, t.before, t.since = [stripe.Count]time.Duration{}, t.worst, now
	}
}

func (t *tardiness) place(sources []roster.Source) {
	t.kin = [stripe.Count]stripe.Set{}
	for s, own := range sources {
		for other, source := range sources {
			if source.Parent == own.Parent && own.Parent != roster.Voters {
				t.kin[s] |= 1 << other
			}
		}
	}
}
