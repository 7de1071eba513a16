package cluster

import (
	"context"
	"path/filepath"
	"syscall"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
)

// prepareBranch makes a branch's folder. Its process stays down until StartBranch.
func (n *Node) prepareBranch() (err error) {
	c := n.cluster
	n.dir = filepath.Join(c.Workspace.Dir, n.Name)
	if len(c.Branches) > fewLearners { // Their syncs would slow the voters'.
		n.dir = filepath.Join(c.Workspace.MemoryDir, "nodes", n.Name)
	}
	if err := copyFolder(context.Background(), site.UserDir(c.Site, n.Name), n.dir); err != nil {
		return err
	}
	settings, err := config.ReadConnection(n.dir)
	if err == nil {
		_, n.owner, err = site.LoadUser(c.Site, n.Name)
	}
	if err == nil && !c.Network.HasPackets() {
		settings.Proxy, err = c.Network.Proxy(n.Host)
	}
	if err != nil {
		return err
	}
	n.service = &process.Service{
		Program: c.Program, Start: n.Host.Start, Log: filepath.Join(c.Logs, n.Name+".log"), Nice: learnerNice,
		Args:    []string{"branch", "--connection", n.dir, "--data", filepath.Join(n.dir, "data"), "--listen", n.Address},
		Crashed: func(err error) { c.Crashed(n, err) },
	}
	if len(c.Branches) >= herd { // They all wake at each state hash.
		n.service.Idle, n.service.TimerSlack, n.service.Env = true, herdSlack, []string{"GOMAXPROCS=1"}
	}
	if c.Scenario.Branches.NoMemos {
		n.service.Args = append(n.service.Args, "--no-memos")
	}
	return jsonfile.Write(filepath.Join(n.dir, config.ConnectionFile), settings, 0o600)
}

// StartBranch starts a branch for the first time, or after KillBranch.
func (n *Node) StartBranch() error { return n.service.Release() }

// KillBranch ends its process at once.
func (n *Node) KillBranch() { n.service.Hold(syscall.SIGKILL) }

// BranchReader sets up a reader beside a branch, with the credential of its owner.
func (c *Cluster) BranchReader(owner int) client.Config {
	n := c.Branches[owner]
	return client.Config{Credentials: n.owner.Credentials, Branches: []string{n.Address}, Alone: true, Dial: network.Beside(n.Host)}
}
