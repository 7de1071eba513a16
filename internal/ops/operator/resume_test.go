package operator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

const (
	exitVetoed = 4
	// stoppedFor is far longer than three voters take to certify an entry, if they are going to.
	stoppedFor = 3 * time.Second
)

// reboot voids a stopped node's marks in place, as a new boot of the same host does.
func reboot(t *testing.T, n *testcluster.Node) {
	t.Helper()
	marks, err := filepath.Glob(filepath.Join(n.MarkDir, "*"))
	testkit.Must(t, err)
	for _, mark := range marks {
		testkit.Must(t, os.Truncate(mark, 0))
	}
}

func each(nodes []*testcluster.Node, do func(*testcluster.Node)) {
	for _, n := range nodes {
		do(n)
	}
}

func start(n *testcluster.Node) { n.Start() }

func save(ctx context.Context, c *testcluster.Cluster, text string) (client.Receipt, error) {
	user := c.Client("admin")
	defer user.Close()
	return user.Submit(ctx, opaque(text))
}

func opaque(text string) client.Command {
	return client.Command{ID: client.NewID(), Opaque: true, Data: []byte(text)}
}

func mustSave(t *testing.T, c *testcluster.Cluster, text string, seenBy ...*testcluster.Node) client.Receipt {
	t.Helper()
	receipt, err := save(c.Context(), c, text)
	testkit.Must(t, err)
	for _, n := range seenBy {
		mustHold(t, c, n, receipt)
	}
	return receipt
}

func mustHold(t *testing.T, c *testcluster.Cluster, n *testcluster.Node, receipt client.Receipt) {
	t.Helper()
	reader := c.Client("admin", n)
	defer reader.Close()
	c.Await(func() error {
		found, err := reader.Entry(c.Context(), receipt.Index, receipt.Fresh())
		if err == nil && found.Leaf != receipt.Leaf {
			t.Fatalf("%s has another entry at index %d", n.Name, receipt.Index)
		}
		return err
	})
}

func mustBeStopped(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), stoppedFor)
	defer cancel()
	if receipt, err := save(ctx, c, "pay Bob"); err == nil {
		t.Fatalf("a second history gave a receipt for index %d", receipt.Index)
	}
}

func resume(flags ...string) []string {
	return append([]string{"resume", "--never-restored"}, flags...)
}

// forget empties the operator's folder of what commands have left there.
func forget(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	for _, name := range []string{"witness.json", "permits.json", "notarised.json"} {
		testkit.Must(t, os.RemoveAll(filepath.Join(c.UserDir("admin"), name)))
	}
}

// copyVoters takes raw copies of all three disks while the voters are stopped, and returns what rolls them back and reboots them.
func copyVoters(t *testing.T, c *testcluster.Cluster) (rollBack func()) {
	t.Helper()
	each(c.Voters, (*testcluster.Node).Kill)
	var putBacks []func()
	for _, n := range c.Voters {
		putBacks = append(putBacks, testcluster.RawCopy(t, n.DataDir))
	}
	each(c.Voters, start)
	return func() {
		for i, n := range c.Voters {
			n.Kill()
			putBacks[i]()
			reboot(t, n)
		}
		each(c.Voters, start)
	}
}

func TestAFirstStartWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	if out := c.MustRun(resume()...); !strings.Contains(out, "nothing to resume") {
		t.Errorf("on a working cluster it says %q", out)
	}
	c = testcluster.New(t, testcluster.Options{NoNotaries: true, Unattended: true})
	each(c.Voters, start)
	c.AwaitAlarm("", "resume_needed")
	c.AwaitAlarm("a", "voter_unproven")
	c.MustRun("resume", "--dry-run")
	mustBeStopped(t, c)
	if log := c.Voters[0].Log(); !strings.Contains(log, "tally resume --never-restored") {
		t.Errorf("the voter's log does not name the command:\n%s", log)
	}
	c.MustRun(resume()...)
	mustSave(t, c, "pay Alice")
	c.AwaitCleared("resume_needed")
	c.AwaitCleared("voter_unproven")
}

func TestAPowerCutWaitsForTheOperatorAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	learner := c.Learners[0]
	learner.AwaitWitness()
	receipt := mustSave(t, c, "pay Alice", learner)
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	each(c.Voters, start)
	mustBeStopped(t, c)
	mustHold(t, c, learner, receipt)

	learner.Stop()
	c.AwaitFailure(exitVetoed, resume("--timeout", "3s"), "0 of 1 learners", "--no-witnesses")
	learner.Start() // It cannot pass its barrier, and is a witness all the same.
	c.MustRun(resume()...)
	mustSave(t, c, "pay Bob")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestThreeRestoredHostsAreVetoedByEachKindOfWitness(t *testing.T) {
	t.Parallel()
	t.Run("a learner", func(t *testing.T) {
		t.Parallel()
		c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
		rollBack := copyVoters(t, c)
		mustSave(t, c, "pay Alice", c.Learners[0])
		rollBack()
		forget(t, c)
		mustBeStopped(t, c) // Meanwhile the voters may copy the learner's log, which must not get them past it.
		c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
		each(c.Voters, func(n *testcluster.Node) { n.Kill(); n.Start() })
		c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
	})
	t.Run("the archive", func(t *testing.T) {
		t.Parallel()
		c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
		rollBack := copyVoters(t, c)
		c.Prune(1, c.Voters[0])
		rollBack()
		forget(t, c)
		c.MustFail(exitVetoed, resume("--no-witnesses"), "the archive holds a certificate")
	})
	t.Run("an archive that is not mounted yet", func(t *testing.T) {
		t.Parallel()
		mount := t.TempDir()
		c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Args: []string{"--archive", mount, "--retain", "1MiB"}})
		c.Prune(1, c.Voters[0])
		each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
		testkit.Must(t, errors.Join(os.Rename(mount, filepath.Join(t.TempDir(), "volume")), os.Mkdir(mount, 0o700)))
		each(c.Voters, start)
		each(c.Voters, func(n *testcluster.Node) { n.AwaitOwnAlarm("voter_unproven") })
		c.AwaitFailure(exitVetoed, resume("--no-witnesses", "--timeout", "5s"), "--without-archive")
		c.MustRun(resume("--no-witnesses", "--without-archive", "--dry-run")...)
	})
	t.Run("the operator's folder", func(t *testing.T) {
		t.Parallel()
		c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
		rollBack := copyVoters(t, c)
		c.MustRun("submit", "pay Alice")
		rollBack()
		c.MustFail(exitVetoed, resume("--no-witnesses"), "the operator's folder holds a certificate")
	})
}

func TestTwoRolledBackVotersCannotCatchUpPastTheRollCall(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b, third := c.Voters[0], c.Voters[1], c.Voters[2]
	a.Stop()
	b.Stop()
	putBackA, putBackB := testcluster.RawCopy(t, a.DataDir), testcluster.RawCopy(t, b.DataDir)
	third.Stop()
	each(c.Voters[:2], start)
	mustSave(t, c, "pay Alice")
	candidate := c.AddNode("d", pki.Voter) // It copies certificates that a and b signed, and they copy those back.
	candidate.Start()
	c.Await(func() error {
		if candidate.Status().GetVerifiedIndex() < a.Status().GetVerifiedIndex() {
			return errors.New("the candidate is behind")
		}
		return nil
	})
	each(c.Voters[:2], func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	putBackA()
	putBackB()
	each(c.Voters, func(n *testcluster.Node) { n.Start("--peer", candidate.Address) })
	forget(t, c)
	mustBeStopped(t, c)
	c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed")
}

func TestAMarkLeftOnAnOldHostNeedsThatHostOff(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a := c.Voters[0]
	c.Voters[2].Kill()
	a.Stop()
	a.MarkDir += "-new-host"
	for range 2 { // A restart on the new host does not make it the disk's home.
		a.Start()
		c.MustFail(exitVetoed, resume("--no-witnesses", "--without", "c"), "--old-host-off")
		a.Stop()
	}
	a.Start()
	c.MustRun(resume("--no-witnesses", "--without", "c", "--old-host-off")...)
	mustSave(t, c, "pay Alice")
}

func TestARestoredMarkProvesNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b, third := c.Voters[0], c.Voters[1], c.Voters[2]
	third.Kill()
	a.Stop()
	putBackData, putBackMark := testcluster.RawCopy(t, a.DataDir), testcluster.RawCopy(t, a.MarkDir)
	a.Start()
	receipt := mustSave(t, c, "pay Alice")
	a.Kill()
	b.Kill()
	putBackData()
	putBackMark()
	a.Start()
	third.Start()
	mustBeStopped(t, c)
	b.Start()
	mustSave(t, c, "pay Carol")
	mustHold(t, c, a, receipt)
}

