// Package testcluster starts real clusters for tests: a process for each node, with TLS, sockets and disks.
// Inside [Simulate] the nodes share the test's process instead, with a simulated clock and network.
//
// Nothing is built. A test binary that imports this package acts as the tally command when it is started
// under that name, so the nodes run the code under test, with the race detector if the test has it.
// Since that takes in the whole product, import it from an external test package (package x_test).
package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/cli"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/memnet"
	"tally/ledger"
	"tally/verify"
)

func init() {
	if filepath.Base(os.Args[0]) == "tally" {
		var program cli.Program
		program, os.Args = programFor(os.Args)
		os.Exit(program.Process())
	}
}

// AsReleased is a node's flag. Without it, a test's node takes commands under every cluster version, so that tests can make old data.
const AsReleased = "--test-as-released"

// programFor returns the program that a command line asks for, and the arguments that are left for it.
func programFor(args []string) (cli.Program, []string) {
	program := cli.Program{MachineName: ledger.Name, Machine: ledger.Factory, ServeOutdated: !slices.Contains(args, AsReleased)}
	build, rest, found := counter.FromArguments(args)
	if found {
		program.MachineName, program.Machine = counter.Name, build.Factory
	}
	return program, slices.DeleteFunc(rest, func(arg string) bool { return arg == AsReleased })
}

// Patience bounds every wait. It is long, so that only a real stall fails a test on a busy machine.
const Patience = 2 * time.Minute

// Options describes a cluster. The zero value is three voters, a, b and c, each with its notary.
type Options struct {
	Learners int      // named learner-1, learner-2, ...
	Clients  []string // users with the client role; "admin" is always there, and is the issuer
	Horizon  time.Duration
	Machine  string   // the genesis file's; for counter.Name, give the nodes a counter.Flag
	Args     []string // more flags for every node
	// NoNotaries is for tests of what only a cluster without them does, such as waiting for an operator after a power cut.
	NoNotaries bool
	// Unattended leaves it to the test to resume such a cluster at its first start.
	Unattended bool
	// Unswitched gives it a genesis like one of the second release, so that it runs rules 1, with no notaries, until its upgrade is finished.
	Unswitched bool
	// SecondRules gives it a genesis like one of the third release, so that it runs rules 2, with no notaries, until its upgrade is finished.
	SecondRules bool
	// ThirdRules gives it a genesis like one of 9981875a, so that it runs rules 3, with no notaries, until its upgrade is finished.
	ThirdRules bool
	// FourthRules gives it a genesis like one of e0dc65d7, so that it runs rules 4 until its upgrade is finished.
	FourthRules bool
	// FifthRules gives it a genesis like one of 8b2565ed, so that it runs rules 5 until its upgrade is finished.
	FifthRules bool
	// SixthRules gives it a genesis like one of 02f908de, so that it runs rules 6 until its upgrade is finished.
	SixthRules bool
}

// Cluster is a cluster that ends with its test. Call its methods from the test's goroutine.
type Cluster struct {
	Dir      string // as tally init makes it
	RootDir  string // where the root key is, if the test has moved it out of Dir
	Genesis  verify.Genesis
	Voters   []*Node // the first three
	Notaries []*Node // theirs, in the same order
	Learners []*Node
	Operator *operator.Operator // as the admin

	t       testing.TB
	host    string
	markDir string
	args    []string
	nodes   map[string]*Node
	network *memnet.Network // nil outside Simulate

	unattended bool
	begun      verify.ClusterID // the newest cluster whose first start has had its operator
	attended   chan struct{}    // closed once that operator has finished
}

// Start makes a cluster, starts its nodes and waits as [Cluster.AwaitFounded] does.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	for _, n := range slices.Concat(c.Voters, c.Learners) {
		n.Start()
	}
	c.AwaitFounded()
	return c
}

// New makes a cluster and starts nothing. It waits while too many tests have one.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	network := networkOf(t)
	if network == nil {
		awaitPlace(t)
	}
	c := &Cluster{network: network, Dir: t.TempDir(), t: t, host: Loopback(), markDir: MemoryDir(t), args: options.Args, unattended: options.Unattended, nodes: map[string]*Node{}}
	plan := site.Plan{Clients: options.Clients, Horizon: options.Horizon, Machine: options.Machine, Nonce: options.nonce()}
	for _, name := range []string{"a", "b", "c"} {
		n := c.newNode(name, pki.Voter)
		c.Voters, plan.Voters = append(c.Voters, n), append(plan.Voters, site.Node{Name: name, Address: n.Address})
	}
	for i := range options.Learners {
		n := c.newNode(fmt.Sprintf("learner-%d", i+1), pki.Learner)
		c.Learners, plan.Learners = append(c.Learners, n), append(plan.Learners, site.Node{Name: n.Name, Address: n.Address})
	}
	if !options.NoNotaries && !options.Unswitched && !options.SecondRules && !options.ThirdRules {
		c.unattended, plan.Notaries = true, site.Notaries{}
		for _, voter := range c.Voters {
			n := c.newNode(site.NotaryName(voter.Name), pki.Notary)
			c.Notaries, plan.Notaries[voter.Name], voter.firstNotary = append(c.Notaries, n), n.Address, n
		}
	}
	plan.NoNotaries = plan.Notaries == nil
	_, err := site.Init(c.Dir, plan)
	c.must(err)
	c.Reload()
	t.Cleanup(c.end)
	return c
}

