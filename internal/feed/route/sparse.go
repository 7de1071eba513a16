package route

import (
	"time"

	"tally/internal/feed/stripe"
)

// While the log is light, a large forest is sparse: each block is coded so that every fourth stripe is enough to rebuild it.
// So a learner needs five links in place of twenty.
const (
	sparseFrom = 100 // learners
	// The log is busy once it has run sparseBurst bytes ahead of the light rate, and light again after sparseAfter without that.
	sparseBurst = 1 << 20
	sparseAfter = 30 * time.Second
	// LinkTime is how long the sealer waits after the first busy block, for the learners to take up their other stripes.
	LinkTime = 250 * time.Millisecond
	// A learner drops those stripes after sparseDelay of sparse blocks, so that one voter's mistake costs nothing.
	sparseDelay = 3 * time.Second
)

// Density is the sealer's judgement of whether one forest is sparse. It goes by log time, so a light log's backlog is light too.
type Density struct {
	Busy bool

	ahead  float64 // bytes
	time   int64
	busyAt int64
}

// Sparse takes the bytes of the next block and the log time at its end, and reports whether it is to travel sparsely.
// If the forest has been sparse until now, woke is true.
func (d *Density) Sparse(learners, bytes int, logTime int64) (sparse, woke bool) {
	if d.time == 0 {
		d.time, d.busyAt = logTime, logTime
	}
	leaked := float64(max(0, logTime-d.time)) / 1000 * stripe.LightRate
	d.ahead, d.time = min(2*sparseBurst, max(0, d.ahead+float64(bytes)-leaked)), logTime
	was := d.Busy
	if d.ahead > sparseBurst {
		d.Busy, d.busyAt = true, logTime
	} else if logTime-d.busyAt > sparseAfter.Milliseconds() {
		d.Busy = false
	}
	large := learners >= sparseFrom
	return large && !d.Busy, large && d.Busy && !was
}

// noteDensity follows the sealer: at once if a block needs all stripes, and after a while of sparse ones.
func (l *Learner) noteDensity(now time.Duration, b *Block) {
	if !b.Sparse() && (b.Data > 1 || now < l.appetite.denseUntil) {
		l.appetite.denseUntil = now + sparseDelay
	}
	l.setSparse(now)
}

func (l *Learner) setSparse(now time.Duration) {
	sparse := l.position.Learners >= sparseFrom && now >= l.appetite.denseUntil
	if sparse == l.appetite.sparse {
		return
	}
	was := l.neededStripes()
	l.appetite.sparse, l.dirty = sparse, true
	l.restartCourses(now, was^l.neededStripes())
}

// neededStripes are those that bring the learner and its children every block.
func (l *Learner) neededStripes() stripe.Set {
	if !l.appetite.sparse {
		return stripe.All
	}
	return stripe.EveryFourth(l.position.Home) | l.relayedStripes()
}
