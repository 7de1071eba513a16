package engine

import (
	"math"
	"time"
)

// The sender keeps a window, as TCP does, and paces it over the round trip. Unlike TCP it does not take every
// loss for congestion, since a path that loses one packet in a hundred would then carry almost nothing.
// It learns the path's background loss while it cannot be the cause, and slows down only when:
//
//   - losses exceed the background, and packets are waiting in a queue or the sender is sending all that it may; or
//   - more than a fifth of all packets are lost.
//
// So on a clean path it yields to one loss as TCP does. Delay alone never slows it, so a busy host costs nothing.
const (
	queued = 2500 * time.Microsecond // a wait this long is a queue, unless the path has shown more jitter

	heavyLoss   = 0.2
	heavyExcess = 100 // packets lost beyond that share before it counts; a clump is shorter
	heavyPerAck = 40  // of those, the most that one ack adds, so that a brief outage does not count

	// A sender with this little in flight has not filled the queue. Its rate would be taken for all that the path carries.
	trickle = 24 * ethernetPacket

	backgroundMemory = 20000 // packets
	leastBackground  = 200   // of those, how many are kept when it is in doubt

	minWindow    = 8 * ethernetPacket
	shortestTrip = 10 * time.Millisecond // a window is sized for at least this, since hosts take time too
	rateSpan     = 6 * time.Millisecond  // the least time that a rate is measured over
	waryFor      = time.Second           // after a slowdown, the window creeps past the limit that it met
	blindFor     = 8 * time.Second       // about as long as CUBIC takes to regain its window
	calmAfter    = 2 * time.Second
)

// control is the congestion control.
type control struct {
	assumed, most float64 // the first rate, and the largest window
	window        float64 // bytes
	calm          bool    // no limit is known, so the window doubles whenever it is full
	limit         float64 // the window at the last slowdown

	slowedAt, relaxedAt time.Duration
	pressedAt           time.Duration // when it last had more to send than it could

	cut         cut
	round       round
	clearRounds int           // in a row, with a full window and no queue
	floor       time.Duration // the shortest queue since the last slowdown
	excess      float64
	background  background
	delivered   delivery
}

// round is what has happened since a packet was sent whose ack has not yet come.
type round struct {
	start          time.Duration
	packets, runs  int // that may have met congestion
	full           bool
	shortest, peak time.Duration // of the queue
	fall           time.Duration // the most that it has shrunk by
}

// over says whether the ack of a packet ends the round.
func (r round) over(now, sent time.Duration) bool { return sent > r.start && now-r.start >= ackBusy }

// erratic reports a wait that has fallen by more within the round than it has risen from a floor.
// A queue that a growing window fills only gets longer, so this one is the path's jitter.
func (r round) erratic(floor time.Duration) bool {
	return r.fall >= queued/2 && r.shortest-floor < r.fall
}

// outcome is what one ack, or one timeout, has shown.
type outcome struct {
	bytes, flying     int // acknowledged, and still in flight
	acked, lost, runs int // of packets sent since the last slowdown; a run is lost packets with consecutive numbers
}

func (c *control) begin(now time.Duration, t *trips) {
	c.window, c.calm = c.initial(t), true
	c.round = round{start: now, shortest: Never}
	c.slowedAt, c.pressedAt = -time.Hour, -time.Hour
}

func (c *control) initial(t *trips) float64 {
	return min(max(c.assumed*max(t.least.value(), shortestTrip).Seconds(), minWindow), c.most)
}

// rate is what the window allows, in bytes a second.
func (c *control) rate(t *trips) float64 { return c.window / max(t.smooth, time.Millisecond).Seconds() }

// pace is a little above rate, so that the window and not the pace is the limit.
func (c *control) pace(t *trips) float64 {
	if c.calm {
		return 1.5 * c.rate(t)
	}
	return 1.15 * c.rate(t)
}

// lossy is the share of packets that the path loses without congestion.
func (c *control) lossy() float64 { return c.background.lost / max(c.background.packets, 1) }

// judge takes an outcome, and reports whether that slowed the sender.
func (c *control) judge(now time.Duration, o outcome, t *trips) bool {
	if needless, ok := t.jitter.judge(now, o, t); ok {
		c.undo(needless)
		return false
	}
	r, queue, packets := &c.round, t.queue(), o.acked+o.lost
	r.shortest, r.peak = min(r.shortest, queue), max(r.peak, queue)
	r.fall = max(r.fall, r.peak-queue)
	pressing := now-c.pressedAt < 2*t.smooth+ackBusy && (c.calm || c.window > 1.05*c.cut.keep*c.limit)
	switch {
	case queue < queued && !pressing:
		c.background.add(o)
	case pressing || o.flying > trickle:
		r.packets, r.runs = r.packets+packets, r.runs+o.runs
	}
	c.excess = max(c.excess+min(float64(o.lost)-heavyLoss*float64(packets), heavyPerAck), 0)
	switch {
	case c.excess > heavyExcess, o.runs > 0 && float64(r.runs) > c.background.mostRuns(r.packets, queue >= queued):
		t.jitter.cut(now, c, pressing && c.window >= c.limit)
		c.slow(now, t)
		return true
	case r.start == c.slowedAt:
		c.settle()
	case c.calm && r.full:
		c.window = min(c.window+float64(o.bytes), c.most)
	}
	return false
}

