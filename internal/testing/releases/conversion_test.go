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
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
	"tally/ledger"
)

// bills is more than one command spends.
const bills = ledger.MaxSpend + 500

// startForgetful has the third release forget bills and place a hold with no reference. The last release then upgrades it, and this build runs it.
func startForgetful(t *testing.T) (_ *released, hold string) {
	t.Parallel()
	r := startReleased(t, testprogram.Release3, testcluster.Options{NoNotaries: true})
	r.run("open", "1", "--issuing")
	r.run("open", "2", "--amount", "9000", "--from", "1")
	r.run("open", "3")
	r.run("bounds", "references=128")
	file, first := []byte("from,to,amount,reference,date\n"), time.Now().UTC().Add(-24*time.Hour)
	for i := range bills {
		file = fmt.Appendf(file, "2,3,1,bill-%d,%s\n", i, first.Add(time.Duration(i)*time.Second).Format(time.RFC3339))
	}
	testkit.Must(t, os.WriteFile(r.at("bills.csv"), file, 0o600))
	r.run("bulk", r.at("bills.csv"))
	hold = fmt.Sprint(logtest.Must(r.Client("admin").Book(r.Context(), ledger.Hold{From: 2, To: 3, Amount: 40, Timeout: 72 * time.Hour}, "")).Index)

	r.program = testprogram.Release(t, testprogram.Release5)
	for _, n := range r.nodes() {
		r.stop(syscall.SIGTERM, n)
		r.start(n)
		r.Await(func() error { return r.try("status", "--wait") })
	}
	r.Await(func() error { return r.try("upgrade", "finish", "--no-notaries") })
	r.run("bounds", "references=100000")
	for _, n := range r.nodes() {
		r.stop(syscall.SIGTERM, n)
		n.Start()
		r.MustRun("status", "--wait")
	}
	return r, hold
}

func payToday(reference string) []string {
	return []string{"transfer", "2", "3", "1", "--reference", reference, "--date", time.Now().UTC().Format(time.RFC3339)}
}

func (r *released) wantBillsSpent(paid int) {
	for _, i := range []int{0, ledger.MaxSpend - 1, ledger.MaxSpend, bills - 200} {
		r.MustFail(5, payToday(fmt.Sprint("bill-", i)), "too_old")
	}
	r.MustRun(payToday("a new bill")...)
	r.MustRun("transfer", "2", "3", "1", "--reference", "an undated bill")
	r.wantBalances(map[string]string{"3": fmt.Sprint(paid + 2)})
	if out := r.MustRun("upgrade", "finish"); !strings.Contains(out, "nothing to finish") {
		r.t.Errorf("another run says:\n%s", out)
	}
	r.MustRun("audit", "--node", r.Learners[0].Address)
}

func TestOldHoldsEndBeforeTheSwitchAndForgottenBillsAreSpentAfterIt(t *testing.T) {
	r, hold := startForgetful(t)
	r.AwaitFailure(4, []string{"upgrade", "finish"}, "Holds with no reference", hold, "Nothing was changed")
	testkit.WantMessage(t, r.try("upgrade", "finish", "--no-notaries"), "some holds have no reference")
	r.MustRun("post", hold, "40", "--by-index")
	r.finishUpgrade()
	r.wantBillsSpent(bills + 40)
}

// The last release's command makes the switch and no more, like this build's when it is interrupted.
func TestAnUpgradeThatStopsAfterItsSwitchPaysNothingTwiceAndIsFinishedLater(t *testing.T) {
	r, hold := startForgetful(t)
	r.MustRun("void", hold, "--by-index")
	r.Await(func() error { return r.try("upgrade", "finish", "--no-notaries") })
	r.AwaitAlarm("a", "upgrade_unfinished")
	r.MustFail(5, payToday("bill-0"), "too_old")
	r.MustFail(5, payToday("a bill that waits"), "too_old")
	logtest.Must(r.Client("admin").Book(r.Context(), ledger.Spend{Owner: "admin", Texts: []string{"bill-0"}}, ""))

	r.finishUpgrade()
	r.AwaitCleared("upgrade_unfinished")
	r.wantBillsSpent(bills)
}
