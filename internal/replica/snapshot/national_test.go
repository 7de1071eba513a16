package snapshot_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var (
	nationalAccounts = flag.Uint64("accounts", 10_000_000, "for BenchmarkNationalLedger")
	nationalRate     = flag.Int("rate", 40_000, "its transfers a second")
	nationalPhase    = flag.Duration("phase", 10*time.Second, "the length of each of its loads")
)

// BenchmarkNationalLedger runs three voters under transfers between uniformly drawn accounts, which is the worst case for deltas.
// It times receipts, then a voter from a kill to voting, and then receipts while all three write whole snapshots from memory.
func BenchmarkNationalLedger(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{})
	admin, killed := c.Client("admin"), c.Voters[2]
	last := logtest.Must(admin.Submit(b.Context(), client.LedgerCommand(ledger.Open{Issuing: true}, "")))
	for first := uint64(1); first <= *nationalAccounts; first += ledger.MaxOpen {
		last = logtest.Must(admin.Submit(b.Context(), client.LedgerCommand(ledger.Open{Account: first, Count: ledger.MaxOpen, Amount: 1 << 30}, "")))
	}
	saved := func(n *testcluster.Node) snapshot.Chain {
		folder := snapshot.ReadFolder(disk.OS{}, n.DataDir)
		return logtest.Must(folder.Chain(slices.Max(append(logtest.Must(folder.List()), 0)), math.MaxUint64))
	}
	for _, n := range c.Voters {
		for saved(n).End < last.Index*3/4 { // The last accounts may be too few for a delta.
			time.Sleep(100 * time.Millisecond)
		}
	}
	b.ReportMetric(transfer(b, admin, *nationalPhase), "p99-ms")

	var load sync.WaitGroup
	load.Go(func() { b.ReportMetric(transfer(b, admin, *nationalPhase), "p99-ms-in-restart") })
	began := time.Now()
	killed.Kill()
	killed.Start()
	c.Await(func() error {
		if log := killed.Log(); !strings.Contains(log[strings.LastIndex(log, "state loaded"):], "state=voting") || strings.Count(log, "state loaded") < 2 {
			return errors.New("it does not vote")
		}
		return nil
	})
	b.ReportMetric(time.Since(began).Seconds(), "s-to-voting")
	c.Await(func() error {
		if out := c.Run("balance", "1", "--node", killed.Address); out.Code != 0 {
			return fmt.Errorf("%+v", out)
		}
		return nil
	})
	b.ReportMetric(time.Since(began).Seconds(), "s-to-a-proof")
	load.Wait()
	b.Log(regexp.MustCompile(`state loaded.*`).FindAllString(killed.Log(), -1)[1])

	for _, n := range c.Voters { // Each writes another at once.
		folder := snapshot.ReadFolder(disk.OS{}, n.DataDir)
		testkit.Must(b, errors.Join(folder.Remove(saved(n).Base), folder.RemoveDeltas(math.MaxUint64)))
	}
	b.ReportMetric(transfer(b, admin, *nationalPhase), "p99-ms-in-snapshots")
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Voters[0].PID())); err == nil {
		b.Logf("%s", regexp.MustCompile(`VmHWM.*`).Find(status))
	}
}

// transfer sends at a fixed rate, whatever has come back, and returns the receipts' 99th percentile in milliseconds.
func transfer(b *testing.B, admin *client.Client, length time.Duration) float64 {
	var running sync.WaitGroup
	took, start := make([]time.Duration, int(length.Seconds()*float64(*nationalRate))), time.Now()
	for i := range took {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(*nationalRate))
		time.Sleep(time.Until(due))
		from := rand.Uint64N(*nationalAccounts)
		to := (from + 1 + rand.Uint64N(*nationalAccounts-1)) % *nationalAccounts
		running.Add(1)
		finish := func(_ client.Receipt, err error) {
			defer running.Done()
			if took[i] = time.Since(due); err != nil {
				b.Error(err)
			}
		}
		if err := admin.SubmitAsync(b.Context(), client.LedgerCommand(ledger.Transfer{From: 1 + from, To: 1 + to, Amount: 1}, ""), finish); err != nil {
			finish(client.Receipt{}, err)
		}
	}
	running.Wait()
	slices.Sort(took)
	return took[len(took)*99/100].Seconds() * 1000
}
