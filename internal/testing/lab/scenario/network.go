package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Network gives the delays between places, and the losses and caps on their links.
type Network struct {
	// RTT holds the round trips "a-b", "a-c" and "b-c"; see Between.
	RTT map[string]Duration `json:"rtt"`
	// Jitter is the most that is added at random to a round trip.
	Jitter Duration `json:"jitter"`
	// LearnerRTT is the round trip between a learner and any other node.
	LearnerRTT Duration `json:"learner_rtt"`
	// LearnerMbit caps each learner's link, each way; zero is no cap.
	LearnerMbit float64 `json:"learner_mbit,omitempty"`
	// ThinLearnerMbit replaces LearnerMbit for thin learners when it is set.
	ThinLearnerMbit float64 `json:"thin_learner_mbit,omitempty"`

	// LossPercent is the share of packets dropped, each way, on every link that has a delay.
	LossPercent float64 `json:"loss_percent,omitempty"`
	// LossBurst is the mean number of packets lost in a row.
	LossBurst float64 `json:"loss_burst,omitempty"`
	// MTU is the largest packet; see PacketSize.
	MTU int `json:"mtu,omitempty"`
	// VoterMbit caps each link between voters, each way; zero is no cap.
	VoterMbit float64 `json:"voter_mbit,omitempty"`
	// Queue is the longest that a packet waits for a capped link; see LongestQueue.
	Queue Duration `json:"queue,omitempty"`
}

// Between is the round trip between two regions, zero within one.
func (n Network) Between(x, y Region) time.Duration {
	if rtt, ok := n.RTT[string(x+"-"+y)]; ok {
		return rtt.D()
	}
	return n.RTT[string(y+"-"+x)].D()
}

// PacketSize is MTU, or Ethernet's.
func (n Network) PacketSize() int { return cmp.Or(n.MTU, 1500) }

// LongestQueue is Queue, or its default.
func (n Network) LongestQueue() time.Duration { return cmp.Or(n.Queue.D(), 20*time.Millisecond) }

// NeedsPackets reports whether the scenario asks for something that only real packets can show.
func (s *Scenario) NeedsPackets() bool {
	n := s.Network
	stalls := slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == Stall })
	return stalls || n.LossPercent > 0 || n.MTU > 0 || n.VoterMbit > 0 || n.Queue > 0
}

func (n Network) check() error {
	for link := range n.RTT {
		x, y, _ := strings.Cut(link, "-")
		if Region(x).Index() < 0 || Region(y).Index() < 0 || x == y {
			return fmt.Errorf("network.rtt has the unknown link %q: use a-b, a-c and b-c", link)
		}
		if _, twice := n.RTT[y+"-"+x]; twice {
			return fmt.Errorf("network.rtt gives the link %q twice", link)
		}
	}
	if len(n.RTT) != 0 && len(n.RTT) != 3 {
		return errors.New("network.rtt needs all three of a-b, a-c and b-c")
	}
	if n.LossBurst > 1 && n.LossPercent < 100 && n.LossPercent/100 > n.LossBurst/(n.LossBurst+1) {
		return fmt.Errorf("network.loss_burst %v is too short for a loss of %v%%", n.LossBurst, n.LossPercent)
	}
	return cmp.Or(
		within("network.learner_mbit", n.LearnerMbit, 0, 1e6),
		within("network.thin_learner_mbit", n.ThinLearnerMbit, 0, 1e6),
		within("network.voter_mbit", n.VoterMbit, 0, 1e6),
		within("network.loss_percent", n.LossPercent, 0, 100),
		within("network.loss_burst", cmp.Or(n.LossBurst, 1), 1, 10_000),
		within("network.mtu", n.PacketSize(), 576, 65_000))
}
