package route

import (
	"slices"
	"time"
)

const (
	// A learner that its peers have not fed for starveTime turns to a voter. It waits up to starveSpread longer for
	// each learner in its forest, so that when all starve together the voters see a few hundred handshakes a second.
	starveTime   = time.Second
	starveSpread = 4 * time.Millisecond
	// A lifeline that brings nothing is moved after lifelineTime, which doubles with each round, for slow links.
	lifelineTime     = time.Second
	mostLifelineTime = 8 * time.Second
)

// lifeline is a link to a voter or a seed, outside the layout. A learner has one while it is not listed or not fed.
type lifeline struct {
	address    string
	turn       int
	tries      int // since it last brought something
	chosenAt   time.Duration
	failed     bool
	luck       float64
	fedAt      time.Duration // when a block or range last came from anyone else
	progressAt time.Duration // when the log last grew
}

func (f *lifeline) lost(address string, candidates int) {
	// Each candidate gets one quick try. After that, the link's own back-off sets the pace.
	f.failed = f.failed || address == f.address && f.tries < candidates
}

func (l *Learner) holdLifeline(now time.Duration) {
	f, candidates := &l.lifeline, slices.Concat(l.voters, l.seeds)
	if f.luck == 0 {
		f.luck, f.turn = l.random.Float64(), l.random.IntN(max(1, len(l.voters)))
	}
	patience := starveTime + time.Duration(f.luck*float64(l.position.Learners)*float64(starveSpread))
	if len(candidates) == 0 || l.position.Listed && now-min(f.fedAt, f.progressAt) < patience {
		l.dirty = l.dirty || f.address != ""
		f.address = ""
		return
	}
	if f.progressAt > f.chosenAt {
		f.tries = 0
	}
	allowed := min(mostLifelineTime, lifelineTime<<min(8, f.tries/len(candidates)))
	if slices.Contains(candidates, f.address) && !f.failed && now-max(f.chosenAt, f.progressAt) < allowed {
		return
	}
	f.turn++
	f.address, f.chosenAt, f.failed, f.tries = candidates[f.turn%len(candidates)], now, false, f.tries+1
	l.dirty = true
}
