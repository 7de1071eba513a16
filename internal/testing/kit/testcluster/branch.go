package testcluster

import (
	"os"

	"tally/client"
	"tally/internal/credentials/pki"
)

// AddBranch returns a branch with the credential in a user's folder. It does not start it.
func (c *Cluster) AddBranch(name, userDir string) *Node {
	c.t.Helper()
	n := c.newNode(name, pki.Client)
	n.userDir = userDir
	c.must(os.MkdirAll(n.Dir, 0o700))
	return n
}

// ReaderAt returns a reader that asks only one branch, and is closed when the test ends.
func (c *Cluster) ReaderAt(user string, n *Node) *client.Reader {
	c.t.Helper()
	settings := c.ClientConfig(user)
	settings.Branches, settings.Alone = []string{n.Address}, true
	r, err := client.NewReader(settings)
	c.must(err)
	c.t.Cleanup(r.Close)
	return r
}
