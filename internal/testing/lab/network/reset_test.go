package network

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"tally/internal/testing/kit"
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
	testkit.Must(r, err)
	t.Cleanup(r.Close)
	testkit.Must(r, r.Add(r.client, "a"))
	testkit.Must(r, r.Add(r.server, "b"))
	testkit.Must(r, r.server.namespace.Do(func() (err error) {
		r.listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", r.server.Address)
		return err
	}))
	defer r.listener.Close()
	r.loseByReset(r.pair(r.Dialer(r.client)))
}

func (r rig) loseByReset(near, far net.Conn) {
	testkit.Must(r, r.Reset(func(_, _ *Host) bool { return false }))
	r.pass(near, far)
	oneWay := func(from, _ *Host) bool { return from == r.client }
	lift := r.Impose(Fault{Links: oneWay, Drop: true})
	_, err := near.Write([]byte("held"))
	testkit.Must(r, err)
	testkit.Must(r, r.Reset(oneWay))
	for _, end := range []net.Conn{near, far} {
		_ = end.SetReadDeadline(time.Now().Add(time.Minute))
		if got, err := io.ReadAll(end); len(got) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			r.Errorf("%q arrived, and then: %v", got, err)
		}
	}
	lift()
}
