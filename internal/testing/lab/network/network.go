// Package network puts delay, caps and silent drops between real processes, in one of two ways.
//
// By default it relays streams. Every connection is relayed by the end that dials it: a node through its own
// SOCKS5 proxy, a client through an in-process dialer. Bytes arrive whole, in order and never early. A drop is
// what a TCP user sees of lost packets: nothing arrives, not even a close, the sender's buffers fill, and the
// stream carries on if the link heals.
//
// A scenario that needs real packets gets a network namespace for each host, from package packet. Only a
// client's connection within its own region, which loses nothing, is then still a stream.
//
// Only addresses that were added as hosts can be reached. The package needs Linux.
package network

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/testing/lab/packet"
	"tally/internal/testing/lab/scenario"
)

// Host is one end of a link: a node, or all the clients of a region.
type Host struct {
	Name string
	// Address is where the host listens; clients have none.
	Address string
	// Mbit caps the host's link, each way; zero is no cap.
	Mbit float64

	region   atomic.Value // scenario.Region
	sent     atomic.Int64
	received atomic.Int64
	calls    atomic.Int64
	up, down wire

	// These are set only with real packets.
	namespace        *packet.Host
	uplink, downlink *packet.Cap
	heldUntil        time.Time // guarded by the packets' lock
	// device is set only on a direct network, to the interface that the host has to itself.
	device string
}

// Region is where the host is. It is empty for a learner, which is equally far from everyone.
func (h *Host) Region() scenario.Region {
	region, _ := h.region.Load().(scenario.Region)
	return region
}

// BytesSent counts what a node has sent through this network, with the headers of real packets.
func (h *Host) BytesSent() int64 {
	switch {
	case h.namespace != nil:
		return h.sent.Load() + h.namespace.BytesSent()
	case h.device != "":
		return h.sent.Load() + bytesSentOn(h.device)
	}
	return h.sent.Load()
}

// Calls counts the connections that have been made to a node by streams, or to its machine on a direct network.
func (h *Host) Calls() int64 {
	if h.device != "" {
		return connectionsAccepted()
	}
	return h.calls.Load()
}

// BytesReceived counts what other hosts have sent to it in streams. It is zero with real packets.
func (h *Host) BytesReceived() int64 { return h.received.Load() }

// Fault delays or drops the traffic on the directed links that it matches.
type Fault struct {
	Links func(from, to *Host) bool
	Delay time.Duration
	Drop  bool
	// Loss is a share of packets, from 0 to 1, that is dropped on top of the scenario's. It needs real packets.
	Loss float64
}

// conditions is an immutable set of faults. Its channel closes when a newer set replaces it.
type conditions struct {
	faults   []*Fault
	replaced chan struct{}
}

// Network relays the connections among its hosts until it is closed.
type Network struct {
	spec     scenario.Network
	clock    *clock
	packets  *packets // nil if it relays streams
	filter   *filter  // nil unless it is direct
	lateness histogram
	healing  wire
	relays   sync.Map // each key is a *relayed
	current  atomic.Pointer[conditions]
	ctx      context.Context // ends at Close
	stop     context.CancelFunc

	mu        sync.Mutex
	byAddress map[string]*Host
}

