package successor_test

import (
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestASuccessorTakesEachEntryFromASurvivorThatHasItWhole(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, learner := d.Voters[0], d.Learners[0]
	memos := map[*testcluster.Node]string{a: "rots on the voter", learner: "rots on the learner"}
	for _, memo := range memos {
		d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: 1}, memo), learner)
	}
	d.Fill(70_000, 8) // A start reads nothing before the last checkpoint.
	d.submit(pay(10), learner)
	learner.Stop()
	payment := pay(500)
	kept := d.submit(payment, a)
	for _, n := range d.Voters {
		n.Stop()
	}
	for n, memo := range memos {
		spoil(t, filepath.Join(n.DataDir, "log", "*.seg"), []byte(memo), 0)
	}

	voters := d.planVoters("d", "e")
	d.fence(a)
	d.MustFail(1, d.found(voters...), "has the longest log")
	d.fence(learner)
	d.mustFound(d.found(voters...))
	d.begin([]*testcluster.Node{a, learner}, voters...)
	d.mustKeep(payment, kept.Index, 512, voters[0], voters[1], a, learner)
}
