package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/ops/site"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

const needsNotary = "each voter needs a notary"

// callAsAdmin reaches a voter without the tally command, whose own checks would come first.
func callAsAdmin(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) *connect.Client {
	_, admin := c.Party(site.Admin)
	web := admin.Transport(nil).HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	return connect.NewClient(connecthttp.NewTransport(web, "https://"+n.Address))
}

// Both are refused before anything is dialled.
func TestAClusterWithoutNotariesStaysOnLoopback(t *testing.T) {
	t.Parallel()
	const elsewhere = "elsewhere.invalid:7400"
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a := c.Voters[0]
	voter := tallyv1connect.NewAdminServiceClient(callAsAdmin(t, c, a))
	swap := &tallyv1.SwapRequest{Seat: "c", Outgoing: "c", Identity: "c2", Address: elsewhere, Key: make([]byte, len(verify.PublicKey{}))}
	if _, err := voter.Swap(c.Context(), swap); err == nil || !strings.Contains(err.Error(), needsNotary) {
		t.Errorf("a swap to another host: %v", err)
	}
	a.Stop()
	c.MustFail(1, []string{"voter", "--config", a.Dir, "--mark-dir", a.MarkDir, "--address", elsewhere, "--listen", a.Address}, needsNotary)
	a.Start()
	a.AwaitReady()
}

// startWithAVoterElsewhere runs rules 5 without notaries. One voter has restarted at an address that is not listed yet.
// That address counts as another host's, since only "localhost" in small letters does not, and yet it leads to this machine.
func startWithAVoterElsewhere(t *testing.T) (_ *testcluster.Cluster, move []string) {
	c := testcluster.Start(t, testcluster.Options{FifthRules: true, NoNotaries: true})
	moved := c.Voters[2]
	moved.Stop()
	moved.Address = fmt.Sprint("LOCALHOST:", 20000+rand.N(10000))
	moved.Start("--address", moved.Address)
	moved.AwaitReady()
	return c, []string{"move", "c=" + moved.Address}
}

// askToUpgrade does what the last release's tally upgrade finish --no-notaries does.
func askToUpgrade(t *testing.T, c *testcluster.Cluster) error {
	request := &tallyv1.UpgradeRequest{Rules: verify.Rules, MachineVersion: new(ledger.Ledger).Version()}
	_, err := tallyv1connect.NewStateServiceClient(callAsAdmin(t, c, c.Voters[0])).Upgrade(c.Context(), request)
	return err
}

func TestAVoterRefusesToUpgradeAClusterOffLoopbackWithoutNotaries(t *testing.T) {
	t.Parallel()
	c, move := startWithAVoterElsewhere(t)
	c.MustRun(move...)
	c.Await(func() error {
		known := c.Voters[0].Status().GetMemberships()
		if seat := known[len(known)-1].GetSeats()[2]; seat.GetAddress() != c.Voters[2].Address {
			return fmt.Errorf("voter a still lists %v", seat)
		}
		return nil
	})
	testkit.WantMessage(t, askToUpgrade(t, c), needsNotary)
}

func TestAnUpgradedClusterWithoutNotariesListsNoMoveOffLoopback(t *testing.T) {
	t.Parallel()
	c, move := startWithAVoterElsewhere(t)
	c.Await(func() error { return askToUpgrade(t, c) })
	c.Await(func() error {
		if rules := c.Voters[2].Status().GetState().GetRules(); rules != verify.Rules {
			return fmt.Errorf("the voter that has moved runs rules %d", rules)
		}
		return nil
	})
	c.MustFail(1, move, needsNotary)
}
