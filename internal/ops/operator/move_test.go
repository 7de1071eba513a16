package operator_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// relocate gives a stopped node an address that nobody knows.
func relocate(n *testcluster.Node) {
	_, port, _ := net.SplitHostPort(n.Address)
	n.Address = net.JoinHostPort(testcluster.Loopback(), port)
}

func TestOneVoterMovesUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	load, b := c.StartLoad(), c.Voters[1]
	b.Stop()
	relocate(b)
	b.Start("--address", b.Address)
	b.AwaitReady()
	c.AwaitAlarm("b", "voter_moved")
	c.MustFail(exitUnhealthy, []string{"status"}, "tally move b="+b.Address)
	c.MustFail(exitFailed, []string{"replace", "b", "--with", b.Address}, "nothing was changed", "tally move")
	c.MustFail(exitFailed, []string{"replace", "a", "--with", c.Voters[0].Address}, "nothing was changed")
	c.MustFail(exitFailed, []string{"move", "a=" + b.Address}, "tally replace")
	c.MustRun("move", "b="+b.Address)
	c.MustRun("move", "b="+b.Address)
	c.AwaitCleared("voter_moved")
	c.Voters[0].Kill()
	load.Finish(b, c.Voters[2], c.Learners[0])
}

func TestAllThreeVotersMoveAtOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	receipt := mustSave(t, c, "pay Alice")
	move, peers := []string{"move"}, []string{}
	for _, n := range c.Voters {
		n.Stop()
		relocate(n)
		move, peers = append(move, n.Name+"="+n.Address), append(peers, "--peer", n.Address)
	}
	each(c.Voters, func(n *testcluster.Node) { n.Start(append([]string{"--address", n.Address}, peers...)...) })
	c.MustRun(move...)
	for _, n := range c.Voters {
		n.Stop()
		n.Start("--address", n.Address) // The membership is now all that they need.
	}
	each(c.Voters, (*testcluster.Node).AwaitReady)
	mustHold(t, c, c.Voters[0], receipt)
	_, err := c.Client("admin", c.Voters[0]).Submit(c.Context(), opaque("pay Bob"))
	testkit.Must(t, err)
}

func TestARetiredVoterIsRefusedAndToldSo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	retired := c.Voters[2]
	retired.Kill() // It misses its own retirement.
	newcomer := candidate(c, "c2")
	c.MustRun("replace", "c", "--with", newcomer.Address)
	others := []*testcluster.Node{c.Voters[0], c.Voters[1], newcomer, c.Learners[0]}
	receipt := mustSave(t, c, "pay Alice", others...)

	settings, err := config.ReadNode(retired.Dir)
	testkit.Must(t, err)
	party, err := settings.Load()
	testkit.Must(t, err)
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	for _, n := range others {
		for _, protocol := range []string{transport.Peer, transport.Feed, transport.Snapshot, transport.Read} {
			if _, err := party.Transport(nil).Dial(ctx, n.Address, protocol); !strings.Contains(fmt.Sprint(err), "c is retired") {
				t.Errorf("%s answers the retired voter's %s with: %v", n.Name, protocol, err)
			}
		}
	}
	keys := filepath.Join(retired.DataDir, "keys", "signing")
	before, err := os.ReadFile(keys)
	testkit.Must(t, err)
	retired.Start()
	c.AwaitAlarm("c", "voter_retired")
	if size := retired.Status().GetVerifiedIndex(); size > receipt.Index {
		t.Errorf("the retired voter was given the log up to %d", size)
	}
	retired.Stop()
	if after, _ := os.ReadFile(keys); len(after) >= len(before) {
		t.Error("it has kept its signing key")
	}
}
