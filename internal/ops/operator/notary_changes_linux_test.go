package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func resetNotary(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) {
	t.Helper()
	n.Kill()
	testkit.Must(t, os.Remove(filepath.Join(n.DataDir, "registry")))
	c.MustRun("notary", "reset", "--config", n.Dir)
	n.Start()
}

func TestAllNotariesAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	load := c.StartLoad()
	var next []*testcluster.Node
	each(c.Voters, func(n *testcluster.Node) { next = append(next, spareNotary(c, n.Name+"-notary-2")) })
	var commands sync.WaitGroup
	for i, voter := range c.Voters {
		commands.Go(func() {
			if out := c.Run("notary", "replace", voter.Name, "--with", next[i].Address); out.Code != 0 {
				t.Errorf("seat %s: %+v", voter.Name, out)
			}
		})
	}
	commands.Wait()
	for i, voter := range c.Voters {
		mustUse(t, voter, next[i])
	}
	if !t.Failed() {
		load.Finish(c.Voters...)
	}
}

// Its disk goes on syncing, and for two seconds nobody calls it stuck.
func TestAVoterWhoseNotaryHasJustDiedIsNotCountedOn(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	load, next := c.StartLoad(), spareNotary(c, "b-notary-2")
	c.Notaries[0].Kill()
	c.AwaitFailure(exitUnavailable, []string{"notary", "replace", "b", "--with", next.Address, "--timeout", "3s"}, "nothing was changed")
	mustUse(t, c.Voters[1], c.Notaries[1])
	if !t.Failed() {
		load.Finish(c.Voters[1:]...)
	}
}

// In an upgraded cluster only the log and the data folder say that a voter has a notary.
func TestAWipedVoterWithNoNotaryInItsSettingsIsNotReadmittedWithoutOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	b, notary := c.Voters[1], spareNotary(c, "b-notary")
	c.MustRun("notary", "replace", "b", "--with", notary.Address)
	epoch := func(n *testcluster.Node) uint64 {
		memberships := n.Status().GetMemberships()
		return memberships[len(memberships)-1].GetEpoch()
	}
	before := epoch(b) // The command has not waited for the others.
	b.Kill()
	notary.Kill()
	for range 3 { // Each start is a race with its peers.
		b.Wipe()
		b.Start()
		b.AwaitOwnAlarm("notary_unreachable")
		b.Kill()
	}
	if now := epoch(c.Voters[0]); now > before {
		t.Errorf("the epoch went from %d to %d, so a key with no notary was listed", before, now)
	}
	notary.Start()
	b.Start()
	c.AwaitVoting()
}

// The old notaries' records stand where the voters' copies do, so they would vouch for those.
func TestReplacedNotariesThatAreRevokedVouchForNoOldCopy(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	old := c.Notaries[:2]
	each(old, (*testcluster.Node).Pause)
	var copies []func()
	each(c.Voters, (*testcluster.Node).Kill)
	each(c.Voters, func(n *testcluster.Node) { copies = append(copies, testcluster.RawCopy(t, n.Dir)); reboot(t, n) })
	each(c.Voters, start)
	c.MustRun(replaceTwo(c)...)
	c.MustRun("status", "--wait")
	c.MustRun("notary", "replace", "b", "--with", spareNotary(c, "b-notary-2").Address) // Its present one has the old name.
	each(old, func(n *testcluster.Node) { c.MustRun("credentials", "revoke", n.Name, "--dir", c.Dir) })
	mustSave(t, c, "pay Alice")

	each(old, (*testcluster.Node).Resume)
	each(old, func(n *testcluster.Node) { n.AwaitLoggedAlarm("credential_unusable") })
	each(old, func(n *testcluster.Node) { testkit.Must(t, os.Remove(filepath.Join(n.Dir, "credential.pem"))) }) // That undoes nothing.
	for i, n := range c.Voters {
		n.Kill()
		copies[i]()
		reboot(t, n)
	}
	each(c.Voters, start)
	mustStayStopped(t, c)
	if detail := c.Voters[0].AwaitOwnAlarm("notary_unreachable").GetDetail(); !strings.Contains(detail, "revoked") {
		t.Errorf("its voter says %q", detail)
	}
}

