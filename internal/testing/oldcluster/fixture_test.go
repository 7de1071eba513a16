package oldcluster_test

import (
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// old is a cluster whose first nodes retain little, and share an archive.
type old struct {
	*testcluster.Cluster
	archive   string
	retaining []string // the flags of those nodes
	payment   client.Command
	receipt   client.Receipt // of the payment, which lies in the first pack
}

// startOld starts the cluster and saves the payment. Nothing is pruned yet.
func startOld(t *testing.T, learners int) *old {
	t.Helper()
	c := newOld(t, learners)
	c.start(t)
	return c
}

func newOld(t *testing.T, learners int) *old {
	t.Helper()
	return newOldWith(t, testcluster.Options{NoNotaries: true, Learners: learners, Horizon: 5 * time.Second})
}

func newOldWith(t *testing.T, options testcluster.Options) *old {
	t.Helper()
	t.Parallel()
	c := &old{Cluster: testcluster.New(t, options), archive: t.TempDir()}
	c.retaining = []string{"--archive", c.archive, "--retain", "1MiB"}
	return c
}

func (c *old) start(t *testing.T) {
	t.Helper()
	nodes := append(c.Voters[:3:3], c.Learners...)
	for _, n := range nodes {
		n.Start(c.retaining...)
	}
	for _, n := range nodes {
		n.AwaitReady()
	}
	c.payment = client.Command{ID: client.NewID(), Opaque: true, Data: []byte("a payment"), Attachment: []byte("its memo")}
	user := c.Client("admin")
	defer user.Close()
	c.receipt = logtest.Must(user.Submit(c.Context(), c.payment))
}

// replace follows the runbook, so the newcomer has no settings of its own.
func (c *old) replace(seat string, outgoing *testcluster.Node, name string) *testcluster.Node {
	newcomer := c.AddNode(name, pki.Voter)
	newcomer.Start()
	c.MustRun("replace", seat, "--with", newcomer.Address)
	outgoing.Kill()
	newcomer.AwaitReady()
	return newcomer
}
