package packet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Link is the conditions of one direction between two hosts.
type Link struct {
	// Delay is one way. Up to Jitter is added at random, but no packet passes another.
	Delay, Jitter time.Duration
	// NotBefore is the earliest that a packet arrives.
	NotBefore time.Time
	// Loss is the share of packets that are dropped, from 0 to 1.
	Loss float64
	// Burst, if over 1, is the mean number of packets lost in a row. Loss stays the overall share.
	Burst float64
	// Uplink and Downlink are the caps before and after the delay. Either may be nil, and links may share one.
	Uplink, Downlink *Cap
	// CountFlows makes the link's flows known to [Host.StallBusiest].
	CountFlows bool
}

// Cap limits the rate of IP bytes. A packet that would wait longer than Queue for its turn is dropped.
type Cap struct {
	Mbit  float64
	Queue time.Duration

	mu   sync.Mutex
	free time.Duration // when it has sent all that it holds
	last time.Duration // the latest arrival
}

// admit gives the time at which a packet that comes at the given time has passed. A nil cap takes no time.
func (c *Cap) admit(at time.Duration, size int) (passed time.Duration, ok bool) {
	if c == nil {
		return at, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Workers run late by different amounts. Judged by its own time, a late one's packet would find the queue that much longer.
	at = max(at, c.last)
	c.last = at
	if c.free-at > c.Queue {
		return 0, false
	}
	c.free = max(c.free, at) + time.Duration(float64(size)*8000/c.Mbit)
	return c.free, true
}

// longestRun bounds how much of a cap's time is delivered in one frame.
const longestRun = 100 * time.Microsecond

// run is consecutive packets of one frame that travel on together.
type run struct {
	first, end int
	at         time.Duration
}

// pass appends the runs of a frame that are not lost and that find room in the cap.
func pass(runs []run, f *frame, at time.Duration, limit *Cap, lost func() bool) []run {
	began := at
	for i := range f.packets {
		if lost() {
			continue
		}
		passed, ok := limit.admit(at, f.wireSize(i))
		if !ok {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].end == i && passed-began < longestRun {
			runs[last].end, runs[last].at = i+1, passed
		} else {
			runs, began = append(runs, run{i, i + 1, passed}), passed
		}
	}
	return runs
}

// line decides the fate of packets in one direction between two hosts. It does no I/O.
// Only the sender's worker uses it, apart from its flows.
type line struct {
	link    Link
	version uint64
	flows   flows

	losses, jitters *rand.Rand
	inBurst         bool
	last            time.Duration // the latest time of arrival
}

func newLine(seed, stream uint64) *line {
	return &line{losses: rand.New(rand.NewPCG(seed, 2*stream)), jitters: rand.New(rand.NewPCG(seed, 2*stream+1))}
}

// carry appends the runs of a frame that reach the far end, each with the time at which it does.
func (l *line) carry(runs []run, f *frame, sent time.Duration) []run {
	if l.link.CountFlows && !l.flows.admit(f, sent) {
		return runs
	}
	runs = pass(runs, f, sent, l.link.Uplink, l.loses)
	for i := range runs {
		due := runs[i].at + l.link.Delay
		if l.link.Jitter > 0 {
			due += time.Duration(l.jitters.Int64N(int64(l.link.Jitter)))
		}
		l.last = max(l.last, due)
		runs[i].at = l.last
	}
	return runs
}

// loses follows Gilbert's model for bursts: all is lost in one state, and nothing in the other.
func (l *line) loses() bool {
	chance := l.link.Loss
	switch {
	case chance == 0 || chance == 1:
		return chance == 1
	case l.link.Burst > 1 && l.inBurst:
		chance = 1 - 1/l.link.Burst
	case l.link.Burst > 1:
		chance = l.link.Loss / (1 - l.link.Loss) / l.link.Burst
	}
	l.inBurst = l.losses.Float64() < chance
	return l.inBurst
}