// They cannot know that they were replaced, so it is the third notary that remembers the resume.
func TestReplacedNotariesThatNeverHearOfItBeginNoSecondHistory(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	old := c.Notaries[:2]
	each(slices.Concat(old, c.Voters), (*testcluster.Node).Kill)
	var copies []func()
	each(c.Voters, func(n *testcluster.Node) { copies = append(copies, testcluster.RawCopy(t, n.Dir)); reboot(t, n) })
	each(c.Voters, start)
	c.MustRun(replaceTwo(c)...)
	mustSave(t, c, "pay Alice")

	each(c.Voters, (*testcluster.Node).Kill)
	for i, n := range c.Voters {
		copies[i]()
		reboot(t, n)
	}
	c.Notaries[2].Kill()
	each(votersAndNotaries(c), start)
	mustStayStopped(t, c)
}

func TestAResumeThatWasInterruptedAfterOneNewNotaryIsRunAgain(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	receipt := mustSave(t, c, "pay Alice")
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	c.AwaitAlarm("", "notaries_lost")
	a, b := spareNotary(c, "a-notary-2"), c.Notaries[1].Reinstall()
	c.Voters[0].Kill()
	appoint(t, c.Voters[0], a) // The command's first step leaves it so.
	c.Voters[0].Start()
	c.Voters[0].AwaitOwnAlarm("voter_unproven")
	cutPower(t, c.Voters[1:])
	c.MustRun(resume("--no-witnesses", "--notary", "a="+a.Address, "--notary", "b="+b.Address)...)
	c.MustRun("status", "--wait")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestAResetNotaryAndAnotherVotersLossWaitForTheOperatorAndLoseNothing(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.Voters[2].Kill()
	receipt := mustSave(t, c, "pay Alice")
	c.Voters[1].Kill()
	c.Voters[1].Wipe()
	resetNotary(t, c, c.Notaries[0])
	each(c.Voters[1:], start)
	c.AwaitAlarm("", "resume_needed")
	mustBeStopped(t, c)
	c.MustRun(resume("--no-witnesses")...)
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

// The process ends after it has made its key under the new notary, and before its mark has stopped naming the old key.
func TestAVoterThatCrashesAsItTakesANewNotaryStillGivesUpItsOldKey(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b, next := c.Voters[1], spareNotary(c, "b-notary-2")
	key := b.Status().GetVoter().GetKey()
	each(c.Voters, (*testcluster.Node).Kill)
	oldMark := b.CopyWithMemory()
	appoint(t, b, next)
	b.Start()
	b.AwaitOwnAlarm("voter_unproven")
	b.Kill()
	newDisk := testcluster.RawCopy(t, b.DataDir)
	oldMark()
	newDisk()

	b.Start()
	c.Voters[0].Start()
	c.Voters[2].Start()
	b.AwaitReady()
	if slices.Equal(key, b.Status().GetVoter().GetKey()) {
		t.Fatal("it votes under the key that is bound to its old notary")
	}
	c.MustRun("status", "--wait")
	mustUse(t, b, next)
}

// An upgrade installs notaries in turn.
func TestAPowerCutBeforeEveryVoterHasANotaryAsksForAResume(t *testing.T) {
	t.Parallel()
	for name, installed := range map[string]int{"one has": 1, "two have": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
			for _, voter := range c.Voters[:installed] {
				c.MustRun("notary", "replace", voter.Name, "--with", spareNotary(c, voter.Name+"-notary").Address)
			}
			c.Learners[0].AwaitWitness()
			a := c.Voters[0]
			a.Kill()
			reboot(t, a)
			receipt := mustSave(t, c, "pay Alice", c.Learners...)
			cutPower(t, c.Voters[1:])
			a.Start()
			mustStayStopped(t, c)
			if action := a.AwaitOwnAlarm("voter_unproven").GetAction(); !strings.Contains(action, "tally resume") {
				t.Errorf("no disk has gone back, and the advice is: %s", action)
			}
			c.MustFail(exitUnhealthy, []string{"status"}, "resume_needed")
			c.MustRun(resume()...)
			mustHold(t, c, a, receipt)
		})
	}
}
