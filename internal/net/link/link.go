// Package link upgrades a TLS connection to a byte stream over UDP, on which a lost packet or a stalled flow
// delays nothing. Package engine makes every decision; this one gives it sockets, a clock and a timer.
//
// The TLS connection gives the keys and the addresses, and then stays open and idle. When either of the two ends,
// so does the other, so a link ends as soon as its peer's process does, or its peer's certificate is revoked.
//
// Both ends must agree to upgrade a connection, and must have read all that was sent on it. A link does not fall
// back by itself: its caller keeps to TCP until Works is true.
package link

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"tally/internal/net/link/engine"
	"tally/internal/net/transport"
)

// Options tune one end of a link. The zero value suits a stream that can wait a round trip for a lost packet.
type Options struct {
	// Parity spends about a quarter more bytes, where the path has room, so that the peer mends losses at once.
	Parity bool
	// Rate is the bytes a second that the path is taken to carry, until it shows otherwise. The default is 16 MiB.
	Rate float64
	// Buffer bounds the bytes written and not acknowledged, and those received and not read. The default is 4 MiB.
	Buffer int
	// Patience is how long the link may make no progress before it fails. The default is 10 s.
	Patience time.Duration
}

// Status describes the sending half of a link.
type Status = engine.Status

// accepted is the byte by which the accepting end says that its port is open. It is also the protocol's version.
const accepted = 1

const upgradeTimeout = 10 * time.Second

// Dial upgrades a connection that this node dialled, and closes it on failure. Its packets go to the port that
// the connection goes to, so it must not pass through a proxy.
func (e *Endpoint) Dial(secure *transport.Conn, o Options) (*Conn, error) {
	answer := make([]byte, 1)
	_ = secure.SetReadDeadline(time.Now().Add(upgradeTimeout)) // the read finds any error
	_, err := io.ReadFull(secure, answer)
	if err == nil && answer[0] != accepted {
		err = fmt.Errorf("it speaks version %d", answer[0])
	}
	if err != nil {
		_ = secure.Close()
		return nil, fmt.Errorf("%s did not take up a link over UDP: %w", secure.Peer.Name, err)
	}
	return e.open(secure, o, true)
}

// Accept upgrades a connection that this node accepted, and closes it on failure. Its packets come to the
// UDP port with the same address and number as the connection's.
func (e *Endpoint) Accept(secure *transport.Conn, o Options) (*Conn, error) {
	c, err := e.open(secure, o, false)
	if err != nil {
		return nil, err
	}
	if _, err := secure.Write([]byte{accepted}); err != nil {
		c.fail(err)
		return nil, err
	}
	return c, nil
}

func (e *Endpoint) open(secure *transport.Conn, o Options, dialled bool) (*Conn, error) {
	c, err := e.newConn(secure, o, dialled)
	if err == nil {
		err = e.add(c)
	}
	if err != nil {
		_ = secure.Close()
		return nil, fmt.Errorf("open a link over UDP with %s: %w", secure.Peer.Name, err)
	}
	go c.watch()
	c.flushNow()
	return c, nil
}

func (e *Endpoint) newConn(secure *transport.Conn, o Options, dialled bool) (*Conn, error) {
	out, in, err := directions(secure)
	if err != nil {
		return nil, err
	}
	if !dialled {
		out, in = in, out
	}
	local, remote := addressOf(secure.LocalAddr()), addressOf(secure.RemoteAddr())
	c := &Conn{endpoint: e, secure: secure, id: in.ID, readable: newGate(), writable: newGate()}
	for flow := range c.routes {
		r := &c.routes[flow]
		if dialled {
			r.socket, err = e.socket(place{netip.AddrPortFrom(local.Addr(), 0), flow})
			r.to = remote
		} else {
			r.socket, err = e.socket(place{address: local})
		}
		if err != nil {
			return nil, err
		}
	}
	c.dialled, c.send = dialled, c.transmit
	c.due.Store(int64(engine.Never))
	c.engine = engine.New(engine.Config{
		Out: out, In: in, Dialled: dialled, Parity: o.Parity, MaxPacket: maxPacket,
		Rate: cmp.Or(o.Rate, 16<<20), Buffer: cmp.Or(o.Buffer, 4<<20), Patience: cmp.Or(o.Patience, 10*time.Second),
	}, e.now())
	return c, nil
}

// directions derives the ids and secrets of both directions, the dialler's first, from the TLS session (RFC 8446, 7.5).
func directions(secure *transport.Conn) (there, back engine.Direction, err error) {
	const each = 4 + len(engine.Direction{}.Secret)
	material, err := secure.ExportKeys("EXPORTER-tally-link-1", 2*each)
	if err != nil {
		return there, back, err
	}
	direction := func(b []byte) engine.Direction {
		return engine.Direction{ID: binary.BigEndian.Uint32(b), Secret: [32]byte(b[4:])}
	}
	return direction(material), direction(material[each:]), nil
}

// addressOf is not valid for a connection that is not TCP, and no socket is opened there.
func addressOf(a net.Addr) netip.AddrPort {
	tcp, _ := a.(*net.TCPAddr)
	address := tcp.AddrPort()
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
