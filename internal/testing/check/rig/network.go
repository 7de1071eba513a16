package rig

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// link is one direction between two nodes, by their addresses.
type link struct{ from, to string }

// network is a SOCKS5 proxy for each node, which delays and holds bytes. It connects only to the cluster's nodes.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	nodes   map[string]bool
	cuts    map[link]int
	delays  map[link]time.Duration
	open    map[io.Closer]link
	closed  bool
}

func newNetwork() *network {
	n := &network{nodes: map[string]bool{}, cuts: map[link]int{}, delays: map[link]time.Duration{}, open: map[io.Closer]link{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.changed.Broadcast()
}

// join returns the address of the proxy for the node at this address.
func (n *network) join(host, address string) (string, error) {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return "", err
	}
	n.change(func() { n.nodes[address], n.open[listener] = true, link{} })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(address, conn)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) close() {
	n.change(func() {
		n.closed = true
		for c := range n.open {
			c.Close()
		}
	})
}

// cut holds all bytes on the links, and closes nothing. Healing with reset loses the held bytes with their connections.
func (n *network) cut(links []link) (heal func(reset bool)) {
	n.change(func() {
		for _, l := range links {
			n.cuts[l]++
		}
	})
	return func(reset bool) {
		n.change(func() {
			for _, l := range links {
				n.cuts[l]--
				for c, of := range n.open {
					if reset && (of == l || of == link{l.to, l.from}) {
						c.Close()
					}
				}
			}
		})
	}
}

// slow adds a delay to the links, or takes it off if it is negative.
func (n *network) slow(links []link, delay time.Duration) {
	n.change(func() {
		for _, l := range links {
			n.delays[l] += delay
		}
	})
}

func (n *network) waitUncut(l link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[l] > 0 && !n.closed {
		n.changed.Wait()
	}
}

func (n *network) serve(from string, caller net.Conn) {
	defer caller.Close()
	to, ok := readConnect(caller)
	n.mu.Lock()
	ok = ok && n.nodes[to] && !n.closed
	n.open[caller] = link{from, to}
	n.mu.Unlock()
	defer n.change(func() { delete(n.open, caller) })
	if !ok {
		return
	}
	n.waitUncut(link{from, to})
	reply := []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}
	callee, err := net.DialTimeout("tcp", to, 5*time.Second)
	if err != nil {
		reply[1] = 5 // refused
		_, _ = caller.Write(reply)
		return
	}
	defer callee.Close()
	if _, err := caller.Write(reply); err == nil {
		go n.carry(link{to, from}, callee, caller)
		n.carry(link{from, to}, caller, callee)
	}
}

// readConnect takes a SOCKS5 greeting and a request for an IPv4 address.
func readConnect(conn net.Conn) (string, bool) {
	var b [257]byte
	read := func(n int) bool {
		_, err := io.ReadFull(conn, b[:n])
		return err == nil
	}
	if !read(2) || !read(int(b[1])) {
		return "", false
	}
	if _, err := conn.Write([]byte{5, 0}); err != nil || !read(10) || b[3] != 1 {
		return "", false
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[4:8])), binary.BigEndian.Uint16(b[8:10])).String(), true
}

// carry copies one direction. The end of the stream is held back by a cut too.
func (n *network) carry(l link, source, sink net.Conn) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 256)
	go func() {
		defer close(pieces)
		buffer := make([]byte, 32<<10)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			n.mu.Lock()
			delay := n.delays[l]
			n.mu.Unlock()
			pieces <- piece{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		n.waitUncut(l)
		_, _ = sink.Write(p.data) // if the sink is gone, the other direction ends and closes the source
	}
	n.waitUncut(l)
	sink.Close()
}
