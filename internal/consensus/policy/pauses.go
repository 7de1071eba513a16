package policy

import "time"

// Delay is the mean time by which something has lately been held up. Pauses that lengthen only the slowest commands
// show in it, and unlike a percentile it keeps growing with their number, so that two hosts can be compared.
type Delay struct{ Mean time.Duration }

// Note learns that for some time the delay has been so long. One stall counts for little, however long it is.
func (d *Delay) Note(t Timing, delay, lasted time.Duration) {
	delay = min(max(delay-2*t.Cut, 0), t.Jump())
	d.Mean += (delay - d.Mean) * min(lasted, t.Jump()) / max(t.PauseLife(), t.Jump())
}

// Steadiness judges whether a voter falters: its host holds it up far more than another voter's does. The cluster then
// works round it. It does not lead, its clients send to the leader, and the leader passes on its lane.
type Steadiness struct {
	until time.Duration // it falters until then
	// probation is how long it must be steady first. That grows fourfold with each relapse, since a host may cope only while it is spared.
	probation fading
}

// longestProbation is also the half-life of a probation, in Settles.
const longestProbation = 64

// Judge compares a voter's [Delay] with that of the steadiest other one.
func (s *Steadiness) Judge(t Timing, delay, steadiest, now time.Duration) {
	life := longestProbation * t.Settle
	switch falters := s.Falters(now); {
	case !falters && delay > 2*steadiest+t.Cut:
		s.probation.length = min(max(4*s.probation.left(now, life), 2*t.Settle), life)
	case falters && delay > (3*steadiest+t.Cut)/2:
	default:
		return
	}
	s.until, s.probation.at = now+s.probation.length, now
}

// Falters gives the verdict.
func (s *Steadiness) Falters(now time.Duration) bool { return now < s.until }

// HoldOff is how much longer than another a seat must look better before it leads again, now that its lead has ended after some time.
// One whose host keeps stopping for long looks steady in between, and would cost a takeover each time.
func (t Timing) HoldOff(last time.Duration, failed bool, led time.Duration) time.Duration {
	if !failed || led > 8*t.Settle {
		return 0
	}
	return min(max(4*last, t.Settle/2), longestProbation*t.Settle)
}

// Pause is what a voter that falters adds to the slowest commands that wait for it.
func (t Timing) Pause(delay time.Duration) time.Duration { return t.Silence + 4*delay }
