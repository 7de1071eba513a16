// Package rig runs a cluster of real tally processes on a network of its own, and does them harm.
// It uses only documented commands and settings, and keeps inside the fault model of docs/promises.md.
package rig

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
	"tally/internal/testing/lab/tracedisk"
)

// Horizon is the cluster's id horizon. It is short so that resends outlive it.
const Horizon = 6 * time.Second

// The first voters keep more of the log, so that seconds pass between saving a pack and dropping it.
const retain, firstVotersRetain = "1MiB", "4MiB"

// Binaries is the builds of tally that a cluster runs.
type Binaries struct {
	Binary string
	// Earlier, unless it is empty, is the last release. It makes the cluster and runs it until a rolling upgrade.
	Earlier string
}

// Plan is the kind of cluster.
type Plan struct {
	Binaries
	// Packets gives each node a network namespace, so that voters talk over UDP and packets can be lost.
	// Otherwise nodes talk over TCP, through a proxy.
	Packets bool
	// Notaries gives each voter one from the start. An upgrade gives them to a cluster that has none.
	Notaries bool
	// Runs has the ledger keep old references on the voters' disks, where it would otherwise forget them within seconds.
	Runs bool
}

// Rig is one cluster: three voters with any notaries, three full learners, a thin one and two branches.
type Rig struct {
	Dir   string // holds the nodes' logs
	Admin *record.Client

	plan            Plan
	labBuild        bool // every build can lie, and have its unsynced writes undone
	loopback, marks string
	record          *record.Record
	network         *network.Network
	reservation     net.Listener
	branches        []*node
	background      sync.WaitGroup
	stop            context.CancelFunc
	census          census

	bereft     atomic.Pointer[node] // the voter or notary whose data a fault has destroyed, until its seat votes again
	loss       sync.Mutex           // held from a voter's loss of data, change of build or the start of its swap, until the seat votes again
	outage     sync.Mutex           // held while the archive is harmed
	emptied    atomic.Int64         // Unix milliseconds: until when an empty folder stood in its place
	word       sync.Mutex           // held while the operator decides on a resume
	stopped    atomic.Bool          // two voters have lost data, so the operator has no true word to give
	absent     atomic.Pointer[node] // a voter that stays down until the other two vote
	rolling    atomic.Bool          // the operator has unpacked the new release
	rolled     atomic.Bool          // every node runs it
	upgraded   atomic.Bool          // the switch to this build's rules is made
	resumedAt  atomic.Int64         // when the last resume ended, in Unix milliseconds
	unattended atomic.Bool          // every voter has a notary, so no power cut needs the operator
	files      atomic.Int64         // that the clerk has sent
	harms      uint64               // calls of Harm so far
	founders   []*node              // the successor's first voters, whose first-day disks are kept

	mu       sync.Mutex
	backups  []string
	nodes    []*node // all that there ever were
	notaries []*node // all that there ever were
	scrapped int     // the retired ones among this many stay off, since they belong to an ancestor
}

// Start makes a cluster in dir and starts its nodes.
func Start(ctx context.Context, plan Plan, dir string, rec *record.Record) (*Rig, error) {
	r := &Rig{Dir: dir, plan: plan, record: rec, census: census{saved: receipts{}, due: make(chan string, 1)}}
	r.rolling.Store(plan.Earlier == "")
	r.upgraded.Store(plan.Earlier == "")
	if plan.Earlier != "" {
		rec.Rolled = math.MaxInt64
	}
	ctx, r.stop = context.WithCancel(ctx)
	if err := r.create(ctx); err != nil {
		r.Close()
		return nil, err
	}
	r.background.Go(func() {
		for ctx.Err() == nil {
			for _, n := range slices.Concat(r.present(), r.presentNotaries(), r.branches) {
				r.supervise(n)
			}
			sleep(ctx, 100*time.Millisecond)
		}
	})
	r.background.Go(func() { r.attend(ctx) })
	r.background.Go(func() { r.watchLearners(ctx) })
	r.background.Go(func() { r.takeCensuses(ctx) })
	return r, nil
}

