package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/framedrpc"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// poseAsSecondRelease serves, under a learner's credential, a made-up balance with no proof and no other call. It returns its address.
func poseAsSecondRelease(t *testing.T, c *testcluster.Cluster) string {
	ctx, learner := c.Context(), logtest.Must(logtest.Must(config.ReadNode(c.AddNode("poser", pki.Learner).Dir)).Load()).Transport(nil)
	rpc, service := connect.NewServer(), tallyv1.File_tally_v1_ledger_proto.Services().Get(0)
	answer := &tallyv1.GetBalanceResponse{
		Verified: &tallyv1.Verified{Index: 1 << 20, Root: make([]byte, 32)}, Account: &tallyv1.Account{Number: 1, Owner: "alice", Balance: 777},
	}
	rpc.Register(connect.Method{
		Spec: connect.Spec{Procedure: "/" + string(service.FullName()) + "/GetBalance", StreamType: connect.StreamTypeUnary, Schema: service.Methods().ByName("GetBalance")},
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
			return errors.Join(stream.Receive(new(tallyv1.GetBalanceRequest)), stream.Send(answer))
		},
	})
	learner.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(ctx, conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(t, learner, nil)
}

// newProcess is a reader that has learned nothing yet. It is alone, or a voter's balance would hide what it makes of the node's.
func newProcess(t *testing.T, c *testcluster.Cluster, address string) *client.Reader {
	settings := c.ClientConfig("alice")
	settings.Trust, settings.Nodes = logtest.Must(client.NewTrust(c.Genesis)), []string{address}
	settings.Alone = true
	r := logtest.Must(client.NewReader(settings))
	t.Cleanup(r.Close)
	return r
}

func TestOnlyAVoterCanSayThatTheUpgradeIsUnfinished(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Unswitched: true, Clients: []string{"alice"}})
	poser, fresh := poseAsSecondRelease(t, c), client.Freshness{Barrier: true}
	early := newProcess(t, c, poser)
	if _, err := early.Balance(c.Context(), 1, fresh); err != nil {
		t.Errorf("before the switch, a node of the second release must be heard: %v", err)
	}

	c.Await(func() error {
		if out := c.Run("upgrade", "finish", "--leave-learners"); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	for name, r := range map[string]*client.Reader{"a new process": newProcess(t, c, poser), "one from before the switch": early} {
		if b, err := r.Balance(c.Context(), 1, fresh); err == nil {
			t.Errorf("%s skipped the barrier, and read the balance %d", name, b.Balance)
		}
	}
	if s, err := newProcess(t, c, poser).Statement(c.Context(), client.StatementQuery{Account: 1}, client.Freshness{}, nil); err == nil {
		t.Errorf("a statement passed with no proof: %+v", s)
	}
	if out := c.Run("balance", "1", "--node", poser); out.Code == 0 || strings.Contains(out.Stdout, "777") {
		t.Errorf("tally balance took the learner's word: %+v", out)
	}

	for _, n := range c.Voters {
		n.Kill()
	}
	if _, err := newProcess(t, c, poser).Balance(c.Context(), 1, fresh); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no voter to ask, the read gave %v", err)
	}
}
