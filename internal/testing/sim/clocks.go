package sim

import (
	"math/rand/v2"
	"time"

	"tally/internal/consensus"
)

const leap = 1e9 // in milliseconds

// clockFaults is what a run does to clocks, besides stepping the odd machine's.
type clockFaults struct {
	rand *rand.Rand // of its own, so that a seed's other choices do not depend on it
	// doubt, unless zero, is for how long the voters hold back a step. It is so short that the odd clock's steps reach the protocol.
	doubt time.Duration
	// second, if set, leaps too. Its clock is right whenever its voter starts, and leaps only once another has agreed with it.
	second *machine
}

func (w *world) chooseClockFaults(seed uint64) {
	c := &w.clocks
	c.rand = rand.New(rand.NewPCG(seed, 3))
	switch c.rand.IntN(4) {
	case 0:
		c.doubt = time.Nanosecond
	case 1:
		c.doubt = 40 * ms
	default:
		c.second = w.machines[c.rand.IntN(len(w.machines))]
	}
}

// stepSecondClock favours the odd clock's error, since the two might then confirm each other.
func (w *world) stepSecondClock(odd *machine) {
	c := &w.clocks
	if c.doubt != 0 && max(odd.skew, -odd.skew) == leap && odd.process != nil {
		w.result.Stats["leaps that were soon believed"]++
	}
	m := c.second
	if m == nil || m.process == nil || !m.core.Report().Clock.Seconded || c.rand.IntN(4) != 0 {
		return
	}
	same := min(odd.skew, 0)
	if odd.skew == leap { // Two small steps ahead would be believed.
		same = leap
	}
	m.skew = []int64{same, same, same, 0, -leap, -700, leap}[c.rand.IntN(7)]
	if m.skew != 0 && odd.skew != 0 {
		w.note("two wrong clocks", m.identity)
	}
}

// checkPace demands that no entry could be dated ahead of the true time, but for the rounding of two clocks.
func (m *machine) checkPace(now consensus.Clock) {
	if ahead := m.core.Pace().At(now) - m.w.trueTime(); ahead > 1 {
		m.w.fail("time", "the paced time of %s is %d ms ahead", m.identity, ahead)
	}
}