// New starts a network of streams with the given round trips and no hosts.
func New(spec scenario.Network) (*Network, error) {
	clock, err := newClock()
	if err != nil {
		return nil, err
	}
	n := &Network{spec: spec, clock: clock, byAddress: map[string]*Host{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.current.Store(&conditions{replaced: make(chan struct{})})
	return n, nil
}

// For starts the kind of network that a scenario needs. With real packets, a congestion control
// that is named replaces the one that the hosts' TCP would use.
func For(sc *scenario.Scenario, congestion string) (*Network, error) {
	n, err := New(sc.Network)
	if err != nil || !sc.NeedsPackets() {
		return n, err
	}
	if err := n.startPackets(sc, congestion); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.stop()
	n.clock.close()
	if n.packets != nil {
		n.packets.Close()
	}
	if n.filter != nil {
		n.filter.Close()
	}
}

// Add places a new host, and with real packets gives it a namespace.
func (n *Network) Add(host *Host, region scenario.Region) error {
	n.Place(host, region)
	if n.packets == nil {
		return nil
	}
	return n.packets.attach(host, n.spec)
}

// Place adds a host in a region, or moves it there.
func (n *Network) Place(host *Host, region scenario.Region) {
	host.region.Store(region)
	n.change(func(faults []*Fault) []*Fault {
		if host.Address != "" {
			n.byAddress[host.Address] = host
		}
		return faults
	})
}

// Impose puts a fault in force until lift is called. Overlapping delays add up.
func (n *Network) Impose(fault Fault) (lift func()) {
	n.change(func(faults []*Fault) []*Fault { return append(faults, &fault) })
	return func() {
		n.change(func(faults []*Fault) []*Fault {
			return slices.DeleteFunc(faults, func(f *Fault) bool { return f == &fault })
		})
	}
}

func (n *Network) change(edit func([]*Fault) []*Fault) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.current.Load()
	n.current.Store(&conditions{faults: edit(slices.Clone(old.faults)), replaced: make(chan struct{})})
	close(old.replaced)
	if n.packets != nil {
		n.packets.Changed()
	}
	if n.filter != nil {
		n.filter.update(n)
	}
}

func (n *Network) hostAt(address string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.byAddress[address]
}

// link is the state of one direction between two hosts under one set of conditions.
type link struct {
	under   *conditions
	delay   time.Duration
	jitter  time.Duration
	dropped bool
	loss    float64
}

func (n *Network) link(from, to *Host) link {
	l := link{under: n.current.Load()}
	if x, y := from.Region(), to.Region(); x == "" || y == "" {
		l.delay, l.jitter = n.spec.LearnerRTT.D()/2, n.spec.Jitter.D()/2
	} else if x != y {
		l.delay, l.jitter = n.spec.Between(x, y)/2, n.spec.Jitter.D()/2
	}
	for _, fault := range l.under.faults {
		if fault.Links(from, to) {
			l.delay += fault.Delay
			l.dropped = l.dropped || fault.Drop
			l.loss += fault.Loss
		}
	}
	return l
}

// transit draws the time that one packet takes.
func (l link) transit() time.Duration {
	if l.jitter == 0 {
		return l.delay
	}
	return l.delay + rand.N(l.jitter)
}

// cross waits as long as a packet from one host takes to reach another, however often it must be resent.
func (n *Network) cross(ctx context.Context, from, to *Host) error {
	l := n.link(from, to)
	held := l.dropped
	for ; l.dropped; l = n.link(from, to) {
		select {
		case <-l.under.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	now := n.clock.now()
	if held && (from.Region() == "" || to.Region() == "") {
		now = n.healing.book(now, healTurn)
	}
	return n.clock.newSleeper().sleepUntil(ctx, now+l.transit())
}

// healTurn lies between two of the learners' connections that go on after a drop. A herd has thousands,
// and all at once they would stand ahead of the voters' and the clients' in this process's queues.
const healTurn = 25 * time.Microsecond

// wire is one direction of a capped link, shared by all of a host's connections.
type wire struct {
	mu   sync.Mutex
	free time.Duration // on the network's clock
}

// occupy books the wire for some bytes and returns when the last of them will have passed.
func (w *wire) occupy(now time.Duration, bytes int, mbit float64) time.Duration {
	if mbit == 0 {
		return now
	}
	return w.book(now, time.Duration(float64(bytes)*8*float64(time.Microsecond)/mbit))
}

// book takes the wire's next free stretch of a length, and returns its end.
func (w *wire) book(now, length time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.free = max(w.free, now) + length
	return w.free
}
