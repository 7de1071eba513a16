package testcluster

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"tally/client"
	"tally/internal/references/runs"
)

// ClientOnlyOf is a client that reaches only one voter. It needs real sockets.
func (c *Cluster) ClientOnlyOf(user string, home *Node, inOrder bool) *client.Client {
	c.t.Helper()
	settings := c.ClientConfig(user, home)
	settings.InOrder = inOrder
	settings.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		if address != home.Address {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	made, err := client.New(settings)
	c.must(err)
	c.t.Cleanup(made.Close)
	return made
}

// LoseRuns deletes a stopped voter's runs of old references. A link that leads nowhere keeps it from getting any until mend is called.
func (n *Node) LoseRuns() (mend func()) {
	dir := filepath.Join(n.DataDir, runs.Dir)
	n.cluster.must(errors.Join(os.RemoveAll(dir), os.Symlink("nowhere", dir)))
	return func() { n.cluster.must(os.Remove(dir)) }
}
