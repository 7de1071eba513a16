package operator_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/notary/lease"
	"tally/internal/ops/operator"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// replaceTwo gives the word that b's notary is destroyed. That is false if the test brings it back.
func replaceTwo(c *testcluster.Cluster) []string {
	return resume("--no-witnesses", "--notary", "a="+spareNotary(c, "a-notary-2").Address, "--notary", "b="+c.Notaries[1].Reinstall().Address)
}

// mustSaveNothingAt needs a user from before the fault, since a later one would refuse an old epoch's receipt.
func mustSaveNothingAt(t *testing.T, c *testcluster.Cluster, unaware client.Config, first client.Receipt) {
	t.Helper()
	user, err := client.New(unaware)
	testkit.Must(t, err)
	defer user.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if second, err := user.Submit(ctx, client.Command{ID: client.NewID(), Opaque: true}); err == nil {
		t.Fatalf("after a receipt for entry %d, they give one for entry %d", first.Index, second.Index)
	}
}

func TestTwoVotersThatGoBackWithTheirMemoryAndReplacedNotariesSaveNothingAlone(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ silence, wake func(*testcluster.Node) }{
		"killed": {(*testcluster.Node).Kill, start},
		"paused": {(*testcluster.Node).Pause, (*testcluster.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			old, two := c.Notaries[:2], c.Voters[:2]
			each(old, fault.silence)
			each(two, (*testcluster.Node).Stop)
			goBack, unaware := []func(){two[0].CopyWithMemory(), two[1].CopyWithMemory()}, c.ClientConfig("admin", two...)
			each(two, start)
			c.MustRun(replaceTwo(c)...)
			c.MustRun("status", "--wait")
			first := mustSave(t, c, "pay Alice")
			each(slices.Concat(c.Voters, c.Notaries[2:3]), (*testcluster.Node).Kill)
			for _, back := range goBack {
				back()
			}
			each(old, fault.wake)
			each(two, start)
			mustSaveNothingAt(t, c, unaware, first)
			each(two, func(n *testcluster.Node) { awaitNotaryProblem(c, n, "seat c: no answer") })

			c.Voters[2].Start() // It may have gone back too, for all that it knows without its notary.
			each(two, func(n *testcluster.Node) {
				awaitAnyOf(c, n, "its own notary does not answer", "no part in epoch", "unproven")
			})
		})
	}
}

// awaitAnyOf waits until a voter's notary or one of its alarms says one of some texts.
func awaitAnyOf(c *testcluster.Cluster, n *testcluster.Node, texts ...string) {
	c.Await(func() error {
		said := n.Status().String()
		if !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(said, text) }) {
			return operator.ErrUnreachable
		}
		return nil
	})
}

// The third seat is left as if it had failed just before it saw the certificate that ends the epoch.
func TestTheKeptNotaryTellsOfAResumeWhoseEndItNeverSaw(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	old, two, third, kept := c.Notaries[:2], c.Voters[:2], c.Voters[2], c.Notaries[2]
	each(old, (*testcluster.Node).Kill)
	each(append(c.Voters[:3:3], kept), (*testcluster.Node).Stop)
	goBack := []func(){two[0].CopyWithMemory(), two[1].CopyWithMemory(), third.CopyWithMemory(), testcluster.RawCopy(t, kept.DataDir)}
	unaware := c.ClientConfig("admin", two...)
	each(append(c.Voters[:3:3], kept), start)
	c.MustRun(replaceTwo(c)...)
	first := mustSave(t, c, "pay Alice")
	each(append(c.Voters[:3:3], kept), (*testcluster.Node).Kill)
	path := filepath.Join(kept.DataDir, "warned.json")
	warning, err := os.ReadFile(path)
	testkit.Must(t, err)
	for _, back := range goBack {
		back()
	}
	testkit.Must(t, os.WriteFile(path, warning, 0o600))
	each(votersAndNotaries(c), start)
	mustSaveNothingAt(t, c, unaware, first)
	each(two, func(n *testcluster.Node) { awaitNotaryProblem(c, n, "has begun to replace notaries") })
}

// abandonResume leaves a cluster as a command does that is cut short between its warning and its first appointment. The old notaries then come back.
func abandonResume(t *testing.T, c *testcluster.Cluster) (warned verify.Epoch) {
	t.Helper()
	epoch := mustSave(t, c, "pay Alice").Certificate.Epoch
	each(c.Notaries[1:], (*testcluster.Node).Kill)
	warning := fmt.Sprintf(`{"cluster": %q, "epoch": %d}`, c.Genesis.ID(), epoch)
	testkit.Must(t, os.WriteFile(filepath.Join(c.Notaries[0].DataDir, "warned.json"), []byte(warning), 0o600))
	each(c.Notaries[1:], func(n *testcluster.Node) { reboot(t, n); n.Start() })
	return epoch
}

