package operator_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"tally/internal/ops/operator"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// farConn takes a second over each read.
type farConn struct{ net.Conn }

func (c farConn) Read(p []byte) (int, error) {
	defer time.Sleep(time.Second)
	return c.Conn.Read(p)
}

// Only the operator reaches the notary, and slowly. A survey does not wait for one of which its voter complains.
func TestAnUpgradeHearsOutANotaryOfWhichItsVoterComplains(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		notary, elsewhere := c.Notaries[0], testcluster.Loopback()+":17400"
		notary.Stop()
		notary.Start("--listen", elsewhere)
		c.Voters[0].AwaitOwnAlarm("notary_unreachable")
		settings, admin := c.Party("admin")
		admin.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != notary.Address {
				return c.Dial()(ctx, network, address)
			}
			conn, err := c.Dial()(ctx, network, elsewhere)
			return farConn{conn}, err
		}
		far := operator.New(admin.Transport(nil), admin.Genesis, settings.Voters, nil)
		defer far.Close()
		plan := logtest.Must(far.PlanUpgrade(c.Context()))
		if slices.ContainsFunc(plan.Laggards, func(l operator.Laggard) bool { return l.Reason == "it does not answer" }) {
			t.Errorf("the laggards are %+v", plan.Laggards)
		}
	})
}
