package tcp

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/lab/packet"
)

func TestAConnectionOverALossyPathMovesToBBRAndCanGoBack(t *testing.T) {
	network, err := packet.New(packet.Config{MTU: 1500, Workers: 1, Late: func(time.Duration) {}, Link: func(_, _ netip.Addr) packet.Link {
		return packet.Link{Delay: 5 * time.Millisecond, Loss: 0.01}
	}})
	if errors.Is(err, unix.EPERM) {
		t.Skip("run this as root, or under `unshare -Ur`:", err)
	}
	logtest.Must(0, err)
	defer network.Close()
	a, b := logtest.Must(network.Add(packet.Address(0), 0)), logtest.Must(network.Add(packet.Address(1), 0))
	var listener net.Listener
	logtest.Must(0, b.Do(func() (err error) {
		listener, err = Listen(t.Context(), packet.Address(1).String()+":0")
		return err
	}))
	defer listener.Close()
	conn := logtest.Must(a.Dial(t.Context(), Dialer(), "tcp", listener.Addr().String()))
	defer conn.Close()
	far := logtest.Must(listener.Accept())
	defer far.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()

	var s Steering
	after := func(m move) (name string) {
		logtest.Must(0, control(conn, func(fd int) error {
			s.make(fd, m)
			name = congestion(fd)
			return nil
		}))
		return name
	}
	usual := after(stay)
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	for chunk := make([]byte, 64<<10); s.usual == "" && !s.refused; {
		s.Steer(conn, len(chunk))
		logtest.Must(conn.Write(chunk))
	}
	if s.refused {
		t.Skip("this host does not allow BBR")
	}
	if moved, renewed, back := after(stay), after(renew), after(toUsual); moved != "bbr" || renewed != "bbr" || back != usual {
		t.Errorf("it went from %s to %s, %s and %s", usual, moved, renewed, back)
	}
}
