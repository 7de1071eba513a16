package successor_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/storage/carried"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func (d *drill) edit(n *testcluster.Node, change func(*config.Node)) {
	var settings config.Node
	path := filepath.Join(n.Dir, config.NodeFile)
	testkit.Must(d.t, jsonfile.Read(path, &settings))
	change(&settings)
	testkit.Must(d.t, jsonfile.Write(path, settings, 0o644))
}

// leaveALearnerAhead ends every node, with a payment of 200 that the first learner has and voter a lacks.
func (d *drill) leaveALearnerAhead() {
	d.Voters[0].Stop()
	d.submit(pay(200), d.Learners[0])
	d.Learners[0].Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
}

func TestASuccessorIsFoundedAgainOnALongerLog(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, ahead, wiped := d.Voters[0], d.Learners[0], d.Learners[1]
	wiped.Stop()
	wiped.Wipe()
	wiped.LoseMark()
	d.leaveALearnerAhead()
	d.fence(a)
	d.mustFound(d.found(d.PlanVoter("d"), d.PlanVoter("e")))
	d.MustFail(4, d.join(ahead), "inherits")
	testkit.Must(t, jsonfile.Write(filepath.Join(wiped.Dir, config.GenesisFile), d.Genesis, 0o644))
	d.fence(wiped) // That makes a data folder of the successor that is given up.

	d.files = d.files[:1]
	d.fence(ahead)
	newF, newG := d.PlanVoter("f"), d.PlanVoter("g")
	d.MustFail(4, d.found(newF, newG), "--last-voters-off")
	d.MustRun(d.join(a)...)
	if f := d.mustFound(d.found(newF, newG), "--last-voters-off"); !slices.Contains(f.Lost, "d") || !slices.Contains(f.Lost, "e") {
		t.Errorf("it revokes %q, and d and e could still start the first successor", f.Lost)
	}
	d.begin([]*testcluster.Node{a, ahead, wiped}, newF, newG)
	last := d.submit(pay(1))
	for _, n := range []*testcluster.Node{a, ahead, wiped, newF} {
		if got := d.balance(n, last); got != 201 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
}

func TestVotersThatAllKeepTheirSeatsFindALearnersLog(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	learner := d.Learners[0]
	d.submit(pay(5), learner)
	learner.Stop()
	for _, n := range d.Voters {
		n.Kill()
		n.Wipe()
		n.LoseMark()
	}
	d.fence(append(d.Voters[:3:3], learner)...)
	d.mustFound(d.found())
	d.begin(d.Voters)
	d.Voters[0].AwaitOwnAlarm("inheritance_missing")
	d.begin(d.Learners)
	d.Voters[0].AwaitCleared("inheritance_missing")
	if got := d.balance(d.Voters[0], d.submit(pay(1))); got != 6 {
		t.Errorf("the balance is %d", got)
	}
}

func TestFoundAndJoinGoOnWhereTheyWereKilled(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, ahead, old := d.Voters[0], d.Learners[0], d.Genesis
	d.leaveALearnerAhead()
	newD, newE := d.PlanVoter("d"), d.PlanVoter("e")
	d.fence(a)
	d.mustFound(d.found(newD, newE))
	// It was killed before its last step, and then after it.
	testkit.Must(t, jsonfile.Write(filepath.Join(d.Dir, config.GenesisFile), old, 0o644))
	if first, again := d.mustFound(d.found(newD, newE)), d.mustFound(d.found(newD, newE)); first.Cluster != again.Cluster {
		t.Error("the same command founded a second successor")
	}

	// An override was killed when it had moved some of the log.
	backup := filepath.Join(t.TempDir(), "backup")
	d.MustRun("backup", backup, "--config", a.Dir)
	name := "abandoned-" + old.ID().String()[:16]
	begun := filepath.Join(ahead.DataDir, "abandoning", name)
	testkit.Must(t, os.MkdirAll(begun, 0o700))
	testkit.Must(t, os.WriteFile(filepath.Join(ahead.DataDir, store.RestoringName), nil, 0o600))
	for _, part := range store.Names()[:2] {
		testkit.Must(t, os.Rename(filepath.Join(ahead.DataDir, part), filepath.Join(begun, part)))
	}
	d.MustFail(1, []string{"restore", backup, "--config", ahead.Dir}, "successor join again")
	d.MustFail(1, []string{"backup", backup + "2", "--config", ahead.Dir}, "successor join again")
	d.MustRun(d.join(ahead, "--override")...)
	d.MustAuditWithNoEnd(filepath.Join(ahead.DataDir, name), "--genesis", logtest.Must(filepath.Glob(filepath.Join(ahead.Dir, "genesis-*.json")))[0])

	d.begin([]*testcluster.Node{a, ahead}, newD, newE)
	if got := d.balance(ahead, d.submit(pay(1))); got != 1 {
		t.Errorf("the balance is %d", got)
	}
}

// hideCarried keeps the file of carried entries from the survivors.
func (d *drill) hideCarried() { testkit.Must(d.t, os.Remove(filepath.Join(d.Dir, carried.Name))) }
