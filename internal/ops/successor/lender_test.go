package successor_test

import (
	"path/filepath"
	"testing"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestAPrunedSurvivorStillLendsItsSnapshotBesideALearnerWithSomeCarriedEntries(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2, Horizon: 5 * time.Second, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	a, between, longest := d.Voters[0], d.Learners[0], d.Learners[1]
	d.Prune(1, a)
	d.submit(pay(1), a, between, longest)
	a.Stop()
	d.submit(pay(20), between)
	between.Stop()
	d.submit(pay(300), longest)
	longest.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a, between, longest)
	voters := d.planVoters("d", "e")
	if f := d.mustFound(d.found(voters...)); f.Source != a.Name {
		t.Fatalf("the voters are to copy the log from %s", f.Source)
	}

	alone := filepath.Join(t.TempDir(), config.GenesisFile) // The runbook gives a survivor no file of carried entries.
	testkit.Must(t, jsonfile.Write(alone, d.Genesis, 0o644))
	d.MustRun("successor", "join", alone, "--config", a.Dir, "--mark-dir", a.MarkDir)
	d.begin(d.Learners[:1])
	between.Status()
	a.Start("--peer", between.Address)
	a.AwaitOwnAlarm("inheritance_missing") // It has taken all that it will take from the learner.

	d.begin(nil, voters...)
	for _, n := range append(voters, a) {
		n.AwaitReady()
	}
	last := d.submit(pay(4000))
	for _, n := range append(voters, a, between) {
		if got := d.balance(n, last); got != 4321 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
}
