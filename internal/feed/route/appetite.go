package route

import (
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

const (
	// A learner that is leanBehind late takes no parity, which leaves a fifth more of its link and its time for catching up.
	leanBehind = 300 * time.Millisecond
	// So does one that has leanGap bytes to fetch, which is as long at 40 MB/s.
	leanGap = 16 << 20
	// If it falls behind again soon after, it has no room for parity, and it waits twice as long each time.
	mostLeanRest = time.Minute

	// The stripes come at the sealer's pace, so a learner that cannot take them so fast mutes them. It keeps only those that it
	// relays, which then meet no queue. It fetches the log as ranges, in order and at its own pace, until it is within nearBytes.
	nearBytes = 4 << 20
	// It does so if it holds mostWaiting bytes that it has yet to apply, or lacks half as many before them.
	mostWaiting = 192 << 20
	// It also does if all its chunks have queued for relayDelay, which its children feel. With none, it waits for mostDelay,
	// which is well short of StaleAfter. And it does if mostDelay of the log waits only to be applied.
	relayDelay = leanBehind / 2
	mostDelay  = 700 * time.Millisecond
	// That must last for one to two times strainTime, which outlasts a host's pause and keeps a forest from muting all at once.
	strainTime = 200 * time.Millisecond
	// One that has been near for nearTime takes the stripes again, whatever its delay.
	nearTime = time.Second
)

// appetite is how much of the stripes a learner takes.
type appetite struct {
	lean, muted, watch bool
	sparse             bool
	denseUntil         time.Duration
	leanUntil          time.Duration
	leanRest           time.Duration

	muteAt    time.Duration // when it will mute if its chunks go on queueing, or zero
	strain    time.Duration // how long they queued when that was set
	farAt     time.Duration // when it was last muted and not near
	changedAt time.Duration // when it last muted the stripes, or took them again
	drainedAt time.Duration // when a chunk last came on a stripe that it has muted
	mutedFrom uint64        // where the latest block began when it muted them
}

// arrears is how far a learner is behind the stripes.
type arrears struct {
	waiting, missing float64       // bytes that it has yet to apply, and bytes that it lacks
	ready            float64       // those of them that wait for nothing else
	waited           time.Duration // since it has been free to apply the oldest
}

func (l *Learner) arrears(now time.Duration) (a arrears) {
	reached := l.held.Size
	for _, b := range l.blocks {
		if l.held.covers(b.End, b.Time) {
			continue
		}
		a.waiting += float64(b.Bytes * b.got.Len() / int(b.Data))
		if b.Whole() && b.First <= reached {
			reached, a.waited = max(reached, b.End), max(a.waited, (now-max(b.lastAt, l.filledAt))/b.slack())
		}
	}
	a.ready = l.bytesTo(reached)
	a.missing = l.bytesTo(l.latest.End) - a.waiting
	return a
}

// reconsider changes the appetite with how far behind the learner is.
func (l *Learner) reconsider(now time.Duration) {
	if l.latest == nil {
		return
	}
	a, was, owed := &l.appetite, l.appetite, l.arrears(now)
	if !a.muted && l.mustMute(now, owed) || a.muted && l.mayRejoin(now, owed) {
		a.muted, a.changedAt, a.drainedAt, a.farAt, a.muteAt, a.mutedFrom = !a.muted, now, l.heardAt, now, 0, l.latest.First
		l.restartCourses(now, stripe.All&^l.keptStripes())
		l.tardy = tardiness{kin: l.tardy.kin} // The delays were the learner's own.
		l.window.open()
	}
	switch waited := max(owed.waited, 2*l.window.queue, 2*l.ownDelay()); { // The queue goes on growing until the parents have heard.
	case waited > leanBehind || owed.missing > leanGap || a.muted:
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

func (l *Learner) mustMute(now time.Duration, owed arrears) bool {
	return owed.waiting > mostWaiting || owed.missing > mostWaiting/2 || l.strained(now, owed)
}

func (l *Learner) mayRejoin(now time.Duration, owed arrears) bool {
	a := &l.appetite
	switch {
	case l.bytesTo(min(l.latest.End, l.peersSize())) >= nearBytes || owed.waiting > mostWaiting/2 || owed.missing > mostWaiting/8 || l.draining(now):
		a.farAt = now
		return false
	case l.window.delay < relayDelay:
	case now-a.farAt < nearTime:
		return false
	default: // Nothing queues now, so the way has got longer, or the sealer's clock has stood still.
		l.window.known, l.window.queue, l.window.delay = 0, 0, 0
	}
	return true
}

func (l *Learner) bytesTo(size uint64) float64 {
	return float64(size-min(size, l.held.Size)) * l.window.entryBytes
}

// peersSize is what half of the other learners say that they hold. Muting gains nothing if only the stripes have more.
func (l *Learner) peersSize() uint64 {
	var sizes []uint64
	for _, p := range l.peers {
		if p.up && !p.voter {
			sizes = append(sizes, p.holding.Size)
		}
	}
	return median(sizes)
}

// Muted reports whether the learner has given up its stripes for ranges.
func (l *Learner) Muted() bool { return l.appetite.muted }

// Delay is how much later than usual the learner's stripes come. It tells its children, who report it to Delayed.
func (l *Learner) Delay() time.Duration { return l.window.delay }

// Delayed reports what a peer says of its Delay. It may be a lie.
func (l *Learner) Delayed(address string, delay time.Duration) {
	if p := l.peer(address); p != nil {
		p.delay, p.tellsDelay = delay, true
	}
}

// ownDelay is what the learner's link or host adds. A queue that its peers have too is a backlog's, which the sealer bounds,
// and if they all muted their stripes for that, nobody would have the log.
func (l *Learner) ownDelay() time.Duration {
	delays := make([]time.Duration, 0, stripe.Count)
	for _, p := range l.peers {
		if p.up && p.tellsDelay && p.subscribed.Stripes != 0 {
			delays = append(delays, p.delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return l.window.delay - median(delays)
}

// strained reports whether the learner's own delay has been too long for some time, and is not falling.
func (l *Learner) strained(now time.Duration, owed arrears) bool {
	a, own, bearable := &l.appetite, l.ownDelay(), relayDelay
	if l.served == 0 || a.sparse {
		bearable = mostDelay
	} else if owed.missing > leanGap { // Its ranges add to the delay, and on narrow links more of them would be slower than the stripes.
		bearable = mostQueue
	}
	// One that takes the stripes in time, and is slow to apply them, delays no child. But their share of its time is what it lacks.
	if unapplied := min(owed.ready, l.bytesTo(l.peersSize())); unapplied > 2*nearBytes {
		own = max(own, bearable-mostDelay+time.Duration(unapplied/l.window.log.rate()*float64(time.Second)))
	}
	switch {
	case own <= bearable || l.window.log.rate() < stripe.LightRate:
		a.muteAt = 0
	case a.muteAt == 0 || now >= a.muteAt && own < a.strain-strainTime/16: // Going without parity may be enough.
		a.strain, a.muteAt = own, now+strainTime+time.Duration(l.random.Int64N(int64(strainTime)))
	}
	return a.muteAt != 0 && now >= a.muteAt
}

// rejoining reports whether a block came so soon after the learner took its stripes again that they may not bring it, or those before it.
func (l *Learner) rejoining(b *Block) bool {
	return l.appetite.changedAt != 0 && !l.appetite.muted && b.firstAt < l.appetite.changedAt+settle
}

// draining reports whether the stripes that were muted are still bringing what was queued on them. No range is to bring that again.
func (l *Learner) draining(now time.Duration) bool {
	return l.appetite.muted && now-l.appetite.drainedAt < flowGap
}

// Serves reports the stripes that other learners take from this one. Their rosters may be newer or older than its own.
func (l *Learner) Serves(stripes stripe.Set) {
	l.served, l.dirty = stripes, l.dirty || stripes != l.served
}

func (l *Learner) relayedStripes() (relayed stripe.Set) {
	for s := range l.stripes {
		if l.stripes[s].Relayed {
			relayed |= 1 << s
		}
	}
	return relayed
}

// keptStripes are those that a muted learner takes: its children's, and one that shows where the log is.
func (l *Learner) keptStripes() stripe.Set { return l.served | 1<<l.position.Home }

// takenStripes are those that the learner subscribes to.
func (l *Learner) takenStripes() stripe.Set {
	if l.appetite.muted {
		return l.keptStripes()
	}
	return l.neededStripes()
}

// leanStripes are those on which it wants no parity. Parity is of no use if one link carries all the stripes.
func (l *Learner) leanStripes() stripe.Set {
	direct := l.position.Listed && l.position.Hops == 1 && l.stripes[0].Parent == roster.Voters
	if (l.appetite.lean || direct) && !l.appetite.sparse {
		return stripe.All &^ l.served
	}
	return 0
}
