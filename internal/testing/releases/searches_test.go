//go:build slow

package releases

import (
	"fmt"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
	"tally/ledger"
)

// startWithOldReferences gives a cluster of the sixth release whose first notes have left memory, and a way to send them again.
func startWithOldReferences(t *testing.T) (r *released, send func(count int, want ledger.Code, to *testcluster.Node)) {
	r = startReleased(t, testprogram.Release6, testcluster.Options{})
	r.run("bounds", "recent_references=128")
	day := time.Now()
	send = func(count int, want ledger.Code, to *testcluster.Node) {
		t.Helper()
		c := r.ClientOnlyOf("admin", to, false)
		for n := range count {
			note := ledger.Referenced{Reference: ledger.Reference{Text: strconv.Itoa(n), Date: day}, Command: ledger.Note("")}
			receipt, err := c.Submit(r.Context(), client.LedgerCommand(note, ""))
			if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != want {
				t.Fatalf("at %s note %d is %v, and not %v: %v", to.Name, n, result.Code, want, err)
			}
		}
	}
	send(300, ledger.OK, r.Voters[0])
	for _, n := range r.Voters {
		r.Await(func() error {
			if files, _ := filepath.Glob(filepath.Join(n.DataDir, runs.Dir, "*.run")); len(files) < 3 {
				return fmt.Errorf("%s has %d runs", n.Name, len(files))
			}
			return nil
		})
	}
	time.Sleep(references.GraceMS*time.Millisecond + time.Second)
	return r, send
}

// A voter of the sixth release asks no second for its searches, and does not say how far it can search.
func TestSearchesInAClusterThatIsMixedWithTheSixthRelease(t *testing.T) {
	t.Parallel()
	r, send := startWithOldReferences(t)
	old, upgraded, lacking := r.Voters[0], r.Voters[1], r.Voters[2]
	r.stop(syscall.SIGTERM, upgraded)
	upgraded.Start()
	r.AwaitVoting()
	r.stop(syscall.SIGTERM, lacking)
	mend := lacking.LoseRuns()
	lacking.Start()
	r.AwaitVoting()
	send(20, ledger.Duplicate, old)
	send(20, ledger.Duplicate, upgraded)

	mend()
	r.stop(syscall.SIGKILL, old)
	send(20, ledger.Duplicate, upgraded)
	r.start(old)
	r.AwaitVoting()
	upgraded.Kill()
	send(20, ledger.Duplicate, old)
	send(20, ledger.Duplicate, lacking)
}
