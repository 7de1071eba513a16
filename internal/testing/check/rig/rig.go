// Package rig runs a cluster of real tally processes on a loopback address of its own, and does them harm.
// It uses only documented commands and settings, and keeps inside the fault model of docs/promises.md.
package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

// Horizon is the cluster's id horizon. It is short so that resends outlive it.
const Horizon = 6 * time.Second

const (
	firstPort = 21000 // below the ephemeral ports, so that nothing takes a dead node's
	retain    = "1MiB"
)

// Binaries is the builds of tally that a cluster runs.
type Binaries struct {
	Binary string
	// Earlier, unless it is empty, makes the cluster and runs each node until that is upgraded, at one of its restarts.
	Earlier string
}

// Rig is one cluster: three voters, three full learners and a thin one.
type Rig struct {
	Dir   string // holds the nodes' logs
	Admin *record.Client

	binaries    Binaries
	host, marks string
	record      *record.Record
	network     *network
	reservation net.Listener
	background  sync.WaitGroup
	stop        context.CancelFunc

	loss    sync.Mutex // held from a voter's loss of data, or the start of a swap, until the seat votes again
	outage  sync.Mutex // held while the archive is down
	backups []string   // under mu
	mu      sync.Mutex
	nodes   []*node // all that there ever were
}

// Start makes a cluster in dir and starts its nodes.
func Start(ctx context.Context, binaries Binaries, dir string, rec *record.Record) (*Rig, error) {
	r := &Rig{Dir: dir, binaries: binaries, record: rec, network: newNetwork()}
	ctx, r.stop = context.WithCancel(ctx)
	if err := r.create(ctx); err != nil {
		r.Close()
		return nil, err
	}
	r.background.Go(func() {
		for ctx.Err() == nil {
			for _, n := range r.present() {
				r.supervise(n)
			}
			sleep(ctx, 100*time.Millisecond)
		}
	})
	r.background.Go(func() { r.attend(ctx) })
	return r, nil
}

func (r *Rig) create(ctx context.Context) (err error) {
	r.host = fmt.Sprintf("127.%d.%d.%d", 64+rand.IntN(128), rand.IntN(256), 1+rand.IntN(254))
	if r.reservation, err = net.Listen("tcp", r.address(-1)); err != nil {
		return err
	}
	if r.marks, err = os.MkdirTemp("/dev/shm", "tally-check-"); err != nil {
		return err
	}
	names := []string{"a", "b", "c", "full-1", "full-2", "full-3", "thin"}
	args := []string{"init", r.bank(), "--horizon", Horizon.String(), "--client", "alice", "--client", "bob"}
	for i, name := range names {
		role := "--learner"
		if i < 3 {
			role = "--voter"
		}
		args = append(args, role, name+"="+r.address(i))
	}
	if err := errors.Join(run(ctx, r.firstBinary(), args...), os.Mkdir(r.bank("packs"), 0o700), r.mountArchive("packs")); err != nil {
		return err
	}
	for i, name := range names {
		if _, err := r.add(record.Target{Name: name, Address: r.address(i), Learner: i >= 3, Thin: name == "thin"}, i); err != nil {
			return err
		}
	}
	if r.record.Genesis, err = os.ReadFile(r.bank("genesis.json")); err != nil {
		return err
	}
	r.Admin, err = r.User("admin")
	return err
}

// add completes the settings of a node whose folder exists. The supervisor then starts it.
func (r *Rig) add(target record.Target, place int) (*node, error) {
	n := &node{Target: target, binary: r.firstBinary(), place: place, folder: r.bank("nodes", target.Name), marks: filepath.Join(r.marks, target.Name)}
	proxy, err := r.network.join(r.host, n.Address)
	if err != nil {
		return nil, err
	}
	settings := map[string]any{"mark_dir": n.marks, "proxy": "socks5://" + proxy, "thin": n.Thin}
	if r.record.Retention {
		settings["archive"], settings["retain"] = r.bank("archive"), retain
	}
	path := filepath.Join(n.folder, "node.json")
	text, err := os.ReadFile(path)
	if err = errors.Join(err, json.Unmarshal(text, &settings)); err != nil {
		return nil, err
	}
	text, err = json.Marshal(settings)
	if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		return nil, err
	}
	n.shake()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes = append(r.nodes, n)
	return n, nil
}

