package engine

import (
	"math"
	"time"
)

// The sender keeps a window, as TCP does, and paces it over the round trip. Unlike TCP it does not take every
// loss for congestion, since a path that loses one packet in a hundred would then carry almost nothing.
// It slows down for two signs only:
//
//   - packets are waiting in a queue, and more are lost than the path loses while none wait;
//   - more than a fifth of all packets are lost, which is how a link with no queue shows its limit.
//
// Delay alone never slows it, so a busy host or a longer route costs nothing.
const (
	queued = 2500 * time.Microsecond // a wait this long is a queue, and not jitter

	heavyLoss   = 0.2
	heavyExcess = 100 // packets lost beyond that share before it counts; a clump is shorter
	heavyPerAck = 40  // of those, the most that one ack adds, so that a brief outage does not count

	minWindow    = 16 * ethernetPacket
	shortestTrip = 10 * time.Millisecond // a window is sized for at least this, since hosts take time too
	rateSpan     = 6 * time.Millisecond  // the least time that a rate is measured over
	calmAfter    = 2 * time.Second
)

// control is the congestion control.
type control struct {
	assumed, most float64 // the first rate, and the largest window
	window        float64 // bytes
	calm          bool    // no limit is known, so the window doubles whenever it is full
	slowedAt      time.Duration
	relaxedAt     time.Duration

	round      round
	clearRuns  int // rounds in a row with a full window and no queue
	excess     float64
	background fraction // runs of losses for each packet, while there is no queue
	standingAt time.Duration

	delivered delivery
}

// round is what has happened since a packet was sent whose ack has not yet come.
type round struct {
	start          time.Duration
	packets, runs  int // that met a queue
	full           bool
	shortest, peak time.Duration // of the queue
}

// outcome is what one ack, or one timeout, has shown.
type outcome struct {
	acked, bytes int
	lost, runs   int // of packets sent since the last slowdown; a run is lost packets with consecutive numbers
}

func (c *control) begin(now time.Duration, t *trips) {
	c.window, c.calm = c.initial(t), true
	c.round = round{start: now, shortest: Never}
	c.slowedAt, c.standingAt = -time.Hour, -time.Hour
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

// judge takes an outcome, and reports whether that slowed the sender.
func (c *control) judge(now time.Duration, o outcome, t *trips) bool {
	r, queue, packets := &c.round, t.queue(), o.acked+o.lost
	r.shortest, r.peak = min(r.shortest, queue), max(r.peak, queue)
	if queue >= queued {
		r.packets, r.runs = r.packets+packets, r.runs+o.runs
	} else {
		c.background.add(o.runs, packets, 20000)
	}
	c.excess = max(c.excess+min(float64(o.lost)-heavyLoss*float64(packets), heavyPerAck), 0)
	expected := c.background.value() * float64(r.packets)
	if c.excess > heavyExcess || o.runs > 0 && float64(r.runs) > expected+4*math.Sqrt(expected) {
		c.slow(now, t)
		return true
	}
	if c.calm && r.full {
		c.window = min(c.window+float64(o.bytes), c.most)
	}
	return false
}

// slow cuts the window by just enough to empty the queue, so that the link stays busy, but by no more than CUBIC would.
func (c *control) slow(now time.Duration, t *trips) {
	trip := max(t.latest, t.smooth) + ackBusy/2
	keep := min(max(1-t.queue().Seconds()/trip.Seconds(), 0.7), 0.85)
	if carried := c.delivered.best(); carried > 0 {
		c.window = min(c.window, 1.1*carried*trip.Seconds())
	}
	c.window = max(keep*c.window, minWindow)
	c.calm, c.slowedAt, c.clearRuns, c.excess = false, now, 0, 0
	c.round = round{start: now, shortest: Never}
}

// endRound grows the window, once a packet sent in this round has been acknowledged.
func (c *control) endRound(now, sent time.Duration, t *trips) {
	r := c.round
	if sent <= r.start || now-r.start < ackBusy {
		return
	}
	c.round = round{start: now, shortest: Never}
	c.delivered.age()
	if r.shortest >= 2*queued {
		c.standingAt = now
	}
	switch {
	case c.calm:
	case r.full && r.peak < queued/2:
		// Nobody fills the link, so the growth gathers speed.
		c.clearRuns++
		c.window += max(c.window*min(math.Ldexp(1.0/256, c.clearRuns), 0.25), ethernetPacket)
	case r.full:
		c.clearRuns = 0
		c.window += ethernetPacket
	case now-c.slowedAt > calmAfter && now-max(c.relaxedAt, c.standingAt) > calmAfter/4:
		// A limit that is no longer met is forgotten by degrees.
		c.relaxedAt = now
		c.window *= 1.5
		c.calm = c.window >= c.initial(t)
	}
	c.window = min(c.window, c.most)
}

// crowded reports that the path has lately had little room to spare.
func (c *control) crowded(now time.Duration) bool { return !c.calm || now-c.standingAt < calmAfter }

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

// fraction is a ratio of counts, in which old ones fade.
type fraction struct{ part, whole float64 }

func (f *fraction) add(part, whole int, memory float64) {
	f.part, f.whole = f.part+float64(part), f.whole+float64(whole)
	if f.whole > memory {
		f.part, f.whole = f.part*memory/f.whole, memory
	}
}

func (f *fraction) value() float64 { return f.part / max(f.whole, 1) }