// nonce is like that of the earlier release which the options name, or zero.
func (o Options) nonce() (nonce verify.Hash) {
	switch {
	case o.Unswitched:
		copy(nonce[:], "\x01")
	case o.SecondRules:
		copy(nonce[:], "rules 2\n")
	case o.ThirdRules:
		copy(nonce[:], "rules 2\nrules 3\n")
	case o.FourthRules:
		copy(nonce[:], "rules 2\nrules 3\nand 4\n")
	case o.FifthRules:
		copy(nonce[:], "rules 2\nrules 3\nand 4\n& 5\n")
	case o.SixthRules:
		copy(nonce[:], "rules 2\nborn in \x06")
	}
	return nonce
}

// Loopback returns a random address of 127.0.0.0/8. Outgoing connections take their ports from 127.0.0.1, so
// on this address a port stays free for as long as its node is down.
func Loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 2+rand.N(253))
}

// MemoryDir returns a memory-backed folder that is deleted when the test ends.
func MemoryDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "tally-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) newNode(name string, role pki.Roles) *Node {
	dir := site.NodeDir(c.Dir, name)
	n := &Node{
		Name: name, Address: net.JoinHostPort(c.host, fmt.Sprint(17400+len(c.nodes))), Dir: dir, DataDir: filepath.Join(dir, "data"),
		MarkDir: filepath.Join(c.markDir, name), role: role, cluster: c,
	}
	c.nodes[name] = n
	return n
}

func (c *Cluster) end() {
	c.Operator.Close()
	for _, n := range c.nodes {
		n.end()
	}
	c.keepIfFailed()
}

// keepIfFailed copies a failed test's cluster, with its nodes' logs and data, into the folder that TALLY_KEEP_FAILED names.
func (c *Cluster) keepIfFailed() {
	parent := os.Getenv("TALLY_KEEP_FAILED")
	if parent == "" || !c.t.Failed() {
		return
	}
	kept := filepath.Join(parent, c.t.Name(), filepath.Base(c.Dir))
	err := errors.Join(os.MkdirAll(filepath.Dir(kept), 0o700), exec.CommandContext(context.Background(), "cp", "-a", c.Dir, kept).Run())
	c.t.Logf("the cluster's folder is kept in %s (errors: %v)", kept, err)
}

// Node returns the node with this name.
func (c *Cluster) Node(name string) *Node { return c.nodes[name] }

// AddNode issues the folder of a learner, a notary or a candidate voter. It does not start the node.
func (c *Cluster) AddNode(name string, role pki.Roles) *Node {
	c.t.Helper()
	n := c.newNode(name, role)
	c.issue(site.Holder{Identity: pki.Identity{Name: name, Roles: role}, Address: n.Address})
	return n
}

// PlanVoter returns a voter whose folder some command is going to make.
func (c *Cluster) PlanVoter(name string) *Node { return c.newNode(name, pki.Voter) }

// PlanNotary does the same for such a voter's notary.
func (c *Cluster) PlanNotary(voter string) *Node {
	return c.newNode(site.NotaryName(voter), pki.Notary)
}

// Reload takes up a new genesis in the admin's folder.
func (c *Cluster) Reload() {
	c.t.Helper()
	if c.Operator != nil {
		c.Operator.Close()
	}
	settings, admin := c.Party(site.Admin)
	c.Genesis, c.Operator = admin.Genesis, operator.New(admin.Transport(nil), admin.Genesis, settings.Voters, settings.Learners)
}

// AddUser issues a user's folder.
func (c *Cluster) AddUser(name string, roles pki.Roles) {
	c.t.Helper()
	c.issue(site.Holder{Identity: pki.Identity{Name: name, Roles: roles}})
}

func (c *Cluster) issue(holder site.Holder) {
	c.t.Helper()
	s, err := site.Open(c.Dir)
	c.must(err)
	defer s.Close()
	_, err = s.Issue(holder)
	c.must(err)
}

// UserDir is a user's folder, with connection.json, credential.pem, ca.pem and genesis.json.
func (c *Cluster) UserDir(user string) string { return site.UserDir(c.Dir, user) }

