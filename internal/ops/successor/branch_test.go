package successor_test

import (
	"fmt"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestABranchDropsWhatASuccessorHasLost(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	branch := d.AddBranch("branch", d.UserDir("admin"))
	history := func(r *client.Reader) (text string) {
		d.Await(func() error {
			page, err := r.History(d.Context(), client.HistoryQuery{Account: 1, Limit: 1000}, client.Freshness{Barrier: true})
			text = fmt.Sprintln(page.Account)
			for _, m := range page.Movements {
				text += fmt.Sprintln(m.Index, m.ID, m.Step.Change, m.Balance)
			}
			return err
		})
		return text
	}
	branch.Start()
	d.Voters[0].Stop()
	for range 30 {
		d.submit(pay(1))
	}
	history(d.ReaderAt("admin", branch))
	lost := logtest.Must(d.ReaderAt("admin", branch).Balance(d.Context(), 1, client.Freshness{}))
	branch.Kill()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	for d.submit(pay(2)).Index < lost.Verified.Index { // The same indexes now name other payments.
	}
	branch.Start()
	if got, want := history(d.ReaderAt("admin", branch)), history(d.ReaderAt("admin", voters[0])); got != want {
		t.Errorf("the branch shows\n%s\nand the successor\n%s", got, want)
	}
}
