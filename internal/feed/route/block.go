package route

import (
	"slices"
	"sort"
	"time"

	"tally/internal/feed/stripe"
)

const (
	// hedge is how long after a block's last chunk the rest is asked for, beyond the usual spread between chunks.
	// It is a little more than the time between blocks, by when the parents have said that they hold this one.
	hedge = 20 * time.Millisecond
	// leastGrace is the least time that a source has for its chunk, from the first of the block. Parity hides the wait.
	leastGrace = 100 * time.Millisecond
	// backlogSlack stretches both for a block that is meant to meet queues.
	backlogSlack = 4
	// Keep is how long a block stays in memory for other learners to ask for. After it they fetch ranges.
	Keep = 600 * time.Millisecond
	// StaleAfter is how far a link's queue may reach back. An older chunk gives way to the new one, and the child asks
	// for it if it must. A queue that stands still with the sealer is kept, so a herd that was cut off loses nothing.
	StaleAfter = 2 * time.Second
	// Part of a block is kept through an outage this long, since the rest is waiting in the parents' queues.
	outage = 30 * time.Second
)

// Block is the policy's record of one sealed block. The caller sets the exported fields, and passes it to Saw.
type Block struct {
	stripe.Code
	First, End uint64
	Time       int64
	Bytes      int
	Backlog    bool
	Sealer     uint8
	Sent       time.Duration // by the sealer's clock
	Ref        any           // the caller's own

	got                    stripe.Set
	expected               stripe.Set // by the subscriptions, when it was first seen
	fromParent, fromDetour stripe.Set
	firstAt, lastAt        time.Duration
	delayed                time.Duration // beyond the usual, when it was first seen
	judged                 bool
	wants                  int
	wantedAt               time.Duration
}

// Whole reports whether enough chunks have come to rebuild the block.
func (b *Block) Whole() bool { return b.got.Len() >= int(b.Data) }

// covers reports whether a log with this holding has no use for the entries up to end, certified at a time.
func (h Holding) covers(end uint64, time int64) bool {
	return h.Size > end || h.Size == end && h.Time >= time
}

// Saw reports a block whose seal is good. It is followed by Got for the chunk that brought it.
func (l *Learner) Saw(now time.Duration, b *Block) {
	if l.latest != nil && now-l.latest.firstAt > l.lull() {
		l.slack.falseAlarm(now, now-l.latest.firstAt)
	}
	b.firstAt, b.lastAt, b.delayed = now, now, l.window.delayOf(now, b)
	for i := range b.Chunks().Each {
		if s := b.Stripe(i); l.takenStripes().Has(s) && (!b.Parity(i) || !l.leanStripes().Has(s)) {
			b.expected |= 1 << i
		}
	}
	at := sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].First > b.First })
	l.blocks = slices.Insert(l.blocks, at, b)
	// A block that a range has only just outrun counts too. Otherwise ranges from a voter would go on outrunning them all.
	if !l.held.covers(b.End, b.Time) || l.held.Time-b.Time < leastGrace.Milliseconds() && (l.latest == nil || b.Time > l.latest.Time) {
		if l.latest == nil || b.Time >= l.latest.Time {
			l.window.log.add(b.Bytes, b.Time)
		}
		l.latest = b
	}
	l.noteDensity(now, b)
	l.window.learn(b.End-b.First, b.Bytes)
}

// Got reports a chunk. It is genuine, unless the block was whole already. Pushed is false for one that was asked for.
func (l *Learner) Got(now time.Duration, address string, b *Block, chunk int, pushed bool) {
	p := l.peer(address)
	if pushed && p != nil {
		if now-l.heardAt > quiet {
			l.resumedAt = now
		}
		l.heardAt = now
		l.credit(now, p, b, chunk)
	}
	if b.Whole() || b.got.Has(chunk) {
		return
	}
	b.got |= 1 << chunk
	if pushed {
		b.lastAt = now
	}
	if !b.Whole() {
		l.wakeAt(l.overdue(b))
		return
	}
	if b != l.latest && now-b.firstAt > leanBehind/2 {
		l.filledAt = now
	}
	if b.wants == 0 && !b.Backlog && b.Data > 1 {
		l.spread += (min(now-b.firstAt, l.spread+leastGrace) - l.spread) / 16
	}
	l.stale = true
	l.lifeline.fedAt = now
}

func (l *Learner) credit(now time.Duration, p *peer, b *Block, chunk int) {
	if p.voter {
		p.sealedAt = now
	}
	if l.stripes == nil {
		return
	}
	s := b.Stripe(chunk)
	if l.appetite.muted && !l.keptStripes().Has(s) {
		l.appetite.drainedAt = now
	}
	if c := &l.stripes[s]; c.parent.is(p) {
		b.fromParent |= 1 << chunk
		c.parent.hear(now, b)
		l.window.observe(now, b, s)
		l.tardy.observe(s, now-max(b.firstAt, l.resumedAt))
	} else if c.detour.is(p) {
		b.fromDetour |= 1 << chunk
		c.detour.hear(now, b)
	}
}

// Spoilt reports a whole block that the log refused.
func (l *Learner) Spoilt(b *Block) {
	l.blocks = slices.DeleteFunc(l.blocks, func(other *Block) bool { return other == b })
	l.stale = true
}

func (b *Block) slack() time.Duration {
	if b.Backlog {
		return backlogSlack
	}
	return 1
}

// overdue is when it is no longer worth waiting for the rest of a block, or for whatever lies before it.
// A block that was held up on its way comes in a crowd, which takes a while to pass the relays.
func (l *Learner) overdue(b *Block) time.Duration {
	return max(l.hedged(b), b.firstAt+l.tardy.common*5/4)
}

// hedged is overdue for what no queue holds.
func (l *Learner) hedged(b *Block) time.Duration {
	return max(b.lastAt+(hedge+l.spread/2)*b.slack()+l.Slack()/2, b.firstAt+min(mostQueue, b.delayed/3))
}

// repairAt is overdue, but sooner once the stripes have gone past a block. They keep their order, so congestion
// then explains nothing: the rest was lost, as when a parent changes. A whole block that was on all stripes shows that of those before it.
func (l *Learner) repairAt(b *Block) time.Duration {
	passed := b.Total > stripe.Count/2 && !b.Sparse()
	if !b.Whole() && l.stripes != nil {
		hopes := b.got
		for i := range (b.expected &^ b.got).Each {
			if c := &l.stripes[b.Stripe(i)]; c.parent.reached <= b.firstAt || c.detour != nil && c.detour.reached <= b.firstAt {
				hopes |= 1 << i
			}
		}
		passed = hopes.Len() < int(b.Data)
	}
	if passed {
		return l.hedged(b)
	}
	return l.overdue(b)
}

// age judges the sources of the blocks that have had their time, and forgets those that are of no more use.
func (l *Learner) age(now time.Duration) {
	l.blocks = slices.DeleteFunc(l.blocks, func(b *Block) bool {
		switch due := max(b.firstAt+leastGrace*b.slack()+2*l.Slack(), l.overdue(b)+l.spread, b.firstAt+2*l.tardy.common); {
		case b.judged:
		case l.heardAt >= due:
			b.judged = true
			l.judge(now, b)
		case now-l.heardAt >= quiet+l.tardy.common+l.Slack(): // Everything has stopped, so the fault is here or at the voters, and no parent's.
			b.judged = true
		}
		needed := !l.held.covers(b.End, b.Time) && (b.Whole() || !l.appetite.muted && now-b.lastAt < outage)
		if !b.judged || now-b.lastAt < l.keep() || needed {
			return false
		}
		l.effects.Forget(b)
		return true
	})
}
