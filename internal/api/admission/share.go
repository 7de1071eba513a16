package admission

import (
	"time"

	"tally/verify"
)

// shareEvery is the time over which a lane's share is counted. It spans a few rounds.
const shareEvery = 150 * time.Millisecond

// share is a lane's part of the log, which the indexes of its own commands show.
type share struct {
	since      time.Duration
	from, own  uint64
	ofFairPart float64 // the last result, or zero
}

// note counts saved commands, of which the last has an index.
func (s *share) note(count int, index uint64, now time.Duration) {
	s.own += uint64(count)
	if now-s.since < shareEvery || index <= s.from {
		return
	}
	*s = share{since: now, from: index, ofFairPart: float64(s.own) * verify.Seats / float64(index-s.from)}
}

// fairness is how many times its present part the lane would have if all three had the same.
func (s *share) fairness() float64 {
	if s.ofFairPart == 0 {
		return 1
	}
	return 1 / s.ofFairPart
}
