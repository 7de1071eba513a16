package route

import (
	"testing"
	"time"

	"tally/internal/feed/stripe"
)

// relay sends each block of a log at 8 MB/s to twenty children, through a link that queues for 5 ms.
type relay struct {
	Uplink
	now time.Duration
}

const (
	relayChunk  = 8000
	relayDemand = 20 * relayChunk / 0.016
)

// run gives the share of packets that the link's queue dropped. Each child's path loses some more by itself.
func (r *relay) run(d time.Duration, link float64, pathLoss func(child int) float64) (overflow float64) {
	blocks, owed := 0.0, 0.0
	for end := r.now + d; r.now < end; r.now += 16 * ms {
		dropped := 1 - (5*ms).Seconds()*link/(20*relayChunk)
		if rate := r.Rate(); rate > 0 {
			dropped -= link / rate
		}
		dropped = max(0, dropped)
		r.Offer(20*relayChunk, r.now.Milliseconds())
		for child := range 20 {
			owed += 6 * (dropped + pathLoss(child))
			r.Sent(r.now, relayChunk, 6, int(owed))
			owed -= float64(int(owed))
		}
		blocks, overflow = blocks+1, overflow+dropped
	}
	return overflow / blocks
}

func evenLoss(share float64) func(int) float64 { return func(int) float64 { return share } }

func TestAnUplinkStopsOverflowingAShortQueue(t *testing.T) {
	var r relay
	r.run(500*ms, 1.3*relayDemand, evenLoss(0))
	atMost(t, "the share that overflows", r.run(10*time.Second, 1.3*relayDemand, evenLoss(0)), 0.01)
	r.run(10*time.Second, 100*relayDemand, evenLoss(0))
	atMost(t, "the limit on a link that has become wide", r.Rate(), 0)
}

func TestOtherLossesDoNotSlowAnUplink(t *testing.T) {
	var r relay
	r.run(time.Second, 100*relayDemand, evenLoss(0.01))
	atMost(t, "the limit on lossy paths", r.Rate(), 0)
	r.run(time.Second, 100*relayDemand, func(child int) float64 { return float64(1 - min(1, child)) })
	atMost(t, "the limit with a child that loses everything", r.Rate(), 0)
	r.run(5*time.Second, 100*relayDemand, evenLoss(0.1))
	atMost(t, "the log's need, in times the limit on paths that lose a tenth", relayDemand/r.Rate(), 1)
}

func TestLossesLeaveRoomToCatchUpOnALightLog(t *testing.T) {
	for name, chunk := range map[string]int{"it passes the log on": 1000, "it only serves ranges": 0} {
		var u Uplink
		for now := time.Duration(0); now < time.Minute; now += 10 * ms {
			u.Offer(3*chunk, now.Milliseconds())
			u.Sent(now, 100_000, 100, 3)
		}
		if rate := u.Rate(); rate != 0 && rate < 3*stripe.LightRate {
			t.Errorf("%s, and is held to %.0f bytes a second", name, rate)
		}
	}
}
