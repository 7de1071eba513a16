package engine

import "time"

const (
	maxStrikes = 3 // turns in a row that a flow may lose whole before it is rested

	firstProbe, slowestProbe = 40 * time.Millisecond, 320 * time.Millisecond // between probes of a flow that does not work
	keepAlive                = 10 * time.Second                              // firewalls forget a flow after about 30 s
)

// flows chooses the flow of each turn, and finds out which of them work.
type flows [Flows]flow

type flow struct {
	addressed bool // there is somewhere to send it
	works     bool
	load      int // bytes sent, counted from an arbitrary level

	acked      uint64 // one more than its newest packet that was acknowledged
	struckTurn uint32
	strikes    int

	// A flow's route may take only smaller packets than the others'. A bare probe would then end each rest in vain.
	crossed int // its largest packet that was acknowledged since its last rest
	doubted int // the size that it lost before that rest, unless as large a one had crossed
	needs   int // the size that ends this rest: one that it has lost before two rests in a row, and never carried between them

	sentAt, probeAfter time.Duration
	heard              [2]uint64 // one more than the newest number that came on it, of data and of acks
}

// hear notes an authentic packet, and reports whether it is its flow's newest.
func (fs *flows) hear(h header) bool {
	f, sequence := &fs[h.flow], 0
	if h.kind == kindAck {
		sequence = 1
	}
	newest := h.number >= f.heard[sequence]
	f.addressed, f.heard[sequence] = true, max(f.heard[sequence], h.number+1)
	return newest
}

// pick returns the working flow that has carried least, so that a stall of any one costs the same small share.
// If none works, any may.
func (fs *flows) pick() (best int) {
	for i := range fs {
		f, b := &fs[i], &fs[best]
		if f.addressed && (!b.addressed || f.works && !b.works || f.works == b.works && f.load < b.load) {
			best = i
		}
	}
	return best
}

func (fs *flows) working() (n int) {
	for i := range fs {
		if fs[i].works {
			n++
		}
	}
	return n
}

func (fs *flows) acknowledged(p *packet, number uint64) {
	f := &fs[p.flow]
	if number < f.acked || p.size < f.needs {
		return
	}
	f.crossed, f.needs = max(f.crossed, p.size), 0
	if !f.works {
		f.load = fs[fs.pick()].load
	}
	f.works, f.acked, f.strikes, f.probeAfter = true, number+1, 0, keepAlive
}

func (fs *flows) lost(p *packet, number uint64) {
	f := &fs[p.flow]
	if !f.works || number < f.acked || p.turn == f.struckTurn {
		return
	}
	f.struckTurn, f.strikes = p.turn, f.strikes+1
	if f.strikes == maxStrikes {
		f.rest(p.size)
	}
}

// rest takes a flow out of use, after the loss of a packet of this size.
func (f *flow) rest(size int) {
	switch {
	case size <= f.crossed:
		f.doubted = 0
	case f.doubted > f.crossed:
		f.needs = max(size, f.doubted)
	default:
		f.doubted = size
	}
	f.works, f.crossed, f.probeAfter = false, 0, firstProbe
}

func (f *flow) probeDue() time.Duration {
	if !f.addressed {
		return Never
	}
	return f.sentAt + f.probeAfter
}

func (f *flow) probed() {
	if !f.works {
		f.probeAfter = min(max(2*f.probeAfter, firstProbe), slowestProbe)
	}
}
