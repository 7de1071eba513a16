// Package engine is one end of a link, as a pure state machine: bytes, packets and the time go in, and packets
// come out. It has no I/O, clock, goroutine or randomness, so the sockets and the simulator run the same code.
//
// It carries a byte stream each way, and guarantees that:
//
//   - what is read is a prefix of what the other end wrote, whatever is lost, repeated, reordered or forged;
//   - a packet that is not authentic, or has been seen before, changes nothing but a counter, and gets no answer;
//   - its memory is bounded by Config.Buffer, even against a peer that holds the keys.
//
// The caller calls Flush after any number of other calls, and again by the time that Flush returns.
// spec/network-protocols.md describes the packets.
package engine

import (
	"errors"
	"math"
	"time"
)

// Flows is how many pairs of ports a link spreads its packets over. A network routes and stalls each flow
// by itself, and parity covers the loss of one in eight.
const Flows = 8

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// Reasons why a link has failed.
var (
	ErrStalled  = errors.New("the peer has acknowledged nothing new for too long")
	ErrProtocol = errors.New("the peer broke the link's protocol")
)

// Direction is what both ends know about the packets that go one way. No other direction may share its secret.
type Direction struct {
	ID     uint32 // tells the receiver which of its links a packet is for
	Secret [32]byte
}

// Config is what one end starts with.
type Config struct {
	Out, In   Direction
	Dialled   bool          // this end speaks first; the other learns each flow's address from it
	Parity    bool          // this end sends repairs where they save time
	Rate      float64       // the bytes a second that the path is taken to carry, until it shows otherwise
	Buffer    int           // bounds the bytes written and not acknowledged, and those received and not read
	MaxPacket int           // the largest UDP payload to try
	Patience  time.Duration // the link fails after this long without progress

	keyLife uint64 // packets under one key, if not the usual number
}

// Send sends packets on a flow. They lie end to end, and all but the last are size bytes long. It keeps no memory.
type Send func(flow, size int, packets []byte)

// Engine is one end of a link. It is not safe for concurrent use.
type Engine struct {
	sender   sender
	receiver receiver
	wire     wire
	counts   Counts
	err      error
}

// New returns an end that has sent nothing yet.
func New(cfg Config, now time.Duration) *Engine {
	e := &Engine{}
	e.wire = newWire(cfg)
	e.sender = newSender(cfg, &e.counts, now)
	e.receiver = receiver{buffer: cfg.Buffer, counts: &e.counts, ackDue: Never}
	return e
}

// Room is how many more bytes should be written now.
func (e *Engine) Room() int { return max(e.sender.cfg.Buffer-e.sender.stream.len(), 0) }

// Write queues p. The caller bounds the queue, by writing nothing while there is no Room.
func (e *Engine) Write(p []byte) { e.sender.stream.write(p) }

// Readable is how many bytes Read has to give.
func (e *Engine) Readable() int { return e.receiver.readable() }

// Read takes bytes that have arrived in order. It reports whether the peer is waiting to hear of the room that it made.
func (e *Engine) Read(p []byte) (n int, flush bool) {
	n = e.Peek(0, p)
	return n, e.Skip(n)
}

// Peek copies bytes that Read would give, from an offset that is at most Readable.
func (e *Engine) Peek(offset int, p []byte) int { return e.receiver.peek(offset, p) }

// Skip is a Read of n bytes that have been peeked at.
func (e *Engine) Skip(n int) (flush bool) { return e.receiver.skip(n) }

// Receive takes a packet that reached the host at a time, and overwrites it. If the packet is authentic
// and the newest of its kind, Receive returns its flow, whose address is now wherever the packet came from.
func (e *Engine) Receive(arrived time.Duration, packet []byte) (flow int, newest bool) {
	if e.err != nil {
		return 0, false
	}
	h, body, ok := e.wire.open(packet)
	if !ok {
		e.counts.Rejected++
		return 0, false
	}
	if h.kind == kindAck {
		e.err = e.sender.takeAck(arrived, body)
	} else {
		e.err = e.receiver.take(arrived, h, body, &e.wire.seen)
	}
	// An older packet may be one that a stranger held back, to replay it from another address.
	newest = e.sender.flows.hear(h)
	return h.flow, newest
}

// Flush sends all that is due, and returns when it should next be called. The scratch must be ScratchSize long.
func (e *Engine) Flush(now time.Duration, scratch []byte, send Send) (due time.Duration) {
	if e.err == nil {
		e.err = e.receiver.mend()
	}
	if e.err == nil && (e.sender.stalled(now) > e.sender.cfg.Patience || e.sender.sent.len() > maxPackets) {
		e.err = ErrStalled
	}
	if e.err != nil {
		return Never
	}
	out := batch{wire: &e.wire, counts: &e.counts, packets: scratch[:0], send: send}
	e.receiver.acknowledge(now, &out)
	due = e.sender.flush(now, &out)
	out.finish()
	return min(due, e.receiver.ackDue)
}

// Err says why the link has failed, or is nil.
func (e *Engine) Err() error { return e.err }

// Counts are totals since the link began.
type Counts struct {
	BytesSent, BytesReceived uint64 // of UDP payload
	Sent, Lost               uint64 // packets of data and parity
	Resent, Repairs          uint64 // of those sent
	Mended                   uint64 // symbols that this end got from parity
	Rejected                 uint64 // packets that were forged, damaged or repeated
	Slowdowns                uint64 // times that the sender met congestion
}

// Status describes the sending half of a link.
type Status struct {
	Counts
	Ready          bool          // packets have got through both ways, and a full one this way
	Unacknowledged int           // bytes sent
	Backlog        int           // bytes written and not yet sent
	Rate           float64       // the bytes a second that it may send
	Congested      bool          // Rate is a limit that it has lately met, and not a guess
	RoundTrip      time.Duration // smoothed
	Stalled        time.Duration // how long it has waited for the peer to acknowledge something new
	Loss           float64       // the share of packets that the path loses without congestion
	Flows          int           // how many work
	PacketSize     int           // the largest UDP payload that has got through
}

// Status describes the link now.
func (e *Engine) Status(now time.Duration) Status {
	s := &e.sender
	return Status{
		Counts: e.counts, Ready: s.sizes.tested, Unacknowledged: int(s.cutTo - s.stream.first), Backlog: s.unsent(), Rate: s.control.rate(&s.trips), Congested: !s.control.calm, RoundTrip: s.trips.smooth,
		Stalled: s.stalled(now), Loss: s.control.lossy(), Flows: s.flows.working(), PacketSize: s.sizes.largest,
	}
}

// Mending says when the last packet came, and whether what has come waits for one that was lost.
func (e *Engine) Mending() (arrived time.Duration, waits bool) {
	return e.receiver.arrived, len(e.receiver.early) > 0
}
