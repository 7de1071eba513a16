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

	"tally/internal/credentials/pki"
	"tally/internal/notary/appointment"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func startNotarized(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	c := testcluster.Start(t, options)
	c.MustRun("status", "--wait")
	each(c.Learners, (*testcluster.Node).AwaitWitness)
	return c
}

func votersAndNotaries(c *testcluster.Cluster) []*testcluster.Node {
	return slices.Concat(c.Voters, c.Notaries)
}

// mustStayStopped is mustBeStopped for voters that would first wait for witnesses, and then go on by themselves.
func mustStayStopped(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if receipt, err := save(ctx, c, "pay Bob"); err == nil {
		t.Fatalf("a second history gave a receipt for index %d", receipt.Index)
	}
}

// checkHealthy fails unless tally status has passed, or has only the alarms about speed that any busy host raises.
func checkHealthy(status testcluster.Output) error {
	count := func(code string) int { return strings.Count(status.Stdout, "\nALARM "+code) }
	if slow := count("commands_slow") + count("voter_slow_disk_"); status.Code == 0 || status.Code == exitUnhealthy && slow > 0 && slow == count("") {
		return nil
	}
	return fmt.Errorf("%+v", status)
}

func spareNotary(c *testcluster.Cluster, name string) *testcluster.Node {
	n := c.AddNode(name, pki.Notary)
	n.Start()
	n.AwaitReady()
	return n
}

// appoint gives a stopped voter another notary.
func appoint(t *testing.T, voter, notary *testcluster.Node) {
	t.Helper()
	testkit.Must(t, logtest.Must(appointment.Open(disk.OS{}, voter.DataDir, voter.Name, "")).Appoint(notary.Address, notary.Name, time.Now()))
}

func cutPower(t *testing.T, nodes []*testcluster.Node) {
	t.Helper()
	each(nodes, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	each(nodes, start)
}

func mustUse(t *testing.T, voter, notary *testcluster.Node) {
	t.Helper()
	if link := voter.Status().GetVoter().GetNotary(); link.GetName() != notary.Name || !link.GetVouches() {
		t.Errorf("%s should vote under %s, and has %v", voter.Name, notary.Name, link)
	}
}

func TestWithNotariesAPowerCutNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	c.Await(func() error {
		out := c.Run("status")
		if !strings.Contains(out.Stdout, "notary of b") {
			t.Fatalf("the status lacks the notaries: %+v", out)
		}
		return checkHealthy(out)
	})
	load := c.StartLoad()
	for _, nodes := range [][]*testcluster.Node{append(votersAndNotaries(c), c.Learners...), c.Voters[1:], c.Notaries} {
		cutPower(t, nodes)
		load.AwaitProgress()
	}
	load.Finish(append(c.Learners, c.Voters...)...)
}

func TestAVoterWhoseNotaryIsDeadStopsVotingUntilItHasAnother(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b, load := c.Voters[1], c.StartLoad()
	c.Notaries[1].Kill()
	c.AwaitAlarm("b", "notary_unreachable")
	c.MustFail(exitUnhealthy, []string{"status"}, "notary_unreachable", "tally notary replace")
	c.Await(func() error {
		if reason := b.Status().GetNotReady(); !strings.Contains(reason, "notary") {
			return errors.New("the voter does not say that it waits for its notary: " + reason)
		}
		return nil
	})
	load.AwaitProgress()

	replace := func(with string) []string { return []string{"notary", "replace", "b", "--with", with} }
	c.MustFail(exitFailed, replace(c.Notaries[0].Address), "notary of a already")
	c.MustFail(exitFailed, replace(c.Voters[0].Address), "is no notary")
	c.AwaitFailure(exitUnavailable, append(replace(c.PlanVoter("nobody").Address), "--timeout", "1s"), "must be running")
	next := spareNotary(c, "b-notary-2")
	c.MustRun(replace(next.Address)...)
	c.MustRun(replace(next.Address)...)
	mustUse(t, b, next)
	c.AwaitCleared("notary_unreachable")

	// Its settings still name the dead one.
	b.Kill()
	b.Wipe()
	b.Start()
	c.MustRun("status", "--wait")
	mustUse(t, b, next)
	cutPower(t, c.Voters)
	load.Finish(c.Voters...)
}

func TestNoVoteLeavesWhileTheNotaryIsSilent(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.Voters[2].Stop()
	c.Notaries[1].Pause()
	c.AwaitAlarm("b", "notary_unreachable")
	mustStayStopped(t, c)
	next := spareNotary(c, "b-notary-2")
	c.AwaitFailure(exitUnavailable, []string{"notary", "replace", "b", "--with", next.Address, "--timeout", "4s"}, "nothing was changed", "tally resume")
	c.Notaries[1].Resume()
	mustSave(t, c, "pay Alice")
}

func TestALiveNotaryIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	load := c.StartLoad()
	for i, voter := range c.Voters {
		next := spareNotary(c, voter.Name+"-notary-2")
		c.MustRun("notary", "replace", voter.Name, "--with", next.Address)
		c.Notaries[i].Stop()
		mustUse(t, voter, next)
		c.Notaries[i] = next
	}

	moved, key := c.Notaries[0], c.Voters[0].Status().GetVoter().GetKey()
	moved.Stop()
	moved.Address = c.PlanVoter("elsewhere").Address
	moved.Start("--address", moved.Address)
	c.MustRun("notary", "replace", "a", "--with", moved.Address)
	if !slices.Equal(key, c.Voters[0].Status().GetVoter().GetKey()) {
		t.Error("a notary that has only moved has cost its voter a key")
	}
	load.Finish(c.Voters...)
}

func TestANotaryThatHasLostItsDataStartsOnlyOnceItIsReset(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	n, key := c.Notaries[0], c.Voters[0].Status().GetVoter().GetKey()
	reset := []string{"notary", "reset", "--config", n.Dir}
	n.Stop()
	c.MustFail(exitVetoed, reset, "is sound")
	testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "records", "*")))[0]))
	for range 2 {
		n.Start()
		if err := n.Wait(); err == nil || !strings.Contains(n.Log(), "tally notary reset") {
			t.Fatalf("it ended with %v, and logged:\n%s", err, n.Log())
		}
		n.Wipe()
	}
	c.MustRun(reset...)
	n.Start()
	c.MustRun("status", "--wait")
	if slices.Equal(key, c.Voters[0].Status().GetVoter().GetKey()) {
		t.Error("an emptied notary vouches for the old key")
	}
}

func TestTwoLostNotariesAreReplacedOnlyByAResumeWithAllThreeVoters(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"while the voters run": false, "in a power cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{Learners: 1})
			c.Learners[0].AwaitWitness()
			receipt := mustSave(t, c, "pay Alice", c.Learners...)
			each(c.Notaries[:2], (*testcluster.Node).Kill)
			if rebooted {
				cutPower(t, c.Voters)
			}
			c.AwaitAlarm("a", "notary_unreachable")
			c.AwaitAlarm("b", "notary_unreachable")
			c.AwaitAlarm("", "notaries_lost")
			mustBeStopped(t, c)
			c.AwaitFailure(exitUnavailable, resume("--timeout", "2s"), "add --notary")
			a, b := spareNotary(c, "a-notary-2"), c.Notaries[1].Reinstall()
			install := resume("--notary", "a="+a.Address, "--notary", "b="+b.Address)
			c.AwaitFailure(exitUnavailable, []string{"notary", "replace", "a", "--with", a.Address, "--timeout", "2s"}, "nothing was changed", "tally resume")
			c.AwaitFailure(exitVetoed, resume("--without", "a", "--timeout", "2s"), "no seat can be left out")
			c.AwaitFailure(exitVetoed, append(install, "--timeout", "2s", "--notary", "c="+spareNotary(c, "c-notary-2").Address), "still answers")
			c.Voters[2].Stop()
			c.AwaitFailure(exitUnavailable, append(install, "--timeout", "2s"), "all three voters")
			c.Voters[2].Start()
			c.MustRun(append(install, "--dry-run")...)
			if link := c.Voters[0].Status().GetVoter().GetNotary(); link.GetAddress() != c.Notaries[0].Address {
				t.Fatalf("a refusal or a dry run has changed the notary to %v", link)
			}
			c.MustRun(install...)
			c.MustRun("status", "--wait")
			c.AwaitCleared("notaries_lost")
			mustUse(t, c.Voters[0], a)
			mustUse(t, c.Voters[1], b)
			each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}

func TestVotersThatAreSwappedInOrMovedHaveNotaries(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	load := c.StartLoad()
	a2, c2 := candidate(c, "a2"), candidate(c, "c2")
	c.MustRun("replace", "a", "--with", a2.Address)
	mustUse(t, a2, c.Notaries[0])

	c.Voters[2].Kill()
	c.Notaries[2].Kill()
	c.AwaitFailure(exitUnavailable, []string{"replace", "c", "--with", c2.Address, "--timeout", "5s"}, "has not changed hands", "--notary")
	next := spareNotary(c, "c2-notary")
	c.MustRun("replace", "c", "--with", c2.Address, "--notary", next.Address)
	mustUse(t, c2, next)

	b := c.Voters[1]
	b.Stop()
	b.Address = c.PlanVoter("elsewhere").Address
	b.Start("--address", b.Address)
	c.MustRun("move", "b="+b.Address)
	c.MustRun("status", "--wait")
	mustUse(t, b, c.Notaries[1])
	cutPower(t, []*testcluster.Node{a2, c2, next})
	load.Finish(a2, b, c2)
}

func TestAnUpgradeInstallsNotariesUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ThirdRules: true, Learners: 1})
	load, finish := c.StartLoad(), []string{"upgrade", "finish"}
	for _, voter := range c.Voters {
		n := spareNotary(c, voter.Name+"-notary")
		c.Notaries, finish = append(c.Notaries, n), append(finish, "--notary", voter.Name+"="+n.Address)
	}
	c.MustFail(exitFailed, []string{"notary", "replace", "a", "--with", c.Notaries[0].Address}, "tally upgrade finish")
	c.MustFail(exitFailed, finish[:4], "seat b has no notary")
	c.MustRun(append(finish, "--dry-run")...)
	if rules := c.Voters[0].Status().GetState().GetRules(); rules != 3 {
		t.Fatalf("a refusal or a dry run has put rules %d in force", rules)
	}
	c.MustRun("upgrade", "finish") // This leaves it as an interrupted command could.
	c.Learners[0].Stop()           // It stands in the way of no notary.
	c.MustRun(finish...)
	mustUse(t, c.Voters[2], c.Notaries[2])
	c.MustRun(finish...)
	c.Learners[0].Start()
	c.Learners[0].AwaitWitness()
	cutPower(t, votersAndNotaries(c))
	load.Finish(c.Voters...)
}

func TestAVoterWithNoNotaryBesideOthersRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	c.MustRun("notary", "replace", "a", "--with", spareNotary(c, "a-notary").Address)
	c.AwaitAlarm("b", "notary_missing")
	c.MustRun("notary", "replace", "b", "--with", spareNotary(c, "b-notary").Address)
	c.MustRun("notary", "replace", "c", "--with", spareNotary(c, "c-notary").Address)
	c.AwaitCleared("notary_missing")
}

// No command allows it, but the fifth release's settings did.
func TestANotaryThatTwoVotersShareRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b := c.Voters[1]
	b.Stop()
	appoint(t, b, c.Notaries[0])
	b.Start()
	c.AwaitAlarm("b", "notary_shared")
	c.MustRun("notary", "replace", "b", "--with", c.Notaries[1].Address)
	c.AwaitCleared("notary_shared")
}

func TestANotaryWhoseCertificateHasExpiredRaisesAnAlarmWhileItsVoterStillReachesIt(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.MustRun("credentials", "renew", "a-notary", "--dir", c.Dir, "--lifetime", "5s")
	c.Await(func() error {
		if out := c.Run("status"); out.Code != exitUnhealthy || !strings.Contains(out.Stdout, "the certificate of a-notary expired") {
			return errors.New(out.Stdout)
		}
		return nil
	})
	c.MustRun("credentials", "renew", "a-notary", "--dir", c.Dir)
	c.MustRun("status", "--wait")
}

// A notary has no log, so it must have a voter prove that the log lists that voter's own certificate.
func TestNotariesFollowARotationOfTheCAAndStillEndAPowerCut(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	load := c.StartLoad()
	c.MustRun("credentials", "delegate", "--dir", c.Dir)
	joined := c.JoinNode("a-notary-2", pki.Notary)
	joined.Start()
	c.MustRun("notary", "replace", "a", "--with", joined.Address)
	c.Notaries[0].Stop()
	c.MustRun("credentials", "revoke", c.Notaries[0].Name, "--dir", c.Dir)
	c.Notaries[0] = joined
	c.MustRun("credentials", "rotate-ca", "begin", "--dir", c.Dir)
	c.MustRun("credentials", "rotate-ca", "finish", "--dir", c.Dir)
	c.MustRun("status", "--wait")
	cutPower(t, votersAndNotaries(c))
	load.Finish(c.Voters...)
}

func TestARotationDoesNotFinishBehindTheBackOfANotary(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.MustRun("credentials", "rotate-ca", "begin", "--dir", c.Dir)
	c.MustRun("status", "--wait")
	c.Notaries[0].Stop()
	c.MustRun("credentials", "renew", "--all", "--dir", c.Dir)
	finish := []string{"credentials", "rotate-ca", "finish", "--dir", c.Dir}
	c.AwaitFailure(exitUnavailable, append(finish, "--timeout", "6s"), "a-notary")
	c.Notaries[0].Start()
	c.MustRun(finish...)
}
