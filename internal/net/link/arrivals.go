package link

import (
	"slices"
	"sync"
	"time"
)

// A socket's buffer holds about 15 ms of two busy links. One pause that long in either, as when its stream's memory grows, would
// lose packets of both, and mending those takes longer still. So a busy link has a goroutine of its own, and the socket's only reads.
const (
	// A link is busy while it brings busyBytes in a busySpan. A slower one is not worth a change of thread.
	busyBytes, busySpan = 512 << 10, 10 * time.Millisecond
	parcelBytes         = 256 << 10
	// maxParcels hold about as much as a peer may have unacknowledged. Beyond that packets are lost, as at a full socket.
	maxParcels = 160
)

// parcel is copies of consecutive datagrams.
type parcel struct {
	bytes     []byte
	datagrams []datagram
}

// hasRoom also counts datagrams, or a stranger's tiny ones would take many times their bytes.
func (p *parcel) hasRoom(d datagram) bool {
	return len(p.bytes)+len(d.packets) <= parcelBytes && len(p.datagrams) < parcelBytes>>10
}

var parcels = sync.Pool{New: func() any { return &parcel{bytes: make([]byte, 0, parcelBytes)} }}

// arrivals is the datagrams that wait for a busy link's goroutine.
type arrivals struct {
	mu        sync.Mutex
	waiting   []*parcel
	served    bool // the goroutine runs, and so all must pass through it, to keep their order
	since     time.Duration
	bytes     int
	busyUntil time.Duration
}

// add takes a copy of a datagram, unless the caller should deal with it at once. start asks for a goroutine that calls next.
func (a *arrivals) add(d datagram) (taken, start bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.meter(d) && !a.served {
		return false, false
	}
	if n := len(a.waiting); n == 0 || !a.waiting[n-1].hasRoom(d) {
		if n == maxParcels {
			return true, false
		}
		a.waiting = append(a.waiting, parcels.Get().(*parcel))
	}
	p := a.waiting[len(a.waiting)-1]
	p.bytes = append(p.bytes, d.packets...)
	d.packets = p.bytes[len(p.bytes)-len(d.packets):]
	p.datagrams = append(p.datagrams, d)
	start, a.served = !a.served, true
	return true, start
}

// meter counts a datagram, and reports whether the link is busy.
func (a *arrivals) meter(d datagram) bool {
	if d.arrived-a.since > busySpan {
		a.since, a.bytes = d.arrived, 0
	}
	if a.bytes += len(d.packets); a.bytes >= busyBytes {
		a.busyUntil = max(a.busyUntil, d.arrived+10*busySpan) // A loss stops its sender for a round trip or two.
	}
	return d.arrived < a.busyUntil
}

// next returns the oldest parcel. After nil, the goroutine must end.
func (a *arrivals) next() *parcel {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) == 0 {
		a.served = false
		return nil
	}
	p := a.waiting[0]
	a.waiting = slices.Delete(a.waiting, 0, 1)
	return p
}

// takeArrivals is a busy link's goroutine.
func (c *Conn) takeArrivals() {
	for p := c.arrivals.next(); p != nil; p = c.arrivals.next() {
		for _, d := range p.datagrams {
			c.receive(d)
		}
		c.answer()
		p.bytes, p.datagrams = p.bytes[:0], p.datagrams[:0]
		parcels.Put(p)
	}
}
