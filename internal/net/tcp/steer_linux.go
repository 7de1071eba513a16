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

func (s *Steering) look(fd int) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	s.make(fd, s.decide(s.lookedAt, reading{
		resent: info.Total_retrans, unsent: int(info.Notsent_bytes),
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
