//go:build !linux

package link

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"tally/internal/net/link/engine"
)

// maxPacket keeps to what needs no probing, since these sockets would fragment a probe that is too long.
const maxPacket = engine.BasePacket

// socket sends and receives one packet at a time.
type socket struct{ *net.UDPConn }

func newSocket(udp *net.UDPConn) (*socket, error) { return &socket{udp}, nil }

// send ignores errors. A packet that the kernel refuses is lost like any other.
func (s *socket) send(to netip.AddrPort, size int, packets []byte) {
	for packet := range slices.Chunk(packets, size) {
		_, _ = s.WriteToUDPAddrPort(packet, to)
	}
}

// receive gives take all that comes, until the socket is closed. Its times count from started.
func (s *socket) receive(started time.Time, take func([]datagram)) {
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := s.ReadFromUDPAddrPort(buffer)
		switch {
		case err == nil:
			take([]datagram{{packets: buffer[:n], size: n, from: from, arrived: time.Since(started)}})
		case errors.Is(err, net.ErrClosed):
			return
		}
	}
}
