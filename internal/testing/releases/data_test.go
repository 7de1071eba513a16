//go:build slow

package releases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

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
	running []*exec.Cmd
}

func startReleased(t *testing.T, release string) *released {
	r := &released{t: t, program: testprogram.Release(t, release), files: t.TempDir()}
	r.Cluster = testcluster.New(t, testcluster.Options{Learners: 1, Unattended: true})
	args := []string{"init", r.Dir, "--learner", r.Learners[0].Name + "=" + r.Learners[0].Address}
	for _, n := range r.Voters {
		args = append(args, "--voter", n.Name+"="+n.Address)
	}
	testkit.Must(t, os.RemoveAll(r.Dir))
	testkit.Must(t, exec.CommandContext(t.Context(), r.program, args...).Run())
	r.Reload()
	for _, n := range r.nodes() {
		role := "voter"
		if n == r.Learners[0] {
			role = "learner"
		}
		node := exec.CommandContext(t.Context(), r.program, role, "--config", n.Dir, "--mark-dir", n.MarkDir)
		testkit.Must(t, node.Start())
		r.running = append(r.running, node)
	}
	t.Cleanup(func() { r.stop(syscall.SIGKILL) })
	if release != testprogram.Release1 {
		r.Await(func() error { return r.try("resume", "--never-restored", "--old-host-off", "--no-witnesses") })
	}
	r.run("status", "--wait")
	return r
}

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

func (r *released) stop(signal syscall.Signal) {
	for _, node := range r.running {
		_ = node.Process.Signal(signal) // It may have ended with the test.
	}
	for _, node := range r.running {
		_ = node.Wait() // The signal ended it.
	}
	r.running = nil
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

func TestNodesGoOnFromEachReleasesData(t *testing.T) {
	for _, release := range []string{testprogram.Release1, testprogram.Release2, testprogram.Release3} {
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run(fmt.Sprint(release, " ", signal), func(t *testing.T) {
				t.Parallel()
				goOnFrom(t, release, signal)
			})
		}
	}
}

func goOnFrom(t *testing.T, release string, signal syscall.Signal) {
	r := startReleased(t, release)
	hasReferences := release != testprogram.Release1
	today := time.Now().UTC().Format(time.DateOnly)
	invoice := []string{"transfer", "2", "3", "25"}
	if hasReferences {
		invoice = append(invoice, "--reference", "invoice", "--date", today)
	}
	r.run("open", "1", "--issuing")
	r.run("open", "2", "--amount", "900", "--from", "1")
	r.run("open", "3")
	r.run(append(invoice, "--memo", "before the upgrade", "--receipt", r.at("receipt.json"))...)
	r.run("backup", r.at("backup"), "--config", r.Voters[0].Dir)
	testkit.Must(t, os.WriteFile(r.at("file.csv"), []byte("from,to,amount\n2,3,100\n2,3,200\n"), 0o600))
	if hasReferences {
		r.run("hold", "2", "3", "40", "--for", "72h", "--reference", "deposit", "--date", today)
		r.run("bulk", r.at("file.csv"))
	} else {
		r.run("transfer", "2", "3", "300")
	}
	r.stop(signal)

	for _, n := range r.nodes() {
		n.Start()
	}
	if release == testprogram.Release1 {
		r.Resume() // Its voters kept no proof that their disks are current.
	}
	r.Await(func() error {
		if out := r.Run("upgrade", "finish"); out.Code != 0 {
			return fmt.Errorf("upgrade finish: %s%s", out.Stdout, out.Stderr)
		}
		return nil
	})
	r.MustRun("status", "--wait")
	r.wantBalances(map[string]string{"2": "575", "3": "325"})
	if release == testprogram.Release1 { // Its receipts leave their results out.
		index := strings.Fields(r.Run("verify", r.at("receipt.json")).Stdout)[1]
		r.MustRun("prove", "result", index, "--receipt", r.at("receipt.json"))
	}
	r.MustRun("verify", r.at("receipt.json"))
	if out := r.MustRun("history", "3"); !strings.Contains(out, "before the upgrade") {
		t.Errorf("the history lacks its first payment:\n%s", out)
	}
	if hasReferences {
		r.Run(invoice...) // The balances show that it is not paid again.
		r.MustFail(4, []string{"bulk", r.at("file.csv"), "--batch", "again"}, "by an earlier release")
		r.MustRun("post", "deposit", "40", "--by-reference")
	} else {
		r.MustRun("transfer", "2", "3", "40")
	}
	r.wantBalances(map[string]string{"2": "535", "3": "365"})

	// The release's backup brings a voter back, which then catches up across the switch.
	lost := r.Voters[0]
	lost.Stop()
	lost.Wipe()
	r.MustRun("restore", r.at("backup"), "--config", lost.Dir)
	lost.Start()
	r.MustRun("status", "--wait")
	r.wantBalances(map[string]string{"2": "535", "3": "365"})
	for _, n := range r.nodes() {
		r.MustRun("audit", "--node", n.Address)
	}
}
