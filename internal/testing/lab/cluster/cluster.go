// Package cluster runs one machine's share of a scenario's nodes as processes of the real tally
// binary, behind the lab's network, and does to them what an operator or an accident would.
//
// It knows every node of the run, but acts only on those of its own machine. Of the others it
// asks nothing but their status.
package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tally/internal/base/wait"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
	"tally/verify"
)

// Config describes a run as one machine sees it.
type Config struct {
	Scenario *scenario.Scenario
	Layout   Layout
	Machine  int
	// Site is the folder that Prepare made for the layout. It is only read.
	Site string
	// Program is the tally binary, and LabBuild says that it has the lab's switches.
	Program   string
	LabBuild  bool
	Workspace *process.Workspace
	// Logs is the folder for the nodes' logs.
	Logs string
	// Archive is where nodes put old segments if the scenario has retention. It may be empty.
	Archive    string
	NoFastPath bool
	TCPOnly    bool
	// Direct leaves the links to the real network; see [Layout.CheckDirect].
	Direct     bool
	Processors Processors
	// LearnersInMemory keeps the learners' files off the disk that the voters use.
	LearnersInMemory bool
	// Profiles is the folder for CPU profiles of the voters and the first learner, or empty.
	Profiles string
	// Crashed is told of a node that ended by itself.
	Crashed func(*Node, error)
}

// Cluster is the nodes of a run and the network among them.
type Cluster struct {
	Config
	Genesis verify.Genesis
	Network *network.Network
	// Device is the interface by which this machine reaches the others, if there are any.
	Device string
	// Nodes is Voters, then Learners, then Notaries. Voters holds the spares too.
	Nodes, Voters, Learners, Notaries []*Node
	// Branches are clients of the cluster, and so not among its Nodes.
	Branches []*Node

	admin, payer config.Party
	operator     *operator.Operator
	clients      map[scenario.Region]*network.Host
	background   sync.WaitGroup

	mu    sync.Mutex
	seats Seats
}

// Start starts this machine's nodes. The caller must call Close, even after an error.
func Start(cfg Config) (*Cluster, error) {
	c := &Cluster{Config: cfg, clients: map[scenario.Region]*network.Host{}}
	var err error
	if _, c.admin, err = site.LoadUser(cfg.Site, site.Admin); err != nil {
		return c, err
	}
	if _, c.payer, err = site.LoadUser(cfg.Site, payer); err != nil {
		return c, err
	}
	if c.Network, err = network.For(cfg.Scenario, ""); err != nil {
		return c, err
	}
	if err := c.Network.RunBeside(cfg.Processors.Regions, cfg.Processors.Learners); err != nil {
		return c, err
	}
	if i := slices.IndexFunc(cfg.Layout.Members, func(m Member) bool { return m.Machine != cfg.Machine }); i >= 0 {
		if c.Device, err = network.DeviceToward(cfg.Layout.Members[i].Address); err != nil {
			return c, err
		}
	}
	c.admin.Dial = c.Network.DialOperator
	c.Genesis, c.operator = c.admin.Genesis, operator.New(c.admin.Transport(nil), c.admin.Genesis, nil, nil)
	for _, region := range scenario.Regions {
		c.clients[region] = &network.Host{Name: "clients-" + string(region)}
		if err := c.Network.Add(c.clients[region], region); err != nil {
			return c, err
		}
	}
	for _, member := range cfg.Layout.Members {
		node := c.newNode(member)
		if member.Role == Branch {
			c.Branches = append(c.Branches, node)
		} else {
			c.Nodes = append(c.Nodes, node)
		}
		if err := c.Network.Add(node.Host, member.Region); err != nil {
			return c, err
		}
	}
	c.Voters, c.Learners, c.Notaries = c.withRole(Voter, Spare), c.withRole(Learner), c.withRole(Notary)
	copy(c.seats.Holders[:], c.Voters)
	for _, node := range Local(c.Nodes) {
		if c.Direct {
			cuts := slices.ContainsFunc(c.Scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.Hold || e.Do == scenario.Isolate })
			if err := c.Network.GoDirect(node.Host, c.Device, cuts); err != nil {
				return c, err
			}
		}
		if err := node.launch(); err != nil {
			return c, fmt.Errorf("start %s: %w", node.Name, err)
		}
	}
	for _, branch := range c.Branches {
		if err := branch.prepareBranch(); err != nil {
			return c, fmt.Errorf("prepare %s: %w", branch.Name, err)
		}
	}
	return c, nil
}

func (c *Cluster) withRole(roles ...Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !slices.Contains(roles, n.Role) })
}

// Local keeps the nodes that run on this machine.
func Local(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.IsLocal() })
}

// Names lists the nodes' names.
func Names(nodes []*Node) []string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// HasClients reports whether this machine sends commands.
func (c *Cluster) HasClients() bool { return slices.Contains(c.Layout.Clients, c.Machine) }

// Clients is the host that stands for all the clients of a region.
func (c *Cluster) Clients(region scenario.Region) *network.Host { return c.clients[region] }

// Client sets up a submitting client in a region.
func (c *Cluster) Client(region scenario.Region) client.Config {
	return client.Config{Credentials: c.payer.Credentials, Dial: c.Network.Dialer(c.clients[region])}
}

// Reader sets up a reader beside one node: a learner by its name, or a seat's holder as "voter:a".
func (c *Cluster) Reader(name string) client.Config {
	node := c.named(name)
	if seat, ok := strings.CutPrefix(name, "voter:"); ok {
		node = c.Holder(scenario.Region(seat))
	}
	return client.Config{Credentials: c.admin.Credentials, Nodes: []string{node.Address}, Alone: true, Dial: network.Beside(node.Host)}
}

func (c *Cluster) named(name string) *Node {
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// AwaitReady waits until this machine's nodes say that they are ready, and if it has the clients, all voters and notaries too.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	var group errgroup.Group
	attending, leave := context.WithCancel(ctx)
	defer leave()
	if c.HasOperator() && c.Scenario.NoNotaries {
		c.background.Go(func() { c.attendFirstStart(attending) })
	}
	// Asking a herd ten times a second would take the processors that it needs to become ready.
	every := max(100*time.Millisecond, time.Duration(len(Local(c.Nodes)))*5*time.Millisecond)
	for _, node := range c.Nodes {
		if node.IsLocal() || c.HasClients() && node.Role != Learner {
			group.Go(func() error {
				if err := Poll(ctx, every, func() error { return node.Serving(ctx, 0) }); err != nil {
					return fmt.Errorf("%s did not become ready: %w", node.Name, err)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	c.operator.Close() // or a connection to each learner would be kept alive throughout the run
	if err == nil && c.HasClients() {
		c.Survey(ctx)
	}
	return err
}

// Close ends this machine's nodes and the network. After SIGQUIT, each log ends with the node's stacks.
func (c *Cluster) Close(signal syscall.Signal) {
	var stopping sync.WaitGroup
	for _, node := range slices.Concat(c.Nodes, c.Branches) {
		if node.service != nil {
			stopping.Go(func() { node.service.Close(signal) })
		}
	}
	stopping.Wait()
	c.background.Wait()
	if c.Network != nil {
		c.Network.Close()
		c.operator.Close()
	}
}

// Poll calls try until it succeeds. If ctx ends first, it returns the last failure that ctx did not cause.
func Poll(ctx context.Context, every time.Duration, try func() error) error {
	var failure error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if wait.Sleep(ctx, every); ctx.Err() != nil {
			return failure
		}
	}
}