// slow cuts the window by just enough to empty the queue, so that the link stays busy, but by no more than CUBIC would.
func (c *control) slow(now time.Duration, t *trips) {
	trip := max(t.latest, t.smooth) + ackBusy/2
	c.cut = cut{from: c.window, keep: min(max(1-t.queue().Seconds()/trip.Seconds(), 0.7), 0.9), trip: trip}
	if t.queue() < queued {
		c.cut.keep, c.cut.trip, c.cut.blind = 0.7, t.smooth, now-c.slowedAt < blindFor && c.lossy() < 0.001
		// Perhaps the background has risen. If so the losses go on at the lower rate, and must soon be believed.
		c.background.fade(max(c.background.packets/4, leastBackground))
	}
	c.settle()
	c.calm, c.slowedAt, c.clearRounds, c.excess, c.floor = false, now, 0, 0, Never
	c.round = round{start: now, shortest: Never}
}

// undo takes back slowdowns that were needless. The losses behind them were the path's own, and must soon be believed.
func (c *control) undo(needless trial) {
	c.window, c.calm = max(c.window, needless.window), c.calm || needless.calm
	c.cut.blind, c.slowedAt = false, -time.Hour
	c.round.packets, c.round.runs = 0, 0
	c.background.fade(leastBackground)
}

// cut is a slowdown.
type cut struct {
	from, keep float64
	trip       time.Duration
	blind      bool    // the path loses packets before it shows a queue, so the lack of one says nothing
	carried    float64 // the best rate of delivery seen around it
}

// settle sets the window after a slowdown. The old one may have been far more than the path holds,
// so it goes by what the path has carried, which the acks of the next round go on showing.
func (c *control) settle() {
	c.cut.carried = max(c.cut.carried, c.delivered.best())
	c.limit = max(min(c.cut.from, 1.1*c.cut.carried*c.cut.trip.Seconds()), minWindow/c.cut.keep)
	c.window = c.cut.keep * c.limit
}

// endRound grows the window.
func (c *control) endRound(now time.Duration, t *trips) {
	r := c.round
	c.round = round{start: now, shortest: Never}
	c.delivered.age()
	c.floor = min(c.floor, r.shortest)
	wary := now-c.slowedAt < waryFor && c.window > 0.93*c.limit
	switch {
	case c.calm:
		t.jitter.presume(t)
	case r.full && c.cut.blind && now-c.slowedAt < blindFor:
		c.window += max((0.95*c.limit-c.window)*min((now-r.start).Seconds(), 1), ethernetPacket/2)
	case r.full && (r.peak < queued/2 || r.erratic(c.floor)) && !wary:
		// Nobody fills the link, so the growth gathers speed.
		c.clearRounds++
		c.window += max(c.window*min(math.Ldexp(1.0/256, min(c.clearRounds, 8)), 0.25), ethernetPacket)
	case r.full:
		c.clearRounds = 0
		c.window += ethernetPacket
	case now-max(c.slowedAt, c.pressedAt) > calmAfter && now-c.relaxedAt > calmAfter/4 && (r.shortest < queued || r.erratic(c.floor)):
		// A limit that is no longer met is forgotten by degrees.
		c.relaxedAt = now
		c.window *= 1.5
		c.calm = c.window >= c.initial(t)
	}
	c.window = min(c.window, c.most)
}

// background counts the latest packets that cannot have met congestion. Older ones fade.
type background struct{ packets, lost, runs float64 }

func (b *background) add(o outcome) {
	b.packets, b.lost, b.runs = b.packets+float64(o.acked+o.lost), b.lost+float64(o.lost), b.runs+float64(o.runs)
	b.fade(backgroundMemory)
}

func (b *background) fade(packets float64) {
	if b.packets > packets {
		keep := packets / b.packets
		*b = background{packets, keep * b.lost, keep * b.runs}
	}
}

// mostRuns is how many runs of losses chance could give some packets: the mean, and four standard deviations.
// Runs are counted and not packets, because one clump is one event however long it is.
func (b *background) mostRuns(packets int, queued bool) float64 {
	n := float64(packets)
	mean := b.runs / max(b.packets, 1) * n
	if !queued {
		// With no other sign of congestion, a background that is little known gets the benefit of the doubt.
		mean = (b.runs + 3) / (b.packets + 30) * n
	}
	// The last term is for small means, where one or two are far likelier than the deviation suggests.
	return mean + 4*math.Sqrt(mean) + min(50*mean, 1)
}

// delivery measures how fast bytes reach the receiver, by the receiver's clock.
type delivery struct {
	since             time.Duration
	bytes             int
	current, previous float64 // the best rates of this round and the last
}

func (d *delivery) add(arrived time.Duration, bytes int) {
	d.bytes += bytes
	if span := arrived - d.since; span >= rateSpan || span < 0 {
		d.current = max(d.current, float64(d.bytes)/span.Seconds())
		d.since, d.bytes = arrived, 0
	}
}

func (d *delivery) age() {
	if d.current > 0 {
		d.previous, d.current = d.current, 0
	}
}

func (d *delivery) best() float64 { return max(d.current, d.previous) }
