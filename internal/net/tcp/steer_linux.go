package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Steer is called before each write of some bytes to conn.
func (s *Steering) Steer(conn net.Conn, bytes int) {
	if !s.due(bytes) {
		return
	}
	if detached, ok := conn.(Detached); ok {
		detached.Control(s.look)
		return
	}
	_ = control(conn, func(fd int) error { // what is not a socket has nothing to steer
		s.look(fd)
		return nil
	})
}

// pacedWindow is what a paced stream of a few MB/s goes on sending while a lost packet crosses a continent.
const pacedWindow = 1 << 20

// Paced is for a connection that carries a steady stream, whose sender slows down by itself when a queue overflows.
// Both ends call it.
func (s *Steering) Paced(conn net.Conn) {
	s.paced = true
	// A low-water mark widens the receive buffer for good. SO_RCVBUF would be cut to rmem_max, and end the kernel's own tuning.
	_ = control(conn, func(fd int) error { // what is not a socket has no buffer
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, pacedWindow)
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

func (s *Steering) look(fd int) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	s.make(fd, s.decide(s.lookedAt, reading{
		sent: info.Data_segs_out, resent: info.Total_retrans, unsent: int(info.Notsent_bytes),
		trip: time.Duration(info.Rtt) * time.Microsecond, quickest: time.Duration(info.Min_rtt) * time.Microsecond,
	}))
}

func (s *Steering) make(fd int, m move) {
	if m == toUsual || m == renew {
		_ = setCongestion(fd, s.usual) // it was allowed before
		s.usual = ""
	}
	if m == toBBR || m == renew {
		usual := congestion(fd)
		err := setCongestion(fd, "bbr")
		if err != nil {
			s.refused = true
			return
		}
		s.usual = usual
	}
}

func congestion(fd int) string {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

func setCongestion(fd int, name string) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