func TestAWarningOfAResumeThatWasGivenUpHoldsUpNoLaterRollCall(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	epoch := abandonResume(t, c)
	awaitNotaryProblem(c, c.Voters[1], "has begun to replace notaries")
	c.MustRun(resume("--no-witnesses")...)
	cutPower(t, c.Notaries[1:2])
	c.Await(func() error {
		if mustSave(t, c, "pay Bob").Certificate.Epoch == epoch {
			return errors.New("the epoch of the warning goes on")
		}
		return nil
	})
	c.MustRun("status", "--wait")
}

func TestANotaryWhoseProcessRestartsAsksNobody(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.Voters[2].Kill()
	mustSave(t, c, "pay Alice")
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	each(c.Notaries[:2], start)
	mustSave(t, c, "pay Bob")
}

// That is the rule's cost, since it looks just like the return of a notary that was replaced.
func TestANotaryThatIsRebootedWaitsForBothOtherSeats(t *testing.T) {
	t.Parallel()
	voter, notary := func(c *testcluster.Cluster) *testcluster.Node { return c.Voters[2] }, func(c *testcluster.Cluster) *testcluster.Node { return c.Notaries[2] }
	comeBack := func(_ *testcluster.Cluster, absent *testcluster.Node) { absent.Start() }
	leaveOut := func(c *testcluster.Cluster, _ *testcluster.Node) {
		word := resume("--without", "c", "--no-witnesses")
		c.MustRun(append(word, "--dry-run")...)
		c.AwaitAlarm("", "notary_away")
		c.MustRun(word...)
	}
	for name, test := range map[string]struct {
		absent func(*testcluster.Cluster) *testcluster.Node
		mend   func(*testcluster.Cluster, *testcluster.Node)
	}{
		"until the voter is back":                 {voter, comeBack},
		"until that one's notary is back":         {notary, comeBack},
		"until a resume leaves the voter out":     {voter, leaveOut},
		"until a resume leaves that notary's out": {notary, leaveOut},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			test.absent(c).Kill()
			receipt := mustSave(t, c, "pay Alice")
			cutPower(t, c.Notaries[:1])
			c.AwaitAlarm("", "notary_away")
			awaitNotaryProblem(c, c.Voters[0], "seat c")
			mustBeStopped(t, c)
			test.mend(c, test.absent(c))
			mustSave(t, c, "pay Bob")
			c.AwaitCleared("notary_away")
			each(c.Voters[:2], func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}

func TestANotaryAsksNobodyUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{FifthRules: true})
	c.Voters[2].Kill()
	cutPower(t, c.Notaries[:1])
	mustSave(t, c, "pay Alice")
	c.MustFail(exitVetoed, []string{"upgrade", "finish"}, "it must first hear from both other seats")
	c.Voters[2].Start()
	c.Await(func() error {
		if status := c.Notaries[0].Status().GetNotary(); status.GetAwaits() != "" {
			return operator.ErrUnreachable
		}
		return nil
	})
}

