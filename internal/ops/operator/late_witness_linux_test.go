package operator_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/testcluster"
)

func TestRestoredRegionsWaitForALearnerHoweverLateItIs(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	all, learner := votersAndNotaries(c), c.Learners[0]
	rollBack := copyStoppedDisks(t, all)
	each(all, start)
	mustSave(t, c, "pay Alice", learner)
	learner.Stop()
	each(all, (*testcluster.Node).Kill)
	rollBack()
	forget(t, c)
	each(all, start)
	mustStayStopped(t, c)
	c.AwaitAlarm("a", "witness_needed")
	learner.Start()
	c.AwaitCleared("witness_needed")
	mustBeStopped(t, c)
	c.AwaitFailure(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
}

// The log is idle for longer than a witness may lag, and the learner comes back last.
func TestAPowerCutOfLearnersTooNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	learner := c.Learners[0]
	receipt := mustSave(t, c, "pay Alice", learner)
	time.Sleep(rollback.NearEnd + 2*time.Second)
	now := time.Now().UnixMilli()
	c.Await(func() error {
		if learner.Status().GetLogTimeMs() < now {
			return errors.New("the learner is behind")
		}
		return nil
	})
	each(slices.Concat(c.Voters, c.Notaries, c.Learners), func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	each(votersAndNotaries(c), start)
	c.AwaitAlarm("a", "witness_needed")
	c.AwaitFailure(exitUnhealthy, []string{"status"}, "witness_needed", "tally resume --never-restored --no-witnesses")
	learner.Start()
	mustSave(t, c, "pay Bob", learner)
	mustHold(t, c, learner, receipt)
	c.AwaitCleared("witness_needed")
}

// A wiped learner copies the whole log from the disks that are in doubt.
func TestWithNoLearnerThatWasCurrentAPowerCutTakesTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	learner := c.Learners[0]
	learner.Kill()
	learner.Wipe()
	cutPower(t, votersAndNotaries(c))
	learner.Start()
	mustStayStopped(t, c)
	c.AwaitAlarm("a", "witness_needed")
	c.AwaitFailure(exitVetoed, resume("--timeout", "5s"), "--no-witnesses")
	c.MustRun(resume("--no-witnesses")...)
	mustSave(t, c, "pay Bob", learner)
}

// With its notary down the voter makes no key, and so no folder for keys.
func TestAWipedVoterStoresAWitnessesCertificate(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	a := c.Voters[0]
	each(votersAndNotaries(c), (*testcluster.Node).Kill)
	a.Wipe()
	a.Start()
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(a.DataDir, "keys", "witness"))
		return err
	})
}
