//go:build slow

package releases

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// released is a cluster that a release's program makes and runs.
type released struct {
	*testcluster.Cluster
	t       *testing.T
	program string
	files   string
	flags   []string
	running map[*testcluster.Node]*exec.Cmd
}

func startReleased(t *testing.T, release string, options testcluster.Options) *released {
	r := &released{t: t, program: testprogram.Release(t, release), files: t.TempDir(), flags: options.Args, running: map[*testcluster.Node]*exec.Cmd{}}
	options.Learners, options.Unattended = 1, true
	r.Cluster = testcluster.New(t, options)
	args := []string{"init", r.Dir, "--learner", r.Learners[0].Name + "=" + r.Learners[0].Address}
	for i, n := range r.Voters {
		args = append(args, "--voter", n.Name+"="+n.Address)
		if !options.NoNotaries {
			args = append(args, "--notary", n.Name+"="+r.Notaries[i].Address)
		}
	}
	testkit.Must(t, os.RemoveAll(r.Dir))
	testkit.Must(t, exec.CommandContext(t.Context(), r.program, args...).Run())
	r.Reload()
	t.Cleanup(func() { r.stop(syscall.SIGKILL, slices.Collect(maps.Keys(r.running))...) })
	for _, n := range r.processes() {
		r.start(n)
	}
	if release != testprogram.Release1 && options.NoNotaries {
		r.Await(func() error { return r.try("resume", "--never-restored", "--old-host-off", "--no-witnesses") })
	}
	r.run("status", "--wait")
	return r
}

// start runs a node with the release's program.
func (r *released) start(n *testcluster.Node) {
	r.t.Helper()
	args := append([]string{"voter", "--config", n.Dir, "--mark-dir", n.MarkDir}, r.flags...)
	if slices.Contains(r.Learners, n) {
		args[0] = "learner"
	} else if slices.Contains(r.Notaries, n) {
		args = []string{"notary", "--config", n.Dir}
	}
	log, err := os.OpenFile(filepath.Join(n.Dir, "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testkit.Must(r.t, err)
	defer log.Close()
	node := exec.CommandContext(r.t.Context(), r.program, args...)
	node.Stderr = log
	testkit.Must(r.t, node.Start())
	r.running[n] = node
}

func (r *released) processes() []*testcluster.Node { return slices.Concat(r.Notaries, r.nodes()) }

func (r *released) nodes() []*testcluster.Node { return slices.Concat(r.Voters, r.Learners) }

func (r *released) at(name string) string { return filepath.Join(r.files, name) }

func (r *released) try(args ...string) error {
	args = append(args, "--connection", r.UserDir("admin"), "--timeout", testcluster.Patience.String())
	if out, err := exec.CommandContext(r.t.Context(), r.program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("the release's tally %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

func (r *released) run(args ...string) {
	r.t.Helper()
	testkit.Must(r.t, r.try(args...))
}

// stop ends nodes that run the release's program.
func (r *released) stop(signal syscall.Signal, nodes ...*testcluster.Node) {
	for _, n := range nodes {
		_ = r.running[n].Process.Signal(signal) // It may have ended with the test.
	}
	for _, n := range nodes {
		_ = r.running[n].Wait() // The signal ended it.
		delete(r.running, n)
	}
}

func (r *released) finishUpgrade() {
	r.t.Helper()
	r.Await(func() error {
		if out := r.Run("upgrade", "finish"); out.Code != 0 {
			return fmt.Errorf("upgrade finish: %s%s", out.Stdout, out.Stderr)
		}
		return nil
	})
	r.MustRun("status", "--wait")
}

// restoreAVoter brings one back from the release's backup. It then catches up across the switch.
func (r *released) restoreAVoter() {
	r.t.Helper()
	lost := r.Voters[0]
	lost.Stop()
	lost.Wipe()
	r.MustRun("restore", r.at("backup"), "--config", lost.Dir)
	lost.Start()
	r.MustRun("status", "--wait")
}

func (r *released) wantBalances(balances map[string]string) {
	r.t.Helper()
	for _, n := range r.nodes() {
		for account, want := range balances {
			if out := r.MustRun("balance", account, "--node", n.Address); !slices.Contains(strings.Fields(out), want) {
				r.t.Errorf("on %s account %s should hold %s:\n%s", n.Name, account, want, out)
			}
		}
	}
}