// Close ends every process, reads its log, and removes the marks. It leaves Dir.
func (r *Rig) Close() {
	r.stop()
	r.background.Wait()
	for _, n := range r.nodes {
		r.kill(n)
		r.must(r.agreed(n))
	}
	r.network.close()
	if r.Admin != nil {
		r.Admin.Close()
	}
	if r.reservation != nil {
		r.reservation.Close()
	}
	r.must(os.RemoveAll(r.marks))
}

// User returns a client for admin, alice or bob.
func (r *Rig) User(name string) (*record.Client, error) {
	return record.NewClient(r.bank("users", name))
}

// Voters is the processes with the voter role: also a candidate, and a retired one until it is switched off.
func (r *Rig) Voters() []record.Target { return targets(r.ofRole(false)) }

// Learners never changes.
func (r *Rig) Learners() []record.Target { return targets(r.ofRole(true)) }

func targets(nodes []*node) (list []record.Target) {
	for _, n := range nodes {
		list = append(list, n.Target)
	}
	return list
}

func (r *Rig) present() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.gone.Load() })
}

func (r *Rig) ofRole(learner bool) []*node {
	return slices.DeleteFunc(r.present(), func(n *node) bool { return n.Learner != learner })
}

func (r *Rig) address(i int) string { return fmt.Sprintf("%s:%d", r.host, firstPort+i) }

func (r *Rig) bank(path ...string) string {
	return filepath.Join(r.Dir, "bank", filepath.Join(path...))
}

func (r *Rig) firstBinary() string { return cmp.Or(r.binaries.Earlier, r.binaries.Binary) }

func (r *Rig) tally(ctx context.Context, args ...string) error {
	return run(ctx, r.binaries.Binary, args...)
}

func run(ctx context.Context, binary string, args ...string) error {
	command := exec.CommandContext(ctx, binary, args...)
	command.SysProcAttr = dieWithParent()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("tally %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

// must fails the schedule on an error, and reports whether there was none.
func (r *Rig) must(err error) bool {
	if err != nil {
		r.record.Fail(err)
	}
	return err == nil
}

// Healthy is nil if every voter votes and every learner serves, and no node has stopped trusting its log or state.
func (r *Rig) Healthy(ctx context.Context) (err error) {
	for _, n := range r.present() {
		status, failed := r.status(ctx, n)
		switch {
		case failed != nil:
			err = errors.Join(err, failed)
		case status.NotReady != "" || !n.Learner && !status.Voting():
			err = errors.Join(err, fmt.Errorf("%s is not ready at index %d: %s %v", n.Name, status.VerifiedIndex, status.NotReady, status.Alarms))
		}
	}
	return err
}

// neverRaised is the alarms that no fault inside the model may cause.
var neverRaised = []string{"conflict", "two_voters_lost", "state_mismatch", "state_outvoted", "state_disputed", "exposed_prefix_dropped"}

func (r *Rig) status(ctx context.Context, n *node) (*record.Status, error) {
	call := r.Admin.Call(ctx, 2*time.Second, n.Target, record.GetStatus, record.Request{})
	if err := call.Err(); err != nil {
		return nil, err
	}
	for _, alarm := range call.Answer.Node.Alarms {
		if slices.Contains(neverRaised, alarm.Code) {
			r.must(fmt.Errorf("%s raised %s: %s", n.Name, alarm.Code, alarm.Detail))
		}
	}
	return call.Answer.Node, nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
