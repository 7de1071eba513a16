package voter_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/voter"
)

// awaitLinks waits until each voter's status gives this for its link to each seat.
func awaitLinks(c *testcluster.Cluster, want func(seat string) (transport string, why voter.Fallback)) {
	c.Await(func() error {
		for _, n := range c.Voters {
			links := n.Status().GetVoter().GetLinks()
			for _, l := range links {
				if transport, why := want(l.GetSeat()); l.GetTransport() != transport || l.GetWhyTcp() != string(why) || transport == "udp" && l.GetPacketsSent() == 0 {
					return fmt.Errorf("%s has the link %v", n.Name, l)
				}
			}
			if len(links) != 2 {
				return fmt.Errorf("%s has %d links", n.Name, len(links))
			}
		}
		return nil
	})
}

func TestWithoutUDPVotersKeepToTCPAndSaySo(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{})
	a, b := c.Node("a"), c.Node("b")
	taken := logtest.Must(net.ListenPacket("udp", b.Address))
	for _, n := range c.Voters {
		n.Start()
	}
	awaitLinks(c, func(seat string) (string, voter.Fallback) {
		if seat == "b" {
			return "tcp", voter.FallbackBlocked
		}
		return "udp", ""
	})
	a.AwaitOwnAlarm("link_on_tcp_b")
	c.Await(func() error {
		table := c.Run("status").Stdout
		if strings.Count(table, "ms on TCP") != 2 {
			return fmt.Errorf("the status does not mark two links:\n%s", table)
		}
		return nil
	})
	c.Fill(100, 1000)

	// Now each quorum needs the link that has no UDP.
	c.Node("c").Kill()
	c.Fill(100, 1000)
	c.Node("c").Start()

	logtest.Must(0, taken.Close())
	a.AwaitCleared("link_on_tcp_b")
	awaitLinks(c, func(string) (string, voter.Fallback) { return "udp", "" })
	c.Fill(100, 1000)
}