func (r *Rig) create(ctx context.Context) (err error) {
	r.labBuild = true
	for _, binary := range []string{r.plan.Binary, r.release()} {
		build, err := buildinfo.ReadFile(binary)
		if err != nil {
			return err
		}
		r.labBuild = r.labBuild && slices.Contains(build.Settings, debug.BuildSetting{Key: "-tags", Value: "lab"})
	}
	r.plan.Notaries = r.plan.Notaries || !r.labBuild // A released tally init makes no cluster without them.
	if err := r.openNetwork(); err != nil {
		return err
	}
	if r.marks, err = os.MkdirTemp("/dev/shm", "tally-check-"); err != nil {
		return err
	}
	names := []string{"a", "b", "c", "full-1", "full-2", "full-3", "thin"}
	args := []string{"init", r.bank(), "--horizon", Horizon.String(), "--client", "alice", "--client", "bob", "--client", "mallory", "--client", record.Clerk}
	notaries, flags := r.planNotaries(names[:3])
	if len(notaries) == 0 {
		flags = []string{"--no-notaries"}
	}
	args = append(args, flags...)
	r.unattended.Store(r.plan.Notaries)
	for i, name := range names {
		role := "--learner"
		if i < 3 {
			role = "--voter"
		}
		args = append(args, role, name+"="+r.address(i))
	}
	if err := errors.Join(r.tally(ctx, args...), os.Mkdir(r.bank("packs"), 0o700), r.mountArchive("packs")); err != nil {
		return err
	}
	if r.record.Retention {
		if err := r.tally(ctx, "archive", "init", r.bank("archive"), "--genesis", r.bank("genesis.json")); err != nil {
			return err
		}
	}
	for i, name := range names {
		if _, err := r.add(record.Target{Name: name, Address: r.address(i), Learner: i >= 3, Thin: name == "thin"}, i); err != nil {
			return err
		}
	}
	for place, target := range notaries {
		if _, err := r.addNotary(target, place); err != nil {
			return err
		}
	}
	if r.record.Genesis, err = os.ReadFile(r.bank("genesis.json")); err != nil {
		return err
	}
	r.Admin, err = r.User("admin")
	return errors.Join(err, r.addBranches())
}

// newMachine puts a node whose folder exists on the network.
func (r *Rig) newMachine(target record.Target, place int) (*node, error) {
	n := &node{Target: target, place: place, folder: r.bank("nodes", target.Name), marks: filepath.Join(r.marks, target.Name)}
	n.host = &network.Host{Name: n.Name, Address: n.Address}
	n.disk = tracedisk.Control{Dir: filepath.Join(n.folder, "trace"), Traced: true}
	n.service = &process.Service{Start: n.host.Start, Log: filepath.Join(r.Dir, n.Name+".log"), Crashed: func(err error) { n.exit.Store(&err) }}
	r.setBuild(n, r.release())
	var region scenario.Region
	if !n.Learner {
		region = scenario.Regions[place]
	}
	if err := errors.Join(r.network.Add(n.host, region), n.disk.Reset()); err != nil {
		return nil, err
	}
	if r.plan.Packets {
		return n, nil
	}
	proxy, err := r.network.Proxy(n.host)
	return n, errors.Join(err, editSettings(n, func(issued map[string]any) { issued["proxy"] = proxy }))
}

// add completes the settings of a voter or learner whose folder exists. The supervisor then starts it.
func (r *Rig) add(target record.Target, place int) (*node, error) {
	n, err := r.newMachine(target, place)
	if err != nil {
		return nil, err
	}
	settings := map[string]any{"mark_dir": n.marks, "thin": n.Thin}
	// Seat b's later holders get neither setting, and so have to learn the archive's place from the log.
	learns := r.Admin != nil && place == 1 && r.record.Disaster == nil
	if n.prunes = r.record.Retention && !learns; n.prunes {
		settings["archive"], settings["retain"] = r.bank("archive"), retain
		if r.Admin == nil && !n.Learner {
			settings["retain"] = firstVotersRetain
		}
	}
	if err := editSettings(n, func(issued map[string]any) { maps.Copy(issued, settings) }); err != nil {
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
	for _, n := range slices.Concat(r.nodes, r.notaries, r.branches) {
		r.kill(n)
		r.must(r.readLog(n))
	}
	if r.network != nil {
		r.network.Close()
	}
	if r.Admin != nil {
		r.Admin.Close()
	}
	if r.reservation != nil {
		r.reservation.Close()
	}
	r.must(os.RemoveAll(r.marks))
}

// User returns a client for admin, alice, bob or mallory.
func (r *Rig) User(name string) (*record.Client, error) {
	return record.NewClient(r.bank("users", name), r.network.DialOperator)
}

// Voters is the three or four processes that should vote or are candidates.
func (r *Rig) Voters() []record.Target { return targets(r.ofRole(false)) }

// Returned is the retired machines that are switched on again.
func (r *Rig) Returned() []record.Target {
	return targets(slices.DeleteFunc(r.retired(), func(n *node) bool { return !n.back.Load() }))
}

func (r *Rig) retired() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.nodes[r.scrapped:]), func(n *node) bool { return !n.gone.Load() })
}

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

func (r *Rig) bank(path ...string) string {
	return filepath.Join(r.Dir, "bank", filepath.Join(path...))
}

// release is the build that the operator works with.
func (r *Rig) release() string {
	if r.rolling.Load() {
		return r.plan.Binary
	}
	return r.plan.Earlier
}

func (r *Rig) tally(ctx context.Context, args ...string) error {
	return r.run(ctx, r.release(), args...)
}

// operate runs a command as the admin.
func (r *Rig) operate(ctx context.Context, args ...string) error {
	return r.tally(ctx, append(args, "--connection", r.adminFolder())...)
}

func (r *Rig) run(ctx context.Context, binary string, args ...string) error {
	output, err := process.Starter(r.network.StartOperator).Output(ctx, binary, args...)
	r.recount("tally " + args[0])
	if err != nil {
		return fmt.Errorf("%w %s", err, output)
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
		case status.NotReady != "" || !n.Learner && (!status.Voting() || r.unattended.Load() && !status.Voter.Notary.Vouches):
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
