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
	// bypassTime is how long a learner that is fed keeps a lifeline for its nonces, after the last that was overdue.
	bypassTime = time.Minute
)

// lifeline is a link to a voter, a seed or any other learner, outside the layout. A learner has one while it is not listed
// or not fed, or its nonces do not come back.
type lifeline struct {
	address    string
	turn       int
	tries      int // since it last brought something
	chosenAt   time.Duration
	failed     bool
	others     []string // the roster's learners
	luck       float64
	fedAt      time.Duration // when a block or range last came from anyone else
	progressAt time.Duration // when the log last grew
	bypassTo   time.Duration // until when its nonces need one
}

func (f *lifeline) lost(address string, candidates int) {
	// Each candidate gets one quick try. After that, the link's own back-off sets the pace.
	f.failed = f.failed || address == f.address && f.tries < candidates
}

// SetOthers gives the addresses of the roster's other learners, of both forests. When every voter that this learner
// knows has been replaced, any of them can tell it of the new ones.
func (l *Learner) SetOthers(addresses []string) { l.lifeline.others = addresses }

func (l *Learner) patience() time.Duration {
	return starveTime + 4*l.Slack() + time.Duration(l.lifeline.luck*float64(l.position.Learners)*float64(starveSpread))
}

func (l *Learner) fed(now time.Duration) bool {
	return l.position.Listed && now-min(l.lifeline.fedAt, l.lifeline.progressAt) < l.patience()
}

// Unanswered reports that the learner's nonces have been overdue since a time. Every parent may be one that drops them.
// That says nothing while the learner is behind, since they come back only with the rest of the log.
func (l *Learner) Unanswered(now, since time.Duration) {
	behind := l.appetite.muted || !l.starved(now) && (l.latest.Backlog || l.latest.Time-l.held.Time > starveTime.Milliseconds())
	if behind || !l.fed(now) || now-since < l.patience() {
		return
	}
	f, allowed := &l.lifeline, lifelineTime
	if slices.Contains(l.voters, f.address) {
		allowed = mostLifelineTime
	}
	f.bypassTo, f.failed = now+bypassTime, f.failed || now-max(f.chosenAt, since) > allowed
	l.stale = true
}

func (l *Learner) holdLifeline(now time.Duration) {
	f, candidates := &l.lifeline, slices.Concat(l.voters, l.seeds)
	if f.luck == 0 {
		f.luck, f.turn = l.random.Float64(), l.random.IntN(max(1, len(l.voters)))
	}
	if len(candidates) == 0 || l.fed(now) && now >= f.bypassTo {
		l.dirty = l.dirty || f.address != ""
		f.address = ""
		return
	}
	if f.progressAt > f.chosenAt {
		f.tries = 0
	}
	allowed := min(mostLifelineTime, lifelineTime<<min(8, f.tries/len(candidates))) + 4*l.Slack()
	if known := slices.Contains(candidates, f.address) || slices.Contains(f.others, f.address); known && !f.failed && now-max(f.chosenAt, f.progressAt) < allowed {
		return
	}
	// Once voters and seeds have each failed twice, every other try goes to a learner.
	if len(f.others) > 0 && f.tries >= 2*len(candidates) && f.tries%2 == 0 {
		f.address = f.others[l.random.IntN(len(f.others))]
	} else {
		f.turn++
		f.address = candidates[f.turn%len(candidates)]
	}
	f.chosenAt, f.failed, f.tries = now, false, f.tries+1
	l.dirty = true
}
