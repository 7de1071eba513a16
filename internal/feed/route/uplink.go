package route

import "time"

const (
	// The rate changes once the last change has had time to show, and enough packets have gone to tell loss from luck.
	uplinkPeriod  = 80 * time.Millisecond
	uplinkPackets = 200
	// A path may lose overflowLoss of its packets by itself. More than that is taken for a queue that overflows.
	overflowLoss = 0.02
	// One link's losses count up to linkLoss of its packets, so that one bad child among twenty slows nobody.
	linkLoss = 0.25
	// leastRate, in times what the log needs, covers headers and lets a queue drain.
	leastRate = 1.15
	// leastLimit, in bytes a second, is a link of 32 Mbit/s. A light log's blocks are so small that their headers take all of
	// leastRate's room, and a node that only serves ranges has no need to go by. Nor do their bursts fill a queue.
	leastLimit = 4e6
	// At ampleRate times what is written, a limit spaces nothing that matters.
	ampleRate = 8
)

// Uplink is the rate that all of a node's links to its children share. Each of a relay's twenty connections sees a trickle,
// but they get their chunks at the same moment, and a link that queues less than a block's time drops most of that burst.
// There is no limit until packets are lost, and it is never below the log's own rate, whatever is lost.
type Uplink struct {
	rate float64 // bytes a second; zero for no limit
	calm float64 // periods since the last overflow

	demand meter

	since   time.Duration
	bytes   int
	packets int
	lost    float64
}

// Offer reports the bytes of a chunk that is due to one child, and the log time of its block.
func (u *Uplink) Offer(bytes int, logTime int64) { u.demand.add(bytes, logTime) }

// Rate is in bytes a second, or zero for no limit.
func (u *Uplink) Rate() float64 {
	if u.rate == 0 {
		return 0
	}
	return max(u.rate, leastLimit, leastRate*u.demand.rate())
}

// Sent reports what one link has sent since its last report, and how many of those packets were lost.
func (u *Uplink) Sent(now time.Duration, bytes, packets, lost int) {
	u.bytes, u.packets, u.lost = u.bytes+bytes, u.packets+packets, u.lost+min(float64(lost), linkLoss*float64(packets))
	if now-u.since < uplinkPeriod || u.packets < uplinkPackets {
		return
	}
	written := float64(u.bytes) / (now - u.since).Seconds()
	switch loss := u.lost / float64(u.packets); {
	case loss > overflowLoss && u.rate == 0:
		u.rate, u.calm = 1.5*written, 0
	case loss > overflowLoss:
		u.rate, u.calm = min(u.Rate(), 2*written)*(0.95-loss), 0
	case u.rate > ampleRate*written:
		u.rate = 0
	default: // It stays near the last limit for a while, and then leaves it ever faster.
		u.calm++
		u.rate = u.Rate() * (1 + min(0.25, u.calm/300))
	}
	u.since, u.bytes, u.packets, u.lost = now, 0, 0, 0
}
