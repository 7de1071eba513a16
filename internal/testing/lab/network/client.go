package network

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/net/tcp"
)

// clientConn is the connection of a client inside this process. Most such links have no delay and
// never meet a fault, so each direction uses the socket itself until its link first stops being
// clear. From then on it goes through a line, which it reaches over a pipe.
type clientConn struct {
	net.Conn // the socket
	outer    net.Conn
	out, in  way
	// ctx ends the lines, once the connection is closed and its last bytes have been delivered.
	ctx    context.Context
	cancel context.CancelFunc

	mu     sync.Mutex // orders deadlines with the switch to a line
	closed atomic.Bool
	sent   chan struct{} // closed when the outgoing line has finished
}

// way is one direction of a clientConn.
type way struct {
	*line
	// clearUnder is the last conditions under which the link was found clear.
	clearUnder     atomic.Pointer[conditions]
	lined          atomic.Bool
	socketDeadline func(time.Time) error
}

func (n *Network) newClientConn(client, server *Host, socket net.Conn) *clientConn {
	outer, inner := net.Pipe()
	c := &clientConn{Conn: socket, outer: outer, sent: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(n.ctx)
	context.AfterFunc(c.ctx, func() { _, _ = socket.Close(), inner.Close() })
	c.out.line, c.out.socketDeadline = n.newLine(client, inner, server, socket, func() { close(c.sent) }), socket.SetWriteDeadline
	c.in.line, c.in.socketDeadline = n.newLine(server, socket, client, inner, func() {}), socket.SetReadDeadline
	return c
}

// direct reports whether the socket itself may be used.
func (w *way) direct() bool {
	if w.lined.Load() {
		return false
	}
	if w.clearUnder.Load() == w.network.current.Load() {
		return true
	}
	view := w.network.link(w.from, w.to)
	if !w.isClear(view) {
		return false
	}
	w.clearUnder.Store(view.under)
	return true
}

func (c *clientConn) useLine(w *way) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !w.lined.Swap(true) {
		_ = w.socketDeadline(time.Time{}) // deadlines are the pipe's business now
		w.start(c.ctx)
	}
}

func (c *clientConn) Write(p []byte) (int, error) {
	if c.out.direct() {
		return c.Conn.Write(p)
	}
	c.useLine(&c.out)
	return c.outer.Write(p)
}

// OfferTCP implements [tcp.Offerer].
func (c *clientConn) OfferTCP(p []byte) int {
	if !c.out.direct() {
		return 0
	}
	return tcp.Offer(c.Conn, p)
}

func (c *clientConn) Read(p []byte) (int, error) {
	if !c.in.lined.Load() {
		n, err := c.Conn.Read(p)
		switch {
		case c.closed.Load():
			return 0, net.ErrClosed
		case c.in.direct() || errors.Is(err, os.ErrDeadlineExceeded):
			c.in.from.sent.Add(int64(n))
			return n, err
		}
		// What was just read, be it the end of the stream, has yet to cross the link.
		c.in.src = io.MultiReader(bytes.NewReader(bytes.Clone(p[:n])), c.Conn)
		c.useLine(&c.in)
	}
	return c.outer.Read(p)
}

// Close reaches the peer as data would: late, or not at all.
func (c *clientConn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	if c.out.direct() {
		c.cancel()
		return c.outer.Close()
	}
	c.useLine(&c.out)
	go func() {
		select {
		case <-c.sent:
			c.cancel()
		case <-c.ctx.Done():
		}
	}()
	_ = c.Conn.SetReadDeadline(time.Now()) // ends a Read that waits on the socket
	return c.outer.Close()
}

func (c *clientConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *clientConn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.in, c.outer.SetReadDeadline, t)
}

func (c *clientConn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.out, c.outer.SetWriteDeadline, t)
}

func (c *clientConn) setDeadline(w *way, onPipe func(time.Time) error, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := onPipe(t); err != nil || w.lined.Load() {
		return err
	}
	return w.socketDeadline(t)
}
