package network

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"tally/internal/base/wait"
)

const (
	slabBytes = 256 << 10
	// firstBytes is all that a line has until it is busy. Most lines of clients carry only pings.
	firstBytes = 8 << 10
	// leastRead is the smallest rest of a slab that is still read into.
	leastRead = 16 << 10
	// A line holds windowBytes, as a TCP send buffer does, and on top of that what
	// windowRate puts in flight during its delay, so that delay alone never limits throughput.
	windowBytes = 4 << 20
	windowRate  = 200 // bytes a microsecond
	// capBacklog is how far ahead of a capped wire a sender may run.
	capBacklog = 2 * time.Millisecond
)

type slab [slabBytes]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// readMemory is where a line's reader puts what it reads.
type readMemory struct {
	current []byte
	used    int
	spent   *slab // for the next piece
}

// room returns memory for the next read. If the line is empty, nothing refers to any of it.
func (m *readMemory) room(empty bool) []byte {
	small := len(m.current) == firstBytes
	switch {
	case small && m.used > firstBytes/2:
		m.current, m.used = slabs.Get().(*slab)[:], 0
	case empty:
		m.used = 0 // a quiet line keeps to the same few pages
	case !small && slabBytes-m.used < leastRead:
		m.spent, m.current, m.used = (*slab)(m.current), slabs.Get().(*slab)[:], 0
	}
	return m.current[m.used:]
}

// piece is what one read returned. With no data it stands for the end of the stream.
type piece struct {
	data []byte
	due  time.Duration
	// spent is a slab that nothing refers to once the pieces before this one are delivered.
	spent *slab
}

// line carries one direction of a connection. One goroutine reads and stamps pieces, another delivers them.
type line struct {
	network  *Network
	from, to *Host
	src      io.Reader
	dst      net.Conn
	// finished is called once: when the end of the stream is delivered, or dst refuses a write.
	finished func()

	mu      sync.Mutex
	queue   []piece
	held    int // bytes queued or being written
	arrived chan struct{}
	drained chan struct{}
}

func (n *Network) newLine(from *Host, src io.Reader, to *Host, dst net.Conn, finished func()) *line {
	return &line{
		network: n, from: from, to: to, src: src, dst: dst, finished: sync.OnceFunc(finished),
		arrived: make(chan struct{}, 1), drained: make(chan struct{}, 1),
	}
}

func (l *line) start(ctx context.Context) {
	go l.read(ctx)
	go l.deliver(ctx)
}

// relay joins two connections until both directions have finished, and then closes them.
func (n *Network) relay(dialer *Host, near net.Conn, listener *Host, far net.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	context.AfterFunc(ctx, func() { _, _ = near.Close(), far.Close() })
	defer cancel()
	defer n.track(&relayed{dialer, listener, cancel})()
	finished := make(chan struct{}, 2)
	finish := func() { finished <- struct{}{} }
	n.newLine(dialer, near, listener, far, finish).start(ctx)
	n.newLine(listener, far, dialer, near, finish).start(ctx)
	for range 2 {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
}

// refresh brings a goroutine's own view of the link up to date.
func (l *line) refresh(view *link) {
	if view.under != l.network.current.Load() {
		*view = l.network.link(l.from, l.to)
	}
}

func (l *line) capped() bool { return l.from.Mbit > 0 || l.to.Mbit > 0 }

// isClear reports whether the link does nothing at all to what crosses it.
func (l *line) isClear(view link) bool {
	return view.delay+view.jitter == 0 && !view.dropped && !l.capped()
}

func (l *line) read(ctx context.Context) {
	var (
		view    link
		memory  = readMemory{current: make([]byte, firstBytes)}
		clock   = l.network.clock
		sleeper = clock.newSleeper()
		receive = receiver(l.src)
	)
	for {
		room := memory.room(l.holding() == 0)
		if l.capped() {
			room = room[:min(len(room), leastRead)] // connections that share a wire take short turns
		}
		n, waited := receive(room)
		memory.used += n
		l.from.sent.Add(int64(n))
		l.to.received.Add(int64(n))
		l.refresh(&view)
		if n > 0 && l.isClear(view) && l.holding() == 0 {
			l.write(net.Buffers{room[:n]})
			continue
		}
		now := clock.now()
		sent := now - waited
		if l.capped() {
			sent = max(l.from.up.occupy(now, n, l.from.Mbit), l.to.down.occupy(now, n, l.to.Mbit))
		}
		l.enqueue(piece{data: room[:n], due: sent + view.transit(), spent: memory.spent})
		memory.spent = nil
		if n == 0 || sleeper.sleepUntil(ctx, sent-capBacklog) != nil || l.awaitRoom(ctx, view) != nil {
			return
		}
	}
}

func (l *line) holding() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held
}

func (l *line) enqueue(p piece) {
	l.mu.Lock()
	l.queue = append(l.queue, p)
	l.held += len(p.data)
	first := len(l.queue) == 1
	l.mu.Unlock()
	if first {
		wait.Nudge(l.arrived)
	}
}

func (l *line) awaitRoom(ctx context.Context, view link) error {
	for l.holding() >= windowBytes+windowRate*int(view.delay.Microseconds()) {
		select {
		case <-l.drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *line) deliver(ctx context.Context) {
	var (
		view    link
		batch   []piece
		buffers net.Buffers
		free    time.Duration // lateness before this time is the receiver's or a fault's doing
		clock   = l.network.clock
		sleeper = clock.newSleeper()
	)
	for {
		due, err := l.awaitPiece(ctx)
		if err != nil || sleeper.sleepUntil(ctx, due) != nil {
			return
		}
		if l.refresh(&view); view.dropped {
			if l.network.cross(ctx, l.from, l.to) != nil {
				return
			}
			free = clock.now()
			continue
		}
		now := clock.now()
		l.network.lateness.add(now - max(due, free))
		batch, buffers = l.takeDue(batch[:0], now), buffers[:0]
		for _, p := range batch {
			if len(p.data) > 0 {
				buffers = append(buffers, p.data)
			}
		}
		l.write(buffers)
		free = clock.now()
		l.release(batch)
		if len(batch[len(batch)-1].data) == 0 {
			l.endStream()
			return
		}
	}
}

// awaitPiece returns when the first piece in the queue is due.
func (l *line) awaitPiece(ctx context.Context) (time.Duration, error) {
	for {
		l.mu.Lock()
		queue := l.queue
		l.mu.Unlock()
		if len(queue) > 0 {
			return queue[0].due, nil
		}
		select {
		case <-l.arrived:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// takeDue stops at the first piece that is not due, so jitter never reorders the stream.
func (l *line) takeDue(batch []piece, now time.Duration) []piece {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 && l.queue[0].due <= now {
		batch = append(batch, l.queue[0])
		l.queue[0] = piece{}
		l.queue = l.queue[1:]
	}
	return batch
}

func (l *line) release(delivered []piece) {
	bytes := 0
	for _, p := range delivered {
		bytes += len(p.data)
		if p.spent != nil {
			slabs.Put(p.spent)
		}
	}
	l.mu.Lock()
	l.held -= bytes
	l.mu.Unlock()
	wait.Nudge(l.drained)
}

// write tells the sender nothing when dst is gone: that news travels back on the opposite line,
// with its delay and its drops.
func (l *line) write(buffers net.Buffers) {
	if _, err := buffers.WriteTo(l.dst); err != nil {
		l.finished()
	}
}

func (l *line) endStream() {
	if socket, ok := l.dst.(*net.TCPConn); ok {
		_ = socket.CloseWrite()
	} else {
		_ = l.dst.Close()
	}
	l.finished()
}