func TestRetiredMachinesMakeNoGhost(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b := c.Voters[0], c.Voters[1]
	a.Stop()
	putBack := testcluster.RawCopy(t, a.DataDir)
	a.Start()
	a.AwaitReady()
	c.Voters[2].Kill()
	var newcomers []*testcluster.Node
	for _, seat := range []string{"c", "b"} {
		n := c.AddNode(seat+"2", pki.Voter)
		n.Start()
		c.MustRun("replace", seat, "--with", n.Address)
		newcomers = append(newcomers, n)
	}
	b.Stop()
	b.Wipe()
	b.LoseMark()
	mustSave(t, c, "pay Alice")
	each(append(newcomers, a), (*testcluster.Node).Kill)
	putBack()
	reboot(t, a)
	each(c.Voters, start)
	mustBeStopped(t, c)
	c.MustFail(exitVetoed, resume("--no-witnesses", "--old-host-off"), "the operator's folder holds a certificate")
}

func TestAFolderIsResumedOnlyOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{NoNotaries: true, Unattended: true})
	var putBacks []func()
	for _, n := range c.Voters {
		putBacks = append(putBacks, testcluster.RawCopy(t, n.DataDir))
	}
	each(c.Voters, start)
	c.MustRun(resume()...)
	testkit.Must(t, os.Remove(filepath.Join(c.UserDir("admin"), "witness.json")))
	for i, n := range c.Voters {
		n.Kill()
		n.LoseMark()
		putBacks[i]()
	}
	each(c.Voters, start)
	c.MustFail(exitVetoed, resume(), "another disk has been resumed")
}

func TestAMistakenStartOnAnEmptyMountSpoilsNothing(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"in the same boot": false, "after a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
			receipt, mistaken := mustSave(t, c, "pay Alice"), c.Voters[1:]
			each(mistaken, (*testcluster.Node).Kill)
			mount := map[*testcluster.Node]func(){}
			for _, n := range mistaken {
				if rebooted {
					reboot(t, n)
				}
				mount[n] = testcluster.RawCopy(t, n.DataDir)
				n.Wipe()
				n.Start()
			}
			c.AwaitAlarm("a", "two_voters_lost")
			c.MustFail(exitVetoed, resume("--no-witnesses"), "has lost data")
			each(mistaken, func(n *testcluster.Node) { n.Stop(); mount[n](); n.Start() })
			c.MustRun(resume("--no-witnesses")...)
			mustSave(t, c, "pay Bob")
			c.AwaitCleared("two_voters_lost")
			each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}

func TestMarksThatAreDeletedUnderTheVotersAreMadeAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	each(c.Voters, (*testcluster.Node).LoseMark)
	for _, n := range c.Voters {
		c.Await(func() error {
			if strings.Count(n.Log(), "has made it again") < 2 {
				return errors.New(n.Name + " has not noticed")
			}
			return nil
		})
	}
	each(c.Voters, (*testcluster.Node).Kill)
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
}

func TestResumeNamesTheVoterThatIsMissing(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{NoNotaries: true, Unattended: true})
	each(c.Voters[:2], start)
	c.AwaitAlarm("", "resume_needed")
	c.AwaitFailure(exitUnavailable, resume("--timeout", "3s"), "--without c")
	c.MustFail(1, resume("--without", "z"), `no seat "z"`)
	c.MustRun(resume("--without", "c")...)
	c.Voters[2].Start()
	c.Voters[2].AwaitReady()
}

