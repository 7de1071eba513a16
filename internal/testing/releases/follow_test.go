//go:build slow

package releases

import (
	"fmt"
	"iter"
	"syscall"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

func TestOneStreamOfMovementsLastsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	r := startReleased(t, testprogram.Release5, testcluster.Options{})
	r.run("open", "1", "--issuing")
	r.run("open", "2")
	next, stop := iter.Pull2(r.Client("admin").Movements(t.Context(), []uint64{2, 3}, 0))
	defer stop()
	var balance int64
	want := func() {
		t.Helper()
		posting, err, _ := next()
		if testkit.Must(t, err); posting.Movements[2].Balance != balance {
			t.Fatalf("it gives %+v, and the balance is %d", posting, balance)
		}
	}
	want()
	upgradeNodes := func() {
		for _, n := range r.processes() {
			r.stop(syscall.SIGTERM, n)
			n.Start()
			r.MustRun("status", "--wait")
		}
	}
	for _, step := range []func(){func() {}, upgradeNodes, r.finishUpgrade} {
		step()
		for range 2 {
			r.MustRun("transfer", "1", "2", fmt.Sprint(balance+1))
			balance += balance + 1
			want()
		}
	}
}
