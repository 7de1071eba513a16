// Package memnet is TCP in memory, for tests under testing/synctest. It opens no socket.
package memnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tally/internal/base/wait"
)

// Delay is how long bytes take to arrive. With none, a loop of requests would keep a simulated clock from ever moving.
const Delay = time.Millisecond

// Network joins hosts. Its addresses are IP:PORT.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	conns     map[*conn]*Host
	ports     uint16 // how many have been given out
	closed    bool
	perByte   atomic.Int64 // a duration
}

// New returns a network on which nobody listens.
func New() *Network {
	return &Network{listeners: map[netip.AddrPort]*listener{}, conns: map[*conn]*Host{}}
}

// Narrow limits every connection to so many bytes a second, each way.
func (n *Network) Narrow(rate int) { n.perByte.Store(int64(time.Second) / int64(rate)) }

// Close closes every host.
func (n *Network) Close() { n.shut(&n.closed, func(*Host) bool { return true }) }

func (n *Network) shut(closed *bool, chosen func(*Host) bool) {
	n.mu.Lock()
	*closed = true
	listeners, conns := slices.Collect(maps.Values(n.listeners)), maps.Clone(n.conns)
	n.mu.Unlock()
	for _, l := range listeners {
		if chosen(l.host) {
			_ = l.Close()
		}
	}
	for c, host := range conns {
		if chosen(host) {
			_ = c.Close()
		}
	}
}

// Host owns sockets, as a process does.
type Host struct {
	network *Network
	closed  bool
}

// Host returns a new one.
func (n *Network) Host() *Host { return &Host{network: n} }

// Close closes the host's listeners and connections, and lets it open no more.
func (h *Host) Close() { h.network.shut(&h.closed, func(owner *Host) bool { return owner == h }) }

// Listen takes an address, unless somebody has it. Port 0 takes a new one.
func (h *Host) Listen(_ context.Context, address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = n.newPort(at.Addr())
	}
	switch {
	case n.closed || h.closed:
		return nil, net.ErrClosed
	case n.listeners[at] != nil:
		return nil, failure("listen", at, os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	const backlog = 4096
	n.listeners[at] = &listener{host: h, at: at, queue: make(chan *conn, backlog)}
	return n.listeners[at], nil
}

// DialContext connects to a listener. It is refused where there is none, or that one's queue is full.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if !wait.Sleep(ctx, 2*Delay) {
		return nil, failure("dial", to, ctx.Err())
	}
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	switch {
	case n.closed || h.closed:
		return nil, failure("dial", to, net.ErrClosed)
	case l == nil || len(l.queue) == cap(l.queue):
		return nil, failure("dial", to, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	from := n.newPort(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	there, back := newPipe(), newPipe()
	near, far := &conn{n, from, to, back, there}, &conn{n, to, from, there, back}
	n.conns[near], n.conns[far] = h, l.host
	l.queue <- far
	return near, nil
}

// newPort goes round the upper half of the ports. The caller holds mu.
func (n *Network) newPort(ip netip.Addr) netip.AddrPort {
	n.ports++
	return netip.AddrPortFrom(ip, 1<<15|n.ports)
}

func failure(op string, at netip.AddrPort, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: err}
}

type listener struct {
	host  *Host
	at    netip.AddrPort
	queue chan *conn
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.queue; open {
		return c, nil
	}
	return nil, failure("accept", l.at, net.ErrClosed)
}

func (l *listener) Close() error {
	n := l.host.network
	n.mu.Lock()
	if n.listeners[l.at] == l {
		delete(n.listeners, l.at)
		close(l.queue)
	}
	n.mu.Unlock()
	for c := range l.queue {
		_ = c.Close()
	}
	return nil
}
