package network

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"tally/internal/testing/lab/scenario"
)

func TestAResetLosesWhatADropHeldBack(t *testing.T) {
	r := newRig(t, 0)
	near, far := r.pair(r.socks())
	r.loseByReset(near, far)
}

func TestAResetEndsConnectionsOfRealPackets(t *testing.T) {
	if _, err := exec.LookPath("ss"); err != nil || os.Geteuid() != 0 {
		t.Skip("this needs root, and the program ss")
	}
	r := rig{T: t, client: &Host{Address: NodeAddress(0, 7400)}, server: &Host{Address: NodeAddress(1, 7400)}}
	var err error
	r.Network, err = For(&scenario.Scenario{Network: scenario.Network{MTU: 1500}}, "")
	r.ok(err)
	t.Cleanup(r.Close)
	r.ok(r.Add(r.client, "a"))
	r.ok(r.Add(r.server, "b"))
	r.ok(r.server.namespace.Do(func() (err error) {
		r.listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", r.server.Address)
		return err
	}))
	defer r.listener.Close()
	r.loseByReset(r.pair(r.Dialer(r.client)))
}

func (r rig) loseByReset(near, far net.Conn) {
	r.ok(r.Reset(func(_, _ *Host) bool { return false }))
	r.pass(near, far)
	oneWay := func(from, _ *Host) bool { return from == r.client }
	lift := r.Impose(Fault{Links: oneWay, Drop: true})
	_, err := near.Write([]byte("held"))
	r.ok(err)
	r.ok(r.Reset(oneWay))
	for _, end := range []net.Conn{near, far} {
		_ = end.SetReadDeadline(time.Now().Add(time.Minute))
		if got, err := io.ReadAll(end); len(got) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			r.Errorf("%q arrived, and then: %v", got, err)
		}
	}
	lift()
}
