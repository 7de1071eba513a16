package engine

import "time"

// A repair covers the latest symbols that are not acknowledged, up to these bounds.
const (
	maxSpan      = 255
	maxSpanBytes = 384 << 10
	// quietSpan takes half the sums. It is enough for a stalled flow or one clump, and the first loss ends it.
	quietSpan = 80
)

const (
	fullShare  = 0.25             // of parity to data: twice what one stalled flow takes
	fullRate   = 32 << 20         // bytes a second; a faster link sends parity only while it loses packets
	tailEvery  = time.Millisecond // the last symbols of a trickle get a repair of their own this often
	nearby     = time.Millisecond // over a shorter round trip, sending again is as quick as parity
	meterEvery = 20 * time.Millisecond

	lossMemory = 30_000 // for how many packets a loss is a reason for parity

	withholdFor = 100 * time.Millisecond
	// How long parity takes to grow back to its full share, on a path that loses packets and on one that does not.
	regrowLossy, regrowClean = 2 * time.Second, 20 * time.Second
)

// cover decides how much parity to send. Parity takes only the room that data leaves.
type cover struct {
	sinceLoss  int     // packets; a new link is taken to be lossy until it has shown otherwise
	afforded   float64 // the part of the full parity that the path has room for
	withheldAt time.Duration

	rate      float64 // of data, in bytes a second
	meteredAt time.Duration
	metered   uint64 // the stream's offset then

	credit   float64 // bytes of parity that are owed
	repairAt time.Duration
}

// plan is the parity of the moment.
type plan struct {
	share float64
	tail  time.Duration // a turn gets a repair if the last was this long ago
}

func newCover(now time.Duration) cover {
	return cover{afforded: 1, withheldAt: -time.Hour, meteredAt: now, repairAt: -time.Hour}
}

func (c *cover) judge(o outcome) {
	c.sinceLoss += o.acked
	if o.lost > 0 {
		c.sinceLoss = 0
	}
}

// withhold stops parity, because data waits for the path.
func (c *cover) withhold(now time.Duration) { c.afforded, c.withheldAt = 0, now }

// adjust follows a round of some length, in which a queue stood throughout or did not.
func (c *cover) adjust(length time.Duration, standing bool, loss float64) {
	switch {
	case standing:
		c.afforded /= 2
	case loss*lossMemory > 1:
		c.afforded = min(c.afforded+length.Seconds()/regrowLossy.Seconds(), 1)
	default:
		c.afforded = min(c.afforded+length.Seconds()/regrowClean.Seconds(), 1)
	}
}

func (c *cover) meter(now time.Duration, offset uint64) {
	if span := now - c.meteredAt; span >= meterEvery {
		c.rate += (float64(offset-c.metered)/span.Seconds() - c.rate) * min(span.Seconds()/(5*meterEvery).Seconds(), 1)
		c.meteredAt, c.metered = now, offset
	}
}

func (c *cover) plan(now time.Duration, t *trips, loss float64) plan {
	if t.least.value() < nearby || now-c.withheldAt < withholdFor || c.rate > fullRate && c.sinceLoss > lossMemory {
		return plan{}
	}
	p := plan{tail: time.Duration(float64(tailEvery) / max(c.afforded, 0.001))}
	p.share = c.afforded*fullShare*min(fullRate/max(c.rate, 1), 1) + min(3*loss, fullShare)
	// A queue may be somebody else's, or only a longer route. A path that loses packets still needs this much.
	p.share = max(p.share, min(12*loss, fullShare))
	return p
}

func (c *cover) span() uint8 {
	if c.sinceLoss > lossMemory {
		return quietSpan
	}
	return maxSpan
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
	if n == 0 && now-c.repairAt >= p.tail {
		n, c.credit = 1, 0
	}
	if n > 0 {
		c.repairAt = now
	}
	return n
}
