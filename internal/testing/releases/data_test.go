//go:build slow

package releases

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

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
	r := startReleased(t, release, testcluster.Options{NoNotaries: true})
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
	r.stop(signal, r.nodes()...)

	for _, n := range r.nodes() {
		n.Start(testcluster.AsReleased)
	}
	if release == testprogram.Release1 {
		r.Resume() // Its voters kept no proof that their disks are current.
	}
	r.finishUpgrade()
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
		r.MustFail(1, []string{"bulk", r.at("file.csv"), "--batch", "again", "--total", "300"}, "has no reference", "an earlier release")
		r.MustRun("post", "deposit", "40", "--by-reference")
	} else {
		r.MustRun("transfer", "2", "3", "40")
	}
	r.wantBalances(map[string]string{"2": "535", "3": "365"})

	r.restoreAVoter()
	r.wantBalances(map[string]string{"2": "535", "3": "365"})
	for _, n := range r.nodes() {
		r.MustRun("audit", "--node", n.Address)
	}
}
