package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection. Its Write never waits: TLS holds a mutex meanwhile,
// and a simulated clock stands still while any goroutine waits for a mutex.
type conn struct {
	network       *Network
	local, remote netip.AddrPort
	in, out       *pipe
}

// pipe is one direction of a connection.
type pipe struct {
	mu      sync.Mutex
	changed chan struct{} // closed and replaced whenever the reader should look again
	pieces  []piece

	readerGone, writerGone      time.Time // when the other end learns of it; zero while that end is open
	readDeadline, writeDeadline time.Time
}

type piece struct {
	data    []byte // nil ends the stream
	arrives time.Time
}

func newPipe() *pipe { return &pipe{changed: make(chan struct{})} }

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	close(p.changed)
	p.changed = make(chan struct{})
}

func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case !p.readerGone.IsZero():
			return 0, failure("read", c.remote, net.ErrClosed)
		case passed(p.readDeadline):
			return 0, failure("read", c.remote, os.ErrDeadlineExceeded)
		case len(p.pieces) == 0 || !passed(p.pieces[0].arrives):
			p.await()
		case p.pieces[0].data == nil:
			return 0, io.EOF
		default:
			return p.take(b), nil
		}
	}
}

// await lets go of the mutex until the pipe changes, a piece arrives or the deadline passes.
func (p *pipe) await() {
	until, changed := p.readDeadline, p.changed
	if len(p.pieces) > 0 && (until.IsZero() || p.pieces[0].arrives.Before(until)) {
		until = p.pieces[0].arrives
	}
	p.mu.Unlock()
	defer p.mu.Lock()
	var due <-chan time.Time
	if !until.IsZero() {
		due = time.After(time.Until(until))
	}
	select {
	case <-changed:
	case <-due:
	}
}

func (p *pipe) take(b []byte) (taken int) {
	for taken < len(b) && len(p.pieces) > 0 && p.pieces[0].data != nil && passed(p.pieces[0].arrives) {
		first := &p.pieces[0]
		n := copy(b[taken:], first.data)
		if taken, first.data = taken+n, first.data[n:]; len(first.data) == 0 {
			*first, p.pieces = piece{}, p.pieces[1:]
		}
	}
	return taken
}

func (c *conn) Write(b []byte) (n int, err error) {
	p := c.out
	p.change(func() {
		switch {
		case !p.writerGone.IsZero():
			err = failure("write", c.remote, net.ErrClosed)
		case passed(p.writeDeadline):
			err = failure("write", c.remote, os.ErrDeadlineExceeded)
		case passed(p.readerGone):
			err = failure("write", c.remote, os.NewSyscallError("write", syscall.EPIPE))
		case len(b) > 0:
			n = len(b)
			p.put(bytes.Clone(b), time.Duration(c.network.perByte.Load()))
		}
	})
	return n, err
}

// put sends bytes that take so long each.
func (p *pipe) put(b []byte, perByte time.Duration) {
	arrives, packet := time.Now().Add(Delay), len(b)
	if last := len(p.pieces) - 1; last >= 0 && p.pieces[last].arrives.After(arrives) {
		arrives = p.pieces[last].arrives
	}
	if perByte > 0 {
		packet = 8 << 10
	}
	for data := range slices.Chunk(b, packet) {
		arrives = arrives.Add(time.Duration(len(data)) * perByte)
		p.pieces = append(p.pieces, piece{data, arrives})
	}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	_, open := c.network.conns[c]
	delete(c.network.conns, c)
	c.network.mu.Unlock()
	if !open {
		return failure("close", c.remote, net.ErrClosed)
	}
	heard := time.Now().Add(Delay)
	c.in.change(func() { c.in.readerGone, c.in.pieces = heard, nil })
	c.out.change(func() { c.out.writerGone, c.out.pieces = heard, append(c.out.pieces, piece{arrives: heard}) })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // It cannot fail.
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}
