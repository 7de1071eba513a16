package roster

import (
	"cmp"
	"slices"
	"time"

	"tally/internal/feed/stripe"
)

const (
	// A relay that says that it is behind is relieved once it has lost ground from one report to the next, or has been so for longBehind.
	longBehind = 10 * time.Second
	// It relays again once it has kept up for leastRelief. That doubles, up to the penalty, each time that it is soon relieved again.
	leastRelief = 30 * time.Second
)

// strain is what a learner's own reports say of its keeping up.
type strain struct {
	since, lastAt time.Time // the first and the last report of its latest time behind
	behind        bool
	losing        bool
	lag           time.Duration

	relievedAt time.Time
	relief     time.Duration
}

// Reported notes a member's own word on its lag, and on how many stripes it is late. One that has fallen behind them says all.
// Only its changes of lag count, since its clock may be wrong.
func (k *Keeper) Reported(now time.Time, name string, lag time.Duration, late int) {
	s, behind := &k.of(name).strain, late == stripe.Count
	if behind == s.behind && lag == s.lag { // It has come by two ways.
		return
	}
	if behind && !s.behind {
		s.since = now
	}
	if behind {
		s.lastAt = now
	}
	s.behind, s.losing, s.lag = behind, behind && lag > s.lag && (s.behind || lag < s.lag+time.Second), lag
}

func (s *strain) overwhelmed(now time.Time) bool {
	return s.behind && now.Sub(s.lastAt) < Silence && (s.losing || now.Sub(s.since) > longBehind)
}

// noteDemotion takes a new row as a leaf for a relief, if the learner has just said that it is behind.
func (s *strain) noteDemotion(now time.Time, m Member) {
	if m.Standing != Slow || now.Sub(s.lastAt) > Silence {
		return
	}
	if now.Sub(s.relievedAt) > s.relief+penalty {
		s.relief = 0
	}
	s.relievedAt, s.relief = time.UnixMilli(m.Since), min(penalty, max(leastRelief, 2*s.relief))
}

// explains reports whether the demotion at a time was a relief.
func (s *strain) explains(demotedAt time.Time) bool { return s.relievedAt.Equal(demotedAt) }

func (s *strain) lasts(now, demotedAt time.Time) bool {
	return min(now.Sub(demotedAt), now.Sub(s.lastAt)) <= s.relief
}

// worstFirst orders members so that those which lag most are relieved, if not all can be.
func (k *Keeper) worstFirst(members []Member) []Member {
	lag := func(m Member) time.Duration {
		if s := &k.of(m.Name).strain; s.behind {
			return s.lag
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(lag(b), lag(a)) })
}
