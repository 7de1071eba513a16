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

	// AmpleRoom is the share of idle time beyond which learners are all alike.
	AmpleRoom = 0.4
	// A relay with no room to spare would fall further behind in a backlog, and hold its children up until its relief had come
	// through that same backlog. So it is relieved beforehand, once it has for tightTime had at most tightRelay of the median
	// learner's room. A leaf does less, and so needs more than tightLeaf of that. At most one learner in sparedShare is relieved so.
	tightRelay, tightLeaf = 0.5, 0.75
	tightTime             = 2 * time.Second
	sparedShare           = 8
	// If the median learner has under leastRoom, no other could take the work.
	leastRoom = 0.1
)

// strain is what a learner's own reports say of its keeping up.
type strain struct {
	since, lastAt time.Time // the first report of its latest time behind, and the last of that or of a time without room
	behind        bool
	losing        bool
	lag           time.Duration
	lacks         float64   // of AmpleRoom
	tightSince    time.Time // zero while it has room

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

// HasRoom notes a member's own word on the share of its machine's time that is idle.
func (k *Keeper) HasRoom(now time.Time, name string, room float64) {
	d, share := k.of(name), tightRelay
	if d.demoted != (Member{}) {
		share = tightLeaf
	}
	s := &d.strain
	s.lacks = AmpleRoom - room
	if usual := k.medianRoom(now); usual < leastRoom || room > share*usual {
		s.tightSince = time.Time{}
		return
	}
	if s.lastAt = now; s.tightSince.IsZero() {
		s.tightSince = now
	}
}

func (k *Keeper) medianRoom(now time.Time) float64 {
	if now.Sub(k.weighedAt) < tightTime/4 {
		return k.usualRoom
	}
	var rooms []float64
	for _, d := range k.learners {
		if now.Sub(d.heardAt) < Silence {
			rooms = append(rooms, AmpleRoom-d.strain.lacks)
		}
	}
	if slices.Sort(rooms); len(rooms) > 0 {
		k.usualRoom, k.weighedAt = rooms[len(rooms)/2], now
	}
	return k.usualRoom
}

func (s *strain) tight() bool {
	return !s.tightSince.IsZero() && s.lastAt.Sub(s.tightSince) >= tightTime
}

func (s *strain) overwhelmed(now time.Time) bool {
	return s.behind && now.Sub(s.lastAt) < Silence && (s.losing || now.Sub(s.since) > longBehind)
}

// noteDemotion takes a new row as a leaf for a relief, if the learner has just said that it is behind, or has no room.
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

// worstFirst orders members so that those which lag most are relieved, and then those with least room, if not all can be.
func (k *Keeper) worstFirst(members []Member) []Member {
	lag := func(m Member) time.Duration {
		if s := &k.of(m.Name).strain; s.behind {
			return s.lag
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Or(cmp.Compare(lag(b), lag(a)), cmp.Compare(k.of(b.Name).strain.lacks, k.of(a.Name).strain.lacks))
	})
}