func TestALearnerThatFailsBackNeverExposesLess(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	learner := c.Learners[0]
	learner.Stop()
	putBack, oldHost := testcluster.RawCopy(t, learner.DataDir), learner.MarkDir
	learner.MarkDir += "-standby"
	learner.Start()
	receipt := mustSave(t, c, "pay Alice", learner)
	learner.Stop()
	each(c.Voters, (*testcluster.Node).Kill)
	putBack()
	learner.MarkDir = oldHost
	learner.Start()
	learner.Status()
	ctx, cancel := context.WithTimeout(t.Context(), stoppedFor)
	defer cancel()
	if shown, err := c.Client("admin", learner).Certificate(ctx, client.Freshness{}); err == nil {
		t.Errorf("the learner exposes %d entries, after it served index %d", shown.Size, receipt.Index)
	}
	each(c.Voters, start)
	mustHold(t, c, learner, receipt)
}

func TestResumeIssuesPermitsUntilTheLogGoesOn(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{NoNotaries: true, Unattended: true})
	a := c.Voters[0]
	// With no way out, no voter reaches another, so the first permit cannot take effect.
	closed := []string{"--proxy", "socks5://" + c.AddNode("nobody", pki.Voter).Address}
	each(c.Voters, func(n *testcluster.Node) { n.Start(closed...) })
	ended := make(chan testcluster.Output, 1)
	go func() { ended <- c.Run(resume("--timeout", "40s")...) }()
	c.Await(func() error {
		if !strings.Contains(a.Log(), "took an operator's word") {
			return errors.New("no permit yet")
		}
		return nil
	})
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); n.Start() })
	if out := <-ended; out.Code != 0 {
		t.Fatalf("%+v", out)
	}
	mustSave(t, c, "pay Alice")
}

func TestResumeOutwaitsNodesThatNeverAnswer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 2})
	b := c.Voters[1]
	c.Learners[0].AwaitWitness()
	mustSave(t, c, "pay Alice", c.Learners...)
	for _, n := range []*testcluster.Node{c.Voters[2], c.Learners[1]} {
		n.Pause()
		defer n.Resume()
	}
	b.Kill()
	reboot(t, b)
	b.Start()
	if out := c.MustRun(resume("--without", "c")...); !strings.Contains(out, "1 of 2 learners") {
		t.Errorf("it says %q", out)
	}
	mustSave(t, c, "pay Bob")
}

// This is outside the promises: the word is false, and the one witness is down. The fork must at least not pass in silence.
func TestAFalseWordShowsOnceTheWitnessIsBack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	learner := c.Learners[0]
	rollBack := copyVoters(t, c)
	first := mustSave(t, c, "pay Alice", learner)
	learner.Stop()
	rollBack()
	forget(t, c)
	c.MustRun(resume("--no-witnesses")...)
	for mustSave(t, c, "pay Bob").Index <= first.Index {
		continue
	}
	learner.Start()
	c.AwaitAlarm(learner.Name, "conflict")
	c.MustRun("evidence", filepath.Join(learner.DataDir, replica.EvidenceFile))

	learner.Stop()
	learner.Wipe()
	learner.LoseMark()
	learner.Start()
	learner.AwaitReady()
	c.AwaitCleared("conflict")
}

func TestResumeLooksPastRetiredMachinesForTheSittingVoters(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	rollBack := copyVoters(t, c)
	retired := c.Voters[:3]
	var sitting []*testcluster.Node
	for _, seat := range []string{"a", "b", "c"} {
		n := c.AddNode(seat+"2", pki.Voter)
		n.Start()
		c.MustRun("replace", seat, "--with", n.Address)
		sitting = append(sitting, n)
	}
	mustSave(t, c, "pay Alice", c.Learners[0])
	c.Voters = retired
	each(sitting, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	c.Learners[0].Kill() // The retired machines would learn the later memberships from it.
	rollBack()
	mustBeStopped(t, c)
	c.MustFail(exitVetoed, resume("--old-host-off"), "is retired", "a2 at "+sitting[0].Address)

	each(sitting, start)
	for _, n := range sitting {
		n.AwaitOwnAlarm("voter_unproven")
	}
	c.MustRun(resume("--no-witnesses")...)
	each(retired, (*testcluster.Node).Kill)
	for _, n := range sitting {
		n.AwaitReady()
	}
}
