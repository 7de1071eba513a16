package testcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/child"
	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
)

// Node is one voter, learner, notary or branch.
type Node struct {
	Name, Address         string
	Dir, DataDir, MarkDir string

	role    pki.Roles
	userDir string // of a branch
	cluster *Cluster
	// firstNotary is the notary that a first voter was made with.
	firstNotary *Node
	process     process // nil while it is meant to be down
	logged      int     // the log's length when that process was started
	spent       bool    // it was killed inside Simulate
}

// process is one run of a node: a [child.Process], or inside Simulate a [guest].
type process interface {
	Done() <-chan struct{}
	Wait() error
	Stop() error
}

// child returns the node's real process, and fails the test if it has none.
func (n *Node) child() *child.Process {
	n.cluster.t.Helper()
	n.cluster.needProcesses()
	return n.process.(*child.Process)
}

func (n *Node) logPath() string { return filepath.Join(n.Dir, "node.log") }

func (n *Node) commandLine() []string {
	if n.userDir != "" {
		return []string{"branch", "--connection", n.userDir, "--data", n.DataDir, "--listen", n.Address}
	}
	args := []string{n.role.String(), "--config", n.Dir, "--mark-dir", n.MarkDir}
	if n.role == pki.Notary {
		return args
	}
	return slices.Concat(args, n.cluster.args)
}

// Start starts the node with any extra flags, and does not wait for it. A voter also starts its notary, if that has never run.
func (n *Node) Start(args ...string) {
	n.cluster.t.Helper()
	if notary := n.firstNotary; notary != nil && notary.process == nil && notary.Log() == "" {
		notary.Start()
	}
	args = append(n.commandLine(), args...)
	n.logged = len(n.Log())
	started, err := n.launch(args)
	n.cluster.must(err)
	n.process = started
	n.cluster.attendFirstStart()
}

func (n *Node) launch(args []string) (process, error) {
	if n.cluster.network == nil || n.userDir != "" || n.spent {
		n.cluster.needProcesses()
		return child.Start(n.logPath(), args...)
	}
	return startGuest(n.cluster.network.Host(), n.logPath(), args)
}

// AwaitReady waits until a voter votes, or a learner serves.
func (n *Node) AwaitReady() {
	n.cluster.t.Helper()
	ctx := n.cluster.Context()
	n.cluster.Await(func() error {
		select {
		case <-n.process.Done():
			n.cluster.t.Fatalf("%s exited: %v", n.Name, n.Wait())
		default:
		}
		return n.cluster.Operator.Probe(ctx, n.Address, operator.Ready)
	})
}

// Status waits for the node's description of itself.
func (n *Node) Status() (status *tallyv1.NodeStatus) {
	n.cluster.t.Helper()
	n.cluster.Await(func() (err error) {
		status, err = n.cluster.Operator.Status(context.Background(), n.Address)
		return err
	})
	return status
}

// Stop stops the node cleanly.
func (n *Node) Stop() {
	n.cluster.t.Helper()
	n.cluster.must(n.stop())
}

// stop excuses a process that SIGTERM ends before its first line, since a program takes a moment to ask for signals.
func (n *Node) stop() error {
	err := n.process.Stop()
	n.process = nil
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM && len(n.Log()) == n.logged {
		return nil
	}
	return err
}

// Kill ends the node with SIGKILL. Inside Simulate its connections end first, so it can tell nobody. But it closes its files
// in good order, so it may not be started again.
func (n *Node) Kill() {
	if g, simulated := n.process.(*guest); simulated {
		g.host.Close()
		_ = n.stop() // It may well fail, with no network.
		n.spent = true
		return
	}
	n.child().Signal(syscall.SIGKILL)
	_ = n.Wait()
}

// Wait waits for the node to exit by itself, and returns its failure.
func (n *Node) Wait() error {
	process := n.process
	n.process = nil
	return process.Wait()
}

// AwaitVacant waits for the address of a node that has run in the test's own process. A child that another test is starting
// has a copy of every socket for a moment.
func (n *Node) AwaitVacant() {
	for began := time.Now(); time.Since(began) < Patience; time.Sleep(5 * time.Millisecond) {
		conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(context.Background(), "tcp", n.Address)
		if err != nil {
			return
		}
		_ = conn.Close() // Nothing was sent.
	}
}

// PID is the id of the node's running process.
func (n *Node) PID() int { return n.child().PID() }

// Pause freezes the node, and returns once it is frozen.
func (n *Node) Pause() {
	n.child().Signal(syscall.SIGSTOP)
	AwaitFrozen(n.PID())
}

// AwaitFrozen waits for a process that was sent SIGSTOP. On a busy machine its threads run on for a while after the signal.
func AwaitFrozen(pid int) {
	for began := time.Now(); !frozen(pid) && time.Since(began) < 5*time.Second; { // A thread in a hung system call never stops.
		time.Sleep(time.Millisecond)
	}
}

func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is well formed.
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path) // A thread that has ended runs no more.
		return awake.Match(status)
	})
}

var awake = regexp.MustCompile(`(?m)^State:\s+[RSD]`)

// Resume undoes Pause.
func (n *Node) Resume() { n.child().Signal(syscall.SIGCONT) }

// LoseMark deletes a stopped node's rollback markers, as a reboot does.
func (n *Node) LoseMark() { n.cluster.must(os.RemoveAll(n.MarkDir)) }

// Wipe deletes a stopped node's data folder.
func (n *Node) Wipe() { n.cluster.must(os.RemoveAll(n.DataDir)) }

// Log is all that the node has logged, over all its runs.
func (n *Node) Log() string {
	data, _ := os.ReadFile(n.logPath())
	return string(data)
}

// end fails the test if the node crashed, raced or will not stop.
func (n *Node) end() {
	t := n.cluster.t
	if n.process != nil {
		if err := n.stop(); err != nil {
			t.Errorf("%s: %v", n.Name, err)
		}
	}
	if _, race, found := strings.Cut(n.Log(), "WARNING: DATA RACE"); found {
		t.Errorf("%s has a data race:%.6000s", n.Name, race)
	}
	if t.Failed() {
		t.Logf("the log of %s ends:\n%s", n.Name, child.LogTail(n.logPath(), 60))
	}
}
