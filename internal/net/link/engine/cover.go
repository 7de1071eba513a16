package engine

import "time"

// A repair covers the latest symbols that are not acknowledged, up to these bounds.
const (
	maxSpan      = 255
	maxSpanBytes = 384 << 10
	usualSpan    = 128 // enough for a stalled flow; each repair costs a pass over its span
)

const (
	fullShare     = 0.25                   // of parity to data: twice what one stalled flow takes
	fullRate      = 32 << 20               // bytes a second; a faster link sends parity only while it loses packets
	tailEvery     = time.Millisecond       // the last symbols of a trickle get a repair of their own this often
	nearby        = time.Millisecond       // over a shorter round trip, sending again is as quick as parity
	lossMemory    = 10 * time.Second       // how long a loss is a reason for parity
	backlogMemory = 100 * time.Millisecond // how long a backlog is a reason against it
	meterEvery    = 20 * time.Millisecond
)

// cover decides how much parity to send.
type cover struct {
	losses   fraction
	loss     float64
	lostAt   time.Duration
	clumpAt  time.Duration
	backedAt time.Duration // when bytes last waited long for a congested path

	rate      float64 // of data, in bytes a second
	meteredAt time.Duration
	metered   uint64 // the stream's offset then

	credit   float64 // bytes of parity that are owed
	repairAt time.Duration
}

// plan is the parity of the moment.
type plan struct {
	share float64
	tail  bool
	span  int
}

func newCover(now time.Duration) cover {
	// A new link is taken to be lossy until it has shown otherwise.
	return cover{lostAt: now, clumpAt: now, backedAt: -time.Hour, meteredAt: now, repairAt: -time.Hour}
}

func (c *cover) judge(now time.Duration, o outcome, congested bool) {
	const clump = 4
	if congested {
		return // parity does not help with losses that the sender causes
	}
	c.losses.add(o.lost, o.acked+o.lost, 4000)
	c.loss = c.losses.value()
	if o.lost > 0 {
		c.lostAt = now
	}
	if o.lost >= o.runs+clump {
		c.clumpAt = now
	}
}

func (c *cover) meter(now time.Duration, offset uint64) {
	if span := now - c.meteredAt; span >= meterEvery {
		c.rate += (float64(offset-c.metered)/span.Seconds() - c.rate) * min(span.Seconds()/(5*meterEvery).Seconds(), 1)
		c.meteredAt, c.metered = now, offset
	}
}

func (c *cover) plan(now time.Duration, t *trips, crowded bool) plan {
	p, lossy := plan{span: usualSpan}, now-c.lostAt < lossMemory
	if now-c.clumpAt < lossMemory {
		p.span = maxSpan
	}
	switch {
	case t.least.value() < nearby, now-c.backedAt < backlogMemory:
	case crowded:
		p.share = min(8*c.loss, fullShare)
	case c.rate <= fullRate:
		p.share, p.tail = fullShare+min(4*c.loss, fullShare), true
	case lossy:
		p.share, p.tail = fullShare*fullRate/c.rate+min(2*c.loss, fullShare), true
	}
	return p
}

// packetSize keeps the packets of a slow stream small, since a repair is as long as the longest symbol that it covers.
func (c *cover) packetSize(p plan, largest int) int {
	if p.share == 0 {
		return largest
	}
	return min(max(int(c.rate*fullShare*tailEvery.Seconds())&^31, ethernetPacket), largest)
}

// repairs returns how many repairs of a length should follow some new bytes.
func (c *cover) repairs(now time.Duration, p plan, bytes, length int) int {
	c.credit += p.share * float64(bytes)
	n := int(c.credit / float64(length))
	c.credit -= float64(n * length)
	if n == 0 && p.tail && now-c.repairAt >= tailEvery {
		n, c.credit = 1, 0
	}
	if n > 0 {
		c.repairAt = now
	}
	return n
}
