//go:build slow

package releases

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

var undatedInvoice = []string{"transfer", "2", "3", "25", "--reference", "invoice"}

// startNotarised has a release fill a cluster with notaries, an archive, a pruned log, two holds, an open batch and a backup.
func startNotarised(t *testing.T, release string) *released {
	t.Parallel()
	r := startReleased(t, release, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	r.run("open", "1", "--issuing")
	r.run("open", "2", "--amount", "900", "--from", "1")
	r.run("open", "3")
	r.run(append(undatedInvoice, "--receipt", r.at("receipt.json"))...)
	r.run("hold", "2", "3", "40", "--for", "72h", "--reference", "deposit")
	r.run("hold", "2", "3", "50", "--for", "72h", "--reference", "option")
	testkit.Must(t, os.WriteFile(r.at("may.csv"), []byte("from,to,amount,reference\n2,3,100,A\n2,4,200,B\nTotal,,300\n"), 0o600))
	testkit.WantMessage(t, r.try("bulk", r.at("may.csv"), "--batch", "may"), "1 booked, 0 booked before, 1 refused")
	r.run("backup", r.at("backup"), "--config", r.Voters[0].Dir)
	r.Prune(r.Voters[0].Status().GetVerifiedIndex(), r.Voters...)
	return r
}

// settle finishes, under the present rules, all that startNotarised left open.
func (r *released) settle() {
	r.finishUpgrade()
	r.wantBalances(map[string]string{"2": "775", "3": "125"})
	r.MustRun("verify", r.at("receipt.json"))
	r.MustRun(undatedInvoice...) // The balances show that it is not paid again.
	r.MustRun("post", "deposit", "40", "--by-reference")
	r.MustRun("void", "option", "--by-reference")
	r.MustRun("open", "4")
	if out := r.MustRun("bulk", r.at("may.csv"), "--batch", "may"); !strings.Contains(out, "1 of them by an earlier run") {
		r.t.Errorf("the open batch ends with:\n%s", out)
	}
	r.restoreAVoter()
	r.wantBalances(map[string]string{"2": "535", "3": "165", "4": "200"})
	for _, n := range r.nodes() {
		r.MustRun("audit", "--node", n.Address)
	}
}

func TestANotarisedClusterGoesOnFromEachReleasesData(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testprogram.Release4, testprogram.Release5, testprogram.Release6} {
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run(fmt.Sprint(release, " ", signal), func(t *testing.T) {
				r := startNotarised(t, release)
				r.stop(signal, r.processes()...)
				for _, n := range r.processes() {
					n.Start(testcluster.AsReleased)
				}
				r.settle()
			})
		}
	}
}

func TestEveryNodeRunsBesideTheLastReleaseAndCanGoBackUntilTheSwitch(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testprogram.Release5, testprogram.Release6} {
		t.Run(release, func(t *testing.T) { rollForthAndBack(startNotarised(t, release)) })
	}
}

func rollForthAndBack(r *released) {
	r.run("open", "9")
	load, paid := r.StartLoad(), 0
	bothProgramsWork := func() {
		r.MustRun("status", "--wait")
		r.run("status", "--wait")
		r.MustRun("transfer", "1", "9", "1000000")
		r.run("transfer", "1", "9", "1000000")
		paid += 2_000_000
		r.wantBalances(map[string]string{"9": fmt.Sprint(paid)})
		r.run("balance", "9")
		load.AwaitProgress()
	}
	// Voter a goes before its notary, and voter b after its own.
	order := []*testcluster.Node{r.Voters[0], r.Notaries[1], r.Learners[0], r.Voters[1], r.Notaries[0], r.Notaries[2], r.Voters[2]}
	upgrade := func() {
		for _, n := range order {
			r.t.Log("upgrading", n.Name)
			r.stop(syscall.SIGTERM, n)
			n.Start()
			bothProgramsWork()
		}
	}
	upgrade()
	for i, n := range slices.Backward(order) {
		r.t.Log("taking back", n.Name)
		if i%2 == 0 {
			n.Kill()
		} else {
			n.Stop()
		}
		r.start(n)
		bothProgramsWork()
	}
	upgrade()
	load.Finish(r.nodes()...)
	r.settle()
}

func TestAnUpgradeIsNotFinishedBesideANotaryThatGivesNoVeto(t *testing.T) {
	t.Parallel()
	r := startReleased(t, testprogram.Release4, testcluster.Options{})
	old, others := r.Notaries[0], r.processes()[1:]
	r.stop(syscall.SIGTERM, others...)
	for _, n := range others {
		n.Start()
	}
	r.MustRun("status", "--wait")
	r.MustFail(4, []string{"upgrade", "finish", "--leave-learners"}, old.Name, "keeps no certificate")
	r.stop(syscall.SIGTERM, old)
	old.Start()
	r.MustRun("status", "--wait")
	spare := r.AddNode("spare", pki.Notary)
	r.Notaries = append(r.Notaries, spare)
	r.start(spare)
	r.AwaitFailure(1, []string{"upgrade", "finish", "--notary", "a=" + spare.Address}, "upgrade spare first")
	r.finishUpgrade()

	old.Stop()
	r.start(old)
	r.AwaitAlarm(old.Name, "notary_outdated")
	r.stop(syscall.SIGTERM, old)
	old.Start()
	r.AwaitCleared("notary_outdated")
}
