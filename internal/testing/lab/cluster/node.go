package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
	"tally/internal/testing/lab/tracedisk"
)

// Node is one voter, learner, notary or branch. Only a local one can be acted on.
type Node struct {
	Member
	Host *network.Host

	cluster  *Cluster
	service  *process.Service
	dir      string
	settings config.Node
	owner    config.Party // of a branch
	disk     tracedisk.Control
	crashed  atomic.Bool
	cores    atomic.Pointer[float64]

	folder    sync.Mutex // held by whatever changes the data folder or the disk
	lies      int        // the events that make it lie now
	syncDelay time.Duration
}

func (c *Cluster) newNode(member Member) *Node {
	n := &Node{Member: member, cluster: c, Host: &network.Host{Name: member.Name, Address: member.Address}}
	if spec := c.Scenario.Network; member.Thin {
		n.Host.Mbit = cmp.Or(spec.ThinLearnerMbit, spec.LearnerMbit)
	} else if member.Role == Learner {
		n.Host.Mbit = spec.LearnerMbit
	}
	return n
}

// IsLocal reports whether the node runs on this machine.
func (n *Node) IsLocal() bool { return n.Machine == n.cluster.Machine }

// Crashed reports whether the node has ended by itself, and has not been started since.
func (n *Node) Crashed() bool { return n.crashed.Load() }

// Usage is what the node's processes have used so far.
func (n *Node) Usage() process.Usage {
	usage := n.service.Usage()
	if n.metered() {
		written := n.disk.Written()
		usage.BytesWritten, usage.LogBytesWritten = written.All, written.Log
	}
	return usage
}

func (n *Node) votes() bool   { return n.Role == Voter || n.Role == Spare }
func (n *Node) metered() bool { return n.cluster.LabBuild && n.votes() }

// ToggleProfile starts the node's CPU profile, if it is to have one, or ends it.
func (n *Node) ToggleProfile() { n.service.Signal(syscall.SIGUSR1) }

func (n *Node) launch() error {
	c := n.cluster
	n.dir = filepath.Join(c.Workspace.Dir, n.Name)
	if n.Role == Learner && c.LearnersInMemory {
		n.dir = filepath.Join(c.Workspace.MemoryDir, "nodes", n.Name)
	}
	if err := copyFolder(context.Background(), site.NodeDir(c.Site, n.Name), n.dir); err != nil {
		return err
	}
	if err := n.writeSettings(); err != nil {
		return err
	}
	n.service = &process.Service{
		Program: c.Program, Start: n.Host.Start, Log: filepath.Join(c.Logs, n.Name+".log"), Env: []string{"GORACE=halt_on_error=1"},
		Crashed: func(err error) {
			n.crashed.Store(true)
			c.Crashed(n, err)
		},
	}
	var err error
	if n.service.Args, err = n.arguments(); err != nil {
		return err
	}
	n.share(n.service)
	if err := n.joinNotary(); err != nil {
		return err
	}
	return n.service.Release()
}

// joinNotary lets a voter reach its region's notary without the lab, whose relay would nearly double each call.
func (n *Node) joinNotary() error {
	c := n.cluster
	if !n.votes() || n.Region == "" || len(c.Notaries) == 0 || c.Scenario.DisturbsNotaries() {
		return nil
	}
	notary := c.Notaries[n.Region.Index()]
	n.service.Env = append(n.service.Env, "TALLY_LAB_BESIDE="+notary.Address)
	return n.Host.Wire(notary.Host)
}

func (n *Node) writeSettings() error {
	c := n.cluster
	settings, err := config.ReadNode(n.dir)
	if err != nil {
		return err
	}
	if settings.Address != n.Address {
		return fmt.Errorf("%s was prepared for the address %s, not %s: prepare it again with this scenario and these hosts", c.Site, settings.Address, n.Address)
	}
	if host, port, _ := net.SplitHostPort(n.Address); net.ParseIP(host) == nil && host != "localhost" {
		settings.Listen = ":" + port // a machine's own name may stand for its loopback address
	}
	if !c.Network.HasPackets() && !c.Direct {
		if settings.Proxy, err = c.Network.Proxy(n.Host); err != nil {
			return err
		}
	}
	settings.MarkDir, settings.Thin = filepath.Join(c.Workspace.MemoryDir, n.Name), n.Thin
	if c.Scenario.Retain > 0 && n.Role != Notary {
		settings.Retain, settings.Archive = config.Size(c.Scenario.Retain), cmp.Or(c.Archive, filepath.Join(c.Workspace.Dir, "archive"))
		if c.Archive == "" { // A node never makes its archive's folder, and nodes of one machine never label it.
			if err := makeArchive(settings.Archive, filepath.Join(n.dir, config.GenesisFile)); err != nil {
				return err
			}
		}
	}
	n.settings = settings
	if err := os.MkdirAll(settings.Data, 0o700); err != nil {
		return err
	}
	return jsonfile.Write(filepath.Join(n.dir, config.NodeFile), settings, 0o600)
}

func (n *Node) arguments() ([]string, error) {
	c := n.cluster
	args := []string{"voter", "--config", n.dir}
	if !n.votes() {
		args[0] = string(n.Role)
	} else if c.NoFastPath {
		args = append(args, "--no-fast-path")
	}
	if n.votes() && c.TCPOnly {
		args = append(args, "--tcp-only")
	}
	n.disk = tracedisk.Control{Dir: filepath.Join(n.dir, "disk"), Traced: n.mayMeet(scenario.PowerCut)}
	if n.votes() {
		n.disk.MiBPerSecond = c.Scenario.VoterDiskMiB
	}
	if n.metered() || n.disk.Traced || n.disk.MiBPerSecond > 0 || n.mayMeet(scenario.SlowDisk) {
		args = append(args, "--lab-disk", n.disk.Dir)
	}
	if n.mayMeet(scenario.Lie) {
		args = append(args, "--lab-lie", n.lieFile())
	}
	if c.Profiles != "" && (n.Role != Learner || n == Local(c.Learners)[0]) {
		args = append(args, "--cpu-profile", filepath.Join(c.Profiles, n.Name+".pprof"))
	}
	return args, n.disk.Reset()
}

// mayMeet reports whether an event with this action could pick the node.
func (n *Node) mayMeet(action scenario.Action) bool {
	return slices.ContainsFunc(n.cluster.Scenario.Events, func(e scenario.Event) bool {
		return e.Do == action && e.Target.OnLearners() == (n.Role == Learner) && e.Target.OnNotaries() == (n.Role == Notary)
	})
}
