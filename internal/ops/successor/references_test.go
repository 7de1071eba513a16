package successor_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/references"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// book sends numbered bills of one day, demands one result of all, and returns the last index.
func (d *drill) book(day time.Time, from, to int, want ledger.Code) uint64 {
	d.t.Helper()
	c, indexes := d.Client("admin"), make([]uint64, to)
	defer c.Close()
	var sending errgroup.Group
	sending.SetLimit(32)
	for n := from; n < to; n++ {
		sending.Go(func() error {
			bill := ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint("bill ", n), Date: day}, Command: ledger.Transfer{To: 1, Amount: 1}}
			receipt, err := c.Submit(d.Context(), client.LedgerCommand(bill, ""))
			if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != want {
				return fmt.Errorf("bill %d is %v, and not %v: %w", n, result.Code, want, err)
			}
			indexes[n] = receipt.Index
			return nil
		})
	}
	testkit.Must(d.t, sending.Wait())
	return slices.Max(indexes)
}

// A learner has no runs. So the new voters make them as they replay its log, or take them from the archive if they start from its snapshot.
func TestASuccessorOfALearnerKnowsTheReferencesThatWereOnTheLostVotersDisks(t *testing.T) {
	t.Parallel()
	for name, pruned := range map[string]bool{"whole": false, "pruned": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const bills, runs = 400, 4
			place, options := t.TempDir(), testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 20 * time.Second}
			if pruned {
				options.Args = []string{"--archive", place, "--retain", "1MiB"}
			}
			d, day := newDrill(t, options), time.Now().UTC().Truncate(24*time.Hour)
			learner := d.Learners[0]
			d.MustRun("bounds", "recent_references=128")
			d.book(day, 0, bills, ledger.OK)
			awaitRuns := func(pattern string, count int) {
				d.Await(func() error {
					if files := logtest.Must(filepath.Glob(pattern)); len(files) < count {
						return fmt.Errorf("%s has %d runs", pattern, len(files))
					}
					return nil
				})
			}
			for _, n := range d.Voters {
				awaitRuns(n.DataDir+"/runs/*.run", runs)
			}
			logTime := func() int64 { return d.submit(client.LedgerCommand(ledger.Note(""), "")).Certificate.Time }
			left := logTime() + references.GraceMS + 1000
			d.Await(func() error {
				if logTime() < left {
					return fmt.Errorf("the runs are in memory until %d", left)
				}
				return nil
			})
			last := d.book(day, 0, bills, ledger.Duplicate) // The log that is inherited has searches too.
			if pruned {
				d.Prune(last, learner)
				awaitRuns(place+"/*/runs/*.run", len(logtest.Must(filepath.Glob(d.Voters[0].DataDir+"/runs/*.run"))))
			}
			d.submit(pay(1), learner)
			for _, n := range slices.Concat(d.Learners, d.Voters) {
				n.Stop()
			}
			d.fence(learner)
			voters := d.planVoters("d", "e", "f")
			d.mustFound(d.found(voters...))
			d.begin(d.Learners, voters...)
			for _, n := range voters {
				n.AwaitReady()
			}
			d.book(day, 0, bills, ledger.Duplicate)
			d.book(day, bills, 2*bills, ledger.OK)
			if got := d.balance(learner, d.submit(pay(1))); got != 2*bills+2 {
				t.Errorf("the balance is %d", got)
			}
		})
	}
}
