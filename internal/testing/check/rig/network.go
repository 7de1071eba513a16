package rig

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/scenario"
)

const firstPort = 21000 // below the ephemeral ports, so that nothing takes a dead node's

// openNetwork draws the delays, and the loss that lasts for the whole schedule.
func (r *Rig) openNetwork() (err error) {
	random := rand.New(rand.NewPCG(r.record.Seed, 4))
	trip := func() scenario.Duration {
		return scenario.Duration(time.Duration(1+random.IntN(14)) * time.Millisecond)
	}
	spec := scenario.Network{RTT: map[string]scenario.Duration{"a-b": trip(), "a-c": trip(), "b-c": trip()}, LearnerRTT: trip(), Jitter: trip() / 8}
	if r.plan.Packets {
		spec.MTU, spec.LossPercent, spec.LossBurst = 1500, []float64{0, 0.1, 1, 2}[random.IntN(4)], float64(1+2*random.IntN(2))
	} else {
		r.loopback = fmt.Sprintf("127.%d.%d.%d", 64+rand.IntN(128), rand.IntN(256), 1+rand.IntN(254))
		if r.reservation, err = net.Listen("tcp", r.address(-1)); err != nil {
			return err
		}
	}
	r.record.Tell("%+v on the network %+v", r.plan, spec)
	r.network, err = network.For(&scenario.Scenario{Seed: random.Int64(), Network: spec}, "")
	return err
}

func (r *Rig) address(i int) string {
	if r.plan.Packets {
		return network.NodeAddress(i, firstPort)
	}
	return fmt.Sprintf("%s:%d", r.loopback, firstPort+i)
}

// links picks directed links.
type links = func(from, to *network.Host) bool

func linksOf(n *node, out, in bool) links {
	return func(from, to *network.Host) bool { return out && from == n.host || in && to == n.host }
}

func between(x, y *node) links {
	return func(from, to *network.Host) bool {
		return from == x.host && to == y.host || from == y.host && to == x.host
	}
}

// cut drops all that crosses the links. Half of the time their connections do not outlive it, and what they held is lost.
func (s step) cut(these links) (heal func()) {
	lift, reset := s.network.Impose(network.Fault{Links: these, Drop: true}), s.coin()
	return func() {
		if reset {
			s.record.Fault("reset after a cut")
			s.record.Tell("the connections of the %s are reset", s.kind)
			s.must(s.network.Reset(these))
		}
		lift()
	}
}

func (s step) holdCut(these links, nodes ...*node) bool {
	s.begin(nodes...)
	defer s.cut(these)()
	sleep(s.ctx, s.hold)
	return true
}

func (s step) impose(fault network.Fault, nodes ...*node) bool {
	s.begin(nodes...)
	defer s.network.Impose(fault)()
	sleep(s.ctx, s.hold)
	return true
}

// isolate cuts a node off from the others. Clients still reach it, which is what could show them a stale truth.
func (s step) isolate() bool {
	n := s.pick()
	return s.holdCut(linksOf(n, true, true), n)
}

func (s step) cutPair() bool {
	v := s.shuffled(s.ofRole(false))
	return s.holdCut(between(v[0], v[1]), v[0], v[1])
}

func (s step) cutOneWay() bool {
	n, out := s.pick(), s.coin()
	return s.holdCut(linksOf(n, out, !out), n)
}

func (s step) slow() bool {
	n := s.pick()
	return s.impose(network.Fault{Links: linksOf(n, true, s.coin()), Delay: time.Duration(10+s.random.IntN(150)) * time.Millisecond}, n)
}

func (s step) losePackets() bool {
	n := s.pick()
	return s.plan.Packets && s.impose(network.Fault{Links: linksOf(n, true, s.coin()), Loss: 0.02 + 0.4*s.random.Float64()}, n)
}

// stallFlow drops one pair of ports between two voters, as a bad route does.
func (s step) stallFlow() bool {
	if !s.plan.Packets {
		return false
	}
	v := s.shuffled(s.ofRole(false))
	s.begin(v[0], v[1])
	defer s.network.Stall(v[0].host, v[1].host)()
	sleep(s.ctx, s.hold)
	return true
}
