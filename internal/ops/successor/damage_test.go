package successor_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestASuccessorTakesEachEntryFromASurvivorThatHasItWhole(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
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

// payAndStopTheLearner returns what damages that payment on the first voter, once that has ended.
// It spoils each copy that the voter's log may use, and nothing past the learner's end, where only a late resend can lie.
func (d *drill) payAndStopTheLearner(amount int64) (rot func()) {
	const memo = "rots on the voter"
	a, learner := d.Voters[0], d.Learners[0]
	d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: amount}, memo), a)
	next := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("the learner has this too")}
	d.submit(next, a, learner)
	learner.Stop()
	return func() {
		file, raw := logFile(a)
		shared := raw[:bytes.Index(raw, next.ID[:])]
		if !bytes.Contains(shared, []byte(memo)) {
			d.t.Fatalf("%s lacks the memo", file)
		}
		copy(shared, bytes.ReplaceAll(shared, []byte(memo), []byte("s"+memo[1:])))
		testkit.Must(d.t, os.WriteFile(file, raw, 0o600))
	}
}

// rotBehindAPayment ends the voters after a payment that the learner lacks, and damages an earlier entry on the first of them.
func (d *drill) rotBehindAPayment(end func(*testcluster.Node)) (payment client.Command, index uint64) {
	rot := d.payAndStopTheLearner(1)
	payment = pay(500)
	index = d.submit(payment, d.Voters[0]).Index
	d.Await(func() error { // The other two may have certified it without this one's vote.
		if !hasWritten(d.Voters[0], payment.ID[:]) {
			return os.ErrNotExist
		}
		return nil
	})
	for _, n := range d.Voters {
		end(n)
	}
	rot()
	return payment, index
}

func TestASurvivorThatMustReplayItsDamageMendsItFromAnother(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	survivors, voters := []*testcluster.Node{d.Voters[0], d.Learners[0]}, d.planVoters("d", "e")
	payment, index := d.rotBehindAPayment((*testcluster.Node).Stop)
	d.fence(survivors...)
	d.mustFound(d.found(voters...))
	d.hideCarried() // as in the runbook
	d.begin(survivors, voters...)
	d.mustKeep(payment, index, 501, survivors...)
}

func TestFoundDropsNothingUnaskedThatASurvivorHasServed(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a := d.Voters[0]
	payment, _ := d.rotBehindAPayment((*testcluster.Node).Kill)
	file, raw := logFile(a)
	testkit.Must(t, os.Truncate(file, int64(bytes.Index(raw, payment.ID[:]))))
	d.files = []string{filepath.Join(t.TempDir(), "a.json")}
	d.MustRun("successor", "fence", d.files[0], "--config", a.Dir, "--mark-dir", a.MarkDir)
	d.fence(d.Learners[0])
	d.MustFail(4, d.found(d.planVoters("d", "e")...), "a has served", "--give-up")
}

func TestFenceMendsAnEntryFromTheArchive(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Args: []string{"--archive", place}})
	const memo = "rots on the voter"
	d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: 1}, memo))
	d.sealAPack(place)
	d.submit(pay(1), d.Voters[0])
	d.Voters[0].Stop()
	spoil(t, filepath.Join(d.Voters[0].DataDir, "log", "*.seg"), []byte(memo), 0)
	d.fence(d.Voters[0])
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.Unreadable != "" || s.Unseen != "" {
		t.Error(s.Unreadable, s.Unseen)
	}
}

// One that root had made would lock the node's own user out.
func TestFenceMakesNoMark(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	d.rotBehindAPayment((*testcluster.Node).Kill)
	marks := filepath.Join(d.Voters[0].MarkDir, "after a reboot")
	d.MustRun("successor", "fence", filepath.Join(t.TempDir(), "a.json"), "--config", d.Voters[0].Dir, "--mark-dir", marks)
	if made := logtest.Must(filepath.Glob(marks)); made != nil {
		t.Errorf("it made %q", made)
	}
}