// Party loads a user's folder.
func (c *Cluster) Party(user string) (config.Connection, config.Party) {
	c.t.Helper()
	settings, err := config.ReadConnection(c.UserDir(user))
	c.must(err)
	return settings, c.load(settings.Access)
}

// ClientConfig describes a user who reads from the nodes given, or else from the learners, or else the voters.
func (c *Cluster) ClientConfig(user string, readFrom ...*Node) client.Config {
	c.t.Helper()
	settings, party := c.Party(user)
	trust, err := client.NewTrust(party.Genesis)
	c.must(err)
	if len(readFrom) > 0 {
		settings.Learners = nil
	}
	for _, n := range readFrom {
		settings.Learners = append(settings.Learners, n.Address)
	}
	return client.Config{Trust: trust, Credentials: party.Credentials, Nodes: settings.Learners, Dial: party.Dial}
}

// Client returns a client of ClientConfig, which is closed when the test ends.
func (c *Cluster) Client(user string, readFrom ...*Node) *client.Client {
	c.t.Helper()
	made, err := client.New(c.ClientConfig(user, readFrom...))
	c.must(err)
	c.t.Cleanup(made.Close)
	return made
}

// Context ends with the test, or after Patience.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// Await fails the test unless check returns nil within Patience.
func (c *Cluster) Await(check func() error) {
	c.t.Helper()
	c.must(operator.Await(c.Context(), check))
}

// Output is what a command printed, and its exit code.
type Output struct {
	Stdout, Stderr string
	Code           int
}

// Run runs a tally command as the admin. Later flags win, so --connection and --timeout can be given too.
func (c *Cluster) Run(args ...string) Output {
	var stdout, stderr bytes.Buffer
	args = append([]string{"--connection", c.UserDir(site.Admin), "--timeout", Patience.String()}, args...)
	program := cli.Program{MachineName: ledger.Name, Machine: ledger.Factory, Network: c.newHost()}
	code := program.Main(c.t.Context(), args, strings.NewReader(""), &stdout, &stderr)
	return Output{stdout.String(), stderr.String(), code}
}

// MustRun is Run for a command that must succeed. It returns the standard output.
func (c *Cluster) MustRun(args ...string) string {
	c.t.Helper()
	out := c.Run(args...)
	if out.Code != 0 {
		c.t.Fatalf("tally %s: exit code %d\n%s%s", strings.Join(args, " "), out.Code, out.Stdout, out.Stderr)
	}
	return out.Stdout
}

// MustFail is Run for a command that must end with this exit code, and print all of these texts.
func (c *Cluster) MustFail(code int, args []string, texts ...string) {
	c.t.Helper()
	if err := c.Run(args...).check(code, args, texts); err != nil {
		c.t.Error(err)
	}
}

// AwaitFailure is MustFail for a command that gives its reason only when its --timeout ends. On a starved machine
// that can be before any node has answered, so it is run again after the exit code for no answer. Any other outcome is final.
func (c *Cluster) AwaitFailure(code int, args []string, texts ...string) {
	c.t.Helper()
	const noAnswer = 3
	c.Await(func() error {
		out := c.Run(args...)
		err := out.check(code, args, texts)
		if err != nil && out.Code != noAnswer {
			c.t.Fatal(err)
		}
		return err
	})
}

// AwaitUnsettled waits until tally status --wait gives up with a text. It names only the first thing that is amiss, which on
// a starved machine can be a node that is slow to answer, so it is run again after any failure. If it passes, the test fails.
func (c *Cluster) AwaitUnsettled(timeout, text string) {
	c.t.Helper()
	const unhealthy = 6
	args := []string{"status", "--wait", "--timeout", timeout}
	c.Await(func() error {
		out := c.Run(args...)
		err := out.check(unhealthy, args, []string{text})
		if out.Code == 0 {
			c.t.Fatal(err)
		}
		return err
	})
}

func (out Output) check(code int, args, texts []string) error {
	if out.Code != code || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(out.Stdout+out.Stderr, text) }) {
		return fmt.Errorf("tally %s: exit code %d, want %d and %q\n%s%s", strings.Join(args, " "), out.Code, code, texts, out.Stdout, out.Stderr)
	}
	return nil
}

// AwaitAlarm waits until tally status would show an alarm for a node, or for the cluster if the name is empty.
func (c *Cluster) AwaitAlarm(node, code string) {
	c.t.Helper()
	c.Await(func() error {
		survey, err := c.Operator.Survey(c.t.Context())
		if !slices.ContainsFunc(survey.Alarms, func(a operator.Alarm) bool { return a.Node == node && a.Code == code }) {
			return errors.Join(fmt.Errorf("no alarm %s for %q among %v", code, node, survey.Alarms), err)
		}
		return nil
	})
}
