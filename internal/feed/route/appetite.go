package route

import (
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

const (
	// A learner that is leanBehind late takes no parity, which leaves a fifth more of its link for catching up.
	leanBehind = 400 * time.Millisecond
	// So does one that has leanGap bytes to fetch, which is as long at 40 MB/s.
	leanGap = 16 << 20
	// If it falls behind again soon after, its link is too narrow for parity, and it waits twice as long each time.
	mostLeanRest = time.Minute
	// A learner keeps the blocks that it cannot apply yet, up to mostWaiting bytes. If they would not fit, or its gap
	// is over half as large, it takes only the stripes that others need, and fetches ranges until it is near again.
	mostWaiting = 192 << 20
)

// appetite is how much of the stripes a learner takes.
type appetite struct {
	lean, muted, watch bool
	sparse             bool
	denseUntil         time.Duration
	leanUntil          time.Duration
	leanRest           time.Duration
}

// reconsider changes the appetite with how far behind the learner is. Only sealed blocks count, and no peer's word.
func (l *Learner) reconsider(now time.Duration) {
	if l.latest == nil {
		return
	}
	waiting, waited := 0, 2*l.window.queue // which goes on growing until the parents have heard
	for _, b := range l.blocks {
		if l.held.covers(b.End, b.Time) {
			continue
		}
		waiting += b.Bytes * b.got.Len() / int(b.Data)
		if b.Whole() {
			waited = max(waited, (now-b.lastAt)/b.slack())
		}
	}
	missing := float64(l.latest.End-min(l.latest.End, l.held.Size))*l.window.entryBytes - float64(waiting)
	a, was := &l.appetite, l.appetite
	if waiting > mostWaiting || missing > mostWaiting/2 {
		a.muted = true
	} else if waiting < mostWaiting/2 && missing < mostWaiting/8 {
		a.muted = false
	}
	switch {
	case waited > leanBehind || missing > leanGap:
		if !a.lean && now-a.leanUntil > mostLeanRest/8 {
			a.leanRest = 0
		} else if !a.lean {
			a.leanRest = min(mostLeanRest, 2*a.leanRest+leanBehind)
		}
		a.lean, a.leanUntil = true, now+a.leanRest
	case waited < leanBehind/4 && now >= a.leanUntil:
		a.lean = false
	}
	l.dirty = l.dirty || a.lean != was.lean || a.muted != was.muted
}

func (l *Learner) relayedStripes() (relayed stripe.Set) {
	for s := range l.stripes {
		if l.stripes[s].Relayed {
			relayed |= 1 << s
		}
	}
	return relayed
}

// takenStripes are those that the learner subscribes to.
func (l *Learner) takenStripes() stripe.Set {
	if l.appetite.muted {
		return l.relayedStripes() | 1<<l.position.Home
	}
	return l.neededStripes()
}

// leanStripes are those on which it wants no parity. Parity is of no use if one link carries all the stripes.
func (l *Learner) leanStripes() stripe.Set {
	direct := l.position.Listed && l.position.Hops == 1 && l.stripes[0].Parent == roster.Voters
	if (l.appetite.lean || direct) && !l.appetite.sparse {
		return stripe.All &^ l.relayedStripes()
	}
	return 0
}
