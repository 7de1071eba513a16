// Package servertest runs a real cluster inside a test, with a state machine of your own.
//
// Three voters, a, b and c, their notaries and any learners run in the test's process, with TLS, sockets on the loopback
// network, and folders that the test removes. It needs Linux, as nodes do.
package servertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	tallynode "tally/internal/node"
	"tally/internal/ops/cli"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/machine"
	"tally/server"
)

// patience bounds every wait. It is long, so that only a real stall fails a test on a busy machine.
const patience = 2 * time.Minute

// Options describes a cluster.
type Options struct {
	MachineName string
	Machine     machine.Factory
	// Learners are named learner-1, learner-2, and so on.
	Learners int
	// Clients are users with the client role. "admin" is always there. It is the issuer, and may read everything.
	Clients []string
}

// Cluster ends with its test. Call its methods from the test's goroutine; its clients may be used from any.
type Cluster struct {
	t        testing.TB
	program  cli.Program
	dir      string
	nodes    map[string]*node
	names    []string // of the voters and learners
	operator *operator.Operator
}

type node struct {
	settings server.Settings
	stop     func() error // nil while it is down
}

// Start makes a cluster, and returns once all its nodes are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, program: cli.Program{MachineName: options.MachineName, Machine: options.Machine}, dir: t.TempDir(), nodes: map[string]*node{}}
	c.layOut(options)
	for name := range c.nodes {
		c.launch(name, options.Machine)
	}
	for _, name := range c.names {
		c.AwaitReady(name)
	}
	return c
}

func (c *Cluster) layOut(options Options) {
	// Outgoing connections take their ports from 127.0.0.1, so on another address a port stays free while its node is down.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 2+rand.N(253)) //nolint:gosec // It only keeps tests apart.
	add := func(name string) site.Node {
		c.names = append(c.names, name)
		return site.Node{Name: name, Address: fmt.Sprintf("%s:%d", host, 17400+len(c.names))}
	}
	plan := site.Plan{Machine: options.MachineName, Clients: options.Clients, Voters: []site.Node{add("a"), add("b"), add("c")}}
	for i := range options.Learners {
		plan.Learners = append(plan.Learners, add(fmt.Sprintf("learner-%d", i+1)))
	}
	all := slices.Clone(c.names)
	plan.Notaries = site.Notaries{}
	for _, voter := range plan.Voters {
		all = append(all, site.NotaryName(voter.Name))
		plan.Notaries[voter.Name] = fmt.Sprintf("%s:%d", host, 17400+len(all))
	}
	_, err := site.Init(c.dir, plan)
	c.must(err)
	marks, err := os.MkdirTemp("/dev/shm", "tally-test-")
	c.must(err)
	settings, admin, err := site.LoadUser(c.dir, site.Admin)
	c.must(err)
	c.operator = operator.New(admin.Transport(nil), admin.Genesis, settings.Voters, settings.Learners)
	c.t.Cleanup(func() {
		c.operator.Close()
		for _, name := range all {
			c.Stop(name)
		}
		_ = os.RemoveAll(marks)
	})
	for _, name := range all {
		n := new(node)
		n.settings, err = server.ReadSettings(c.NodeDir(name))
		c.must(err)
		n.settings.MarkDir, c.nodes[name] = filepath.Join(marks, name), n
	}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// Nodes lists the names of the voters, and then of the learners. The notaries run no state machine, and are left out.
func (c *Cluster) Nodes() []string { return append([]string(nil), c.names...) }

// Address is where a node is reached.
func (c *Cluster) Address(name string) string { return c.nodes[name].settings.Address }

// NodeDir is a node's folder, as tally init makes it.
func (c *Cluster) NodeDir(name string) string { return site.NodeDir(c.dir, name) }

// UserDir is a user's folder.
func (c *Cluster) UserDir(user string) string { return site.UserDir(c.dir, user) }

func (c *Cluster) launch(name string, factory machine.Factory) {
	n, ended := c.nodes[name], make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	go func() {
		ended <- server.Run(ctx, server.Config{Settings: n.settings, MachineName: c.program.MachineName, Machine: factory, Logger: logger})
	}()
	n.stop = func() error {
		cancel()
		return <-ended
	}
}

// Stop stops a node cleanly, unless it is down.
func (c *Cluster) Stop(name string) {
	c.t.Helper()
	if n := c.nodes[name]; n != nil && n.stop != nil {
		stop := n.stop
		n.stop = nil
		if err := stop(); errors.Is(err, tallynode.ErrStuck) { // A test may well make its machine hang.
			c.t.Logf("node %s: %v", name, err)
		} else if err != nil {
			c.t.Errorf("node %s: %v", name, err)
		}
	}
}

// Restart starts a node again, with this or another build of the state machine. It does not wait for it.
// From then on, Run uses that build too.
func (c *Cluster) Restart(name string, factory machine.Factory) {
	c.t.Helper()
	c.Stop(name)
	c.program.Machine = factory
	c.launch(name, factory)
}

// AwaitReady waits until a voter votes, or a learner serves.
func (c *Cluster) AwaitReady(name string) {
	c.t.Helper()
	ctx := c.context()
	c.must(operator.Await(ctx, func() error { return c.operator.Probe(ctx, c.Address(name), operator.Ready) }))
}

// Alarms gives the detail of each alarm that a running node has raised, by its code.
func (c *Cluster) Alarms(name string) map[string]string {
	c.t.Helper()
	ctx, alarms := c.context(), map[string]string{}
	c.must(operator.Await(ctx, func() error {
		status, err := c.operator.Status(ctx, c.Address(name))
		for _, alarm := range status.GetAlarms() {
			alarms[alarm.GetCode()] = alarm.GetDetail()
		}
		return err
	}))
	return alarms
}

// Client returns a user's client, which reads from the voters. If nodes are named, it reads from those alone and takes their word.
func (c *Cluster) Client(user string, readFrom ...string) *client.Client {
	c.t.Helper()
	_, party, err := site.LoadUser(c.dir, user)
	c.must(err)
	trust, err := client.NewTrust(party.Genesis)
	c.must(err)
	settings := client.Config{Trust: trust, Credentials: party.Credentials, Alone: len(readFrom) > 0, Unproved: len(readFrom) > 0}
	for _, name := range readFrom {
		settings.Nodes = append(settings.Nodes, c.Address(name))
	}
	made, err := client.New(settings)
	c.must(err)
	c.t.Cleanup(made.Close)
	return made
}

// Run runs a tally command as the admin, such as "upgrade", "finish". It returns all that was printed, and the exit code.
func (c *Cluster) Run(args ...string) (output string, code int) {
	var out bytes.Buffer
	args = append([]string{"--connection", c.UserDir(site.Admin), "--timeout", patience.String()}, args...)
	code = c.program.Main(c.t.Context(), args, strings.NewReader(""), &out, &out)
	return out.String(), code
}
