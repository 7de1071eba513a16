package engine

import (
	"bytes"
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// world runs both ends of a link on a simulated clock and network. A seed fixes all that happens in it.
type world struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Duration
	events  events
	made    int
	ends    [2]*end
	scratch []byte
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func configs() [2]Config {
	there, back := Direction{ID: 1, Secret: [32]byte{1}}, Direction{ID: 2, Secret: [32]byte{2}}
	c := Config{Parity: true, Rate: 128 << 20, Buffer: 32 << 20, MaxPacket: ScratchSize, Patience: time.Minute}
	dialler, listener := c, c
	dialler.Out, dialler.In, dialler.Dialled = there, back, true
	listener.Out, listener.In = back, there
	return [2]Config{dialler, listener}
}

// newWorld gives both directions the same path. tune may be nil.
func newWorld(t testing.TB, seed uint64, p path, tune func(*Config)) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), scratch: make([]byte, ScratchSize)}
	for i, cfg := range configs() {
		if tune != nil {
			tune(&cfg)
		}
		// The two clocks have nothing to do with each other.
		e := &end{world: w, skew: w.upTo(time.Hour), due: Never, out: &line{world: w, path: p}}
		e.Engine = New(cfg, e.clock())
		w.ends[i] = e
	}
	w.ends[0].peer, w.ends[1].peer = w.ends[1], w.ends[0]
	w.ends[0].flush()
	return w
}

func (w *world) at(at time.Duration, do func()) {
	w.made++
	heap.Push(&w.events, event{max(at, w.now), w.made, do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// content is what every stream repeats. Its length is a prime, so bytes in the wrong place show.
var content = func() []byte {
	const length = 1_000_003
	b := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func contentAt(offset, most int) []byte {
	rest := content[offset%len(content):]
	return rest[:min(len(rest), most)]
}

// end is one host: an engine, its timer, a writer and a reader that checks every byte.
type end struct {
	*Engine
	world   *world
	peer    *end
	out     *line
	skew    time.Duration
	due     time.Duration
	flushes bool // a flush is on its way
	deaf    bool // its program does not read

	written, read int
	writes        []write         // that the peer has not read to the end
	delays        []time.Duration // of each write, beyond the path's own
	calls         int             // of Send
}

type write struct {
	at  time.Duration
	end int
}

func (e *end) clock() time.Duration { return e.world.now + e.skew }

// write drops what there is no room for, as a caller that refuses work would.
func (e *end) write(n int) {
	n = min(n, e.Room())
	if n == 0 {
		return
	}
	for end := e.written + n; e.written < end; {
		part := contentAt(e.written, end-e.written)
		e.Write(part)
		e.written += len(part)
	}
	e.writes = append(e.writes, write{e.world.now, e.written})
	e.flush()
}

func (e *end) receive(packet []byte) {
	e.Receive(e.clock(), packet)
	if !e.flushes {
		e.flushes = true
		e.world.at(e.world.now+50*time.Microsecond, func() {
			e.flushes = false
			e.flush()
		})
	}
}

func (e *end) flush() {
	w := e.world
	due := e.Flush(e.clock(), w.scratch, e.send)
	if !e.deaf && e.drain() {
		due = e.Flush(e.clock(), w.scratch, e.send)
	}
	if due <= e.clock() {
		w.t.Fatalf("at %v a flush left work that was due %v before", w.now, e.clock()-due)
	}
	if due < e.due {
		e.due = due
		w.at(due-e.skew+w.upTo(100*time.Microsecond), func() {
			if e.due == due {
				e.due = Never
				e.flush()
			}
		})
	}
}

func (e *end) send(flow, size int, packets []byte) {
	e.calls++
	if len(packets) > ScratchSize || len(packets) > size*maxSegments {
		e.world.t.Fatalf("the kernel would refuse %d bytes in packets of %d", len(packets), size)
	}
	e.out.carryAll(flow, size, bytes.Clone(packets), e.peer.receive)
}

func (e *end) drain() (flush bool) {
	w, writer := e.world, e.peer
	for e.Readable() > 0 {
		want := contentAt(e.read, len(w.scratch))
		n, due := e.Read(w.scratch[:len(want)])
		if !bytes.Equal(w.scratch[:n], want[:n]) || e.read+n > writer.written {
			w.t.Fatalf("at %v the %d bytes read at offset %d are not those written", w.now, n, e.read)
		}
		e.read, flush = e.read+n, flush || due
	}
	for len(writer.writes) > 0 && writer.writes[0].end <= e.read {
		writer.delays = append(writer.delays, w.now-writer.writes[0].at-writer.out.trip/2)
		writer.writes = writer.writes[1:]
	}
	return flush
}

// vote writes what a voter does: a batch each millisecond, and a short message between.
func (e *end) vote(bytesPerSecond int, length time.Duration) {
	w := e.world
	var next func()
	stop := w.now + length
	next = func() {
		if w.now < stop {
			mean := bytesPerSecond / 1000
			e.write(mean/2 + w.rand.IntN(mean+1))
			w.at(w.now+w.upTo(ms), func() { e.write(150) })
			w.at(w.now+ms, next)
		}
	}
	next()
}

// flood keeps a backlog of about some bytes.
func (e *end) flood(backlog int, length time.Duration) {
	w := e.world
	var next func()
	stop := w.now + length
	next = func() {
		if w.now < stop {
			e.write(max(backlog-e.sender.unsent(), 0))
			w.at(w.now+ms, next)
		}
	}
	next()
}

// delay is a quantile of the writes' delays. A write that has not arrived counts as the slowest.
func (e *end) delay(quantile float64) time.Duration {
	all := slices.Concat(e.delays, slices.Repeat([]time.Duration{time.Hour}, len(e.writes)))
	slices.Sort(all)
	return all[min(int(quantile*float64(len(all))), len(all)-1)].Round(100 * time.Microsecond)
}

// cost is the bytes sent for each byte written.
func (e *end) cost() float64 { return float64(e.counts.BytesSent) / float64(e.written) }
