package testcluster

import (
	"cmp"
	"path/filepath"
	"strings"

	"tally/internal/credentials/pki"
)

// Invite returns the token of a new name. The test must have run tally credentials delegate.
func (c *Cluster) Invite(name string, flags ...string) string {
	c.t.Helper()
	return strings.TrimSpace(c.MustRun(append([]string{"credentials", "invite", name, "--dir", cmp.Or(c.RootDir, c.Dir)}, flags...)...))
}

// JoinNode enrols a learner or a candidate voter, in a folder apart from the operator's. It does not start the node.
func (c *Cluster) JoinNode(name string, role pki.Roles) *Node {
	c.t.Helper()
	n := c.newNode(name, role)
	n.Dir = c.t.TempDir()
	n.DataDir = filepath.Join(n.Dir, "data")
	c.t.Cleanup(func() { // before its folder goes
		n.end()
		delete(c.nodes, name)
	})
	c.MustRun("join", c.Invite(name, "--role", role.String(), "--address", n.Address), n.Dir)
	return n
}

// JoinUser enrols a user, and returns its folder, which is apart from the operator's.
func (c *Cluster) JoinUser(name string, roles pki.Roles) string {
	c.t.Helper()
	folder := c.t.TempDir()
	c.MustRun("join", c.Invite(name, "--role", roles.String()), folder)
	return folder
}