func TestAResumeKeepsTwoNotaries(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	receipt := mustSave(t, c, "pay Alice")
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	each(c.Voters[:2], func(n *testcluster.Node) { n.AwaitOwnAlarm("notary_unreachable") })
	a, b := "a="+spareNotary(c, "a-notary-2").Address, "b="+spareNotary(c, "b-notary-2").Address
	mustRefuse := func(flags ...string) {
		t.Helper()
		c.MustFail(exitVetoed, resume(append(flags, "--no-witnesses")...), "must keep their notaries", "tally notary reset")
	}
	mustRefuse("--notary", a, "--notary", b)
	mustRefuse("--notary", a, "--without", "b")

	c.Notaries[2].Kill()
	cutPower(t, c.Voters) // They have met no notary since, and still know the names.
	each(c.Voters, func(n *testcluster.Node) { n.AwaitOwnAlarm("notary_unreachable") })
	third := "c=" + c.Notaries[2].Reinstall().Address
	mustRefuse("--notary", a, "--notary", b, "--notary", third)
	c.MustRun(resume("--no-witnesses", "--notary", "a="+c.Notaries[0].Reinstall().Address, "--notary", b, "--notary", third)...)
	c.MustRun("status", "--wait")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

// The first run was cut short after it had given a a notary of a new name, at the old one's address.
func TestTwoResumesReplaceNoMoreNotariesThanOne(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	next := c.AddNode("a-notary-2", pki.Notary)
	next.Address = c.Notaries[0].Address
	next.Start("--address", next.Address)
	c.Voters[0].Kill()
	appoint(t, c.Voters[0], next)
	c.Voters[0].Start()
	c.Voters[0].AwaitOwnAlarm("voter_unproven")
	c.MustFail(exitVetoed, resume("--no-witnesses", "--notary", "b="+spareNotary(c, "b-notary-2").Address), "must keep their notaries")
}

// The voters take them by themselves, so the command is not told of any. The old ones might only be cut off.
func TestAResumeOutlastsTheLeasesOfNotariesThatWereResetAtTheirAddresses(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	lost := time.Now()
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	for _, n := range c.Notaries[:2] {
		n.Wipe()
		c.MustRun("notary", "reset", "--config", n.Dir)
	}
	each(c.Notaries[:2], start)
	c.AwaitAlarm("", "resume_needed")
	c.MustRun(resume("--no-witnesses")...)
	if _, err := os.Stat(filepath.Join(c.Notaries[2].DataDir, "warned.json")); err != nil || time.Since(lost) < lease.Length {
		t.Errorf("the log goes on after %v, and of the third notary's warning: %v", time.Since(lost), err)
	}
	mustSave(t, c, "pay Alice")
}

// Only a running log can list the new address, so the notaries cannot wait for that.
func TestAPowerCutAfterWhichAVoterHasAnotherAddressNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	receipt, moved := mustSave(t, c, "pay Alice"), c.Voters[2]
	each(votersAndNotaries(c), func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	relocate(moved)
	moved.Start("--address", moved.Address)
	each(slices.Concat(c.Voters[:2], c.Notaries), start)
	mustSave(t, c, "pay Bob")
	c.MustRun("move", "c="+moved.Address)
	mustHold(t, c, moved, receipt)
}

// restoreAllBehindALearner leaves the voters and their notaries stopped, on disks that are older than the learner's log.
func restoreAllBehindALearner(t *testing.T) *testcluster.Cluster {
	c := startNotarized(t, testcluster.Options{Learners: 1})
	all := votersAndNotaries(c)
	rollBack := copyStoppedDisks(t, all)
	each(all, start)
	mustSave(t, c, "pay Alice", c.Learners...)
	// Each voter signs something that the learner holds. A voter finds its loss in the learner's last certificate,
	// which must be a's and c's, since b will be silent. So b does not come back to sign a later one.
	c.Voters[0].Kill()
	mustSave(t, c, "pay Bob", c.Learners...)
	c.Voters[0].Start()
	c.Voters[0].AwaitReady()
	c.Voters[1].Kill()
	mustSave(t, c, "pay Bob", c.Learners...)
	each(slices.Concat([]*testcluster.Node{c.Voters[0], c.Voters[2]}, c.Notaries), (*testcluster.Node).Kill)
	rollBack()
	forget(t, c)
	return c
}

// Each of a and c first runs alone until the learner has shown it its loss, so its notary holds back the first write of its next run.
func TestAResumeNamesTheSuccessorThoughTwoRestoredVotersAreSilentFromTheStart(t *testing.T) {
	t.Parallel()
	c := restoreAllBehindALearner(t)
	each(c.Notaries, start)
	for _, n := range []*testcluster.Node{c.Voters[0], c.Voters[2]} {
		n.Start()
		awaitNotaryProblem(c, n, "out of touch")
		n.Kill()
	}
	each(c.Voters, start)
	mustStayStopped(t, c)
	c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
}

// The first write of the last voter to start is one that its notary holds back, so that voter shows no key.
func TestAResumeNamesTheSuccessorWhileRestoredNotariesHoldBackAVotersFirstWrite(t *testing.T) {
	t.Parallel()
	c := restoreAllBehindALearner(t)
	all, late := votersAndNotaries(c), c.Notaries[1]
	// Only b's first write may be held back, so a and c must make theirs before the learner shows them their loss.
	c.Learners[0].Pause()
	each(slices.DeleteFunc(slices.Clone(all), func(n *testcluster.Node) bool { return n == late }), start)
	c.Await(func() error {
		waitsFor := func(voter int) string { return c.Voters[voter].AwaitOwnAlarm("voter_unproven").GetDetail() }
		if !strings.Contains(waitsFor(0), "c (unproven)") || !strings.Contains(waitsFor(2), "a (unproven)") {
			return errors.New("a and c have not heard each other")
		}
		return nil
	})
	c.Learners[0].Resume()
	c.Voters[2].AwaitOwnAlarm("two_voters_lost")
	late.Start()
	c.Voters[1].AwaitOwnAlarm("two_voters_lost")
	c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
}
