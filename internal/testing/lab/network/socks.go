package network

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strconv"
	"time"
)

// The part of RFC 1928 that a node uses: CONNECT, with no authentication.
const (
	socksVersion = 5
	socksNoAuth  = 0
	socksConnect = 1
	socksIPv4    = 1
	socksName    = 3
	socksIPv6    = 4
	socksGranted = 0
	socksRefused = 5
)

// cappedSocketBytes keeps the relay's own sockets from hiding a capped link behind megabytes of buffer.
const cappedSocketBytes = 256 << 10

// Proxy serves SOCKS5 on the loopback address for one node, and returns the proxy's URL.
func (n *Network) Proxy(from *Host) (string, error) {
	address, err := n.listen(func(near net.Conn) { n.serveSOCKS(from, near.(*net.TCPConn)) })
	return "socks5://" + address, err
}

func (n *Network) serveSOCKS(from *Host, near *net.TCPConn) {
	address, err := readSOCKSRequest(near)
	if err != nil {
		return
	}
	ctx, stopWatching := untilHangUp(n.ctx, near)
	to, far, err := n.connect(ctx, from, address)
	stopWatching()
	reply := []byte{socksVersion, socksGranted, 0, socksIPv4, 0, 0, 0, 0, 0, 0}
	if err != nil {
		reply[1] = socksRefused
	}
	_, _ = near.Write(reply) // the relay notices a dialer that has left
	if err != nil {
		return
	}
	if from.Mbit > 0 || to.Mbit > 0 {
		_, _ = near.SetReadBuffer(cappedSocketBytes), far.(*net.TCPConn).SetReadBuffer(cappedSocketBytes)
	}
	n.relay(from, near, to, far)
}

func readSOCKSRequest(conn io.ReadWriter) (address string, err error) {
	next := func(n byte) []byte {
		field := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(conn, field)
		}
		return field
	}
	next(next(2)[1]) // the version, and the methods on offer
	if err == nil {
		_, err = conn.Write([]byte{socksVersion, socksNoAuth})
	}
	var host string
	request := next(4)
	switch request[3] {
	case socksIPv4:
		host = net.IP(next(net.IPv4len)).String()
	case socksIPv6:
		host = net.IP(next(net.IPv6len)).String()
	case socksName:
		host = string(next(next(1)[0]))
	}
	if request[0] != socksVersion || request[1] != socksConnect || host == "" {
		return "", errors.New("not a SOCKS5 CONNECT request")
	}
	port := binary.BigEndian.Uint16(next(2))
	return net.JoinHostPort(host, strconv.Itoa(int(port))), err
}

// untilHangUp returns a context that ends if the dialer gives up. Without it, a node that is cut off
// and keeps trying would leave a socket behind for each attempt.
func untilHangUp(ctx context.Context, conn net.Conn) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		_, _ = conn.Read(make([]byte, 1)) // a SOCKS client is silent until it has its reply
	}()
	return ctx, func() {
		_ = conn.SetReadDeadline(time.Now())
		<-done
		_ = conn.SetReadDeadline(time.Time{})
	}
}
