package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/recovery/mark"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// runAlone starts each voter by itself, until it has judged its folder.
func runAlone(voters []*testcluster.Node, flags ...string) {
	each(voters, func(n *testcluster.Node) {
		n.Start(flags...)
		n.AwaitOwnAlarm("voter_unproven")
		n.Stop()
	})
}

func TestAStartOnADamagedCopyLeavesTheTrueDiskCurrent(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	each(c.Voters, (*testcluster.Node).Kill)
	for i, n := range c.Voters[:2] {
		putBack := testcluster.RawCopy(t, n.DataDir)
		testkit.Must(t, os.Truncate(filepath.Join(n.DataDir, "keys", "signing"), 40))
		runAlone(c.Voters[i : i+1])
		putBack()
	}
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
}

func TestACopyThatRunsAloneLeavesTheTrueDiskCurrent(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	putBack := copyStoppedDisks(t, c.Voters)
	for range 2 {
		runAlone(c.Voters[:2], "--mark-dir", testcluster.MemoryDir(t))
	}
	putBack()
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
}

func TestCopiesThatRunTogetherLeaveTheTrueDisksCurrent(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	putBack, copies := copyStoppedDisks(t, c.Voters), c.Voters[:2]
	for range 2 {
		each(copies, func(n *testcluster.Node) { n.Start("--mark-dir", testcluster.MemoryDir(t)) })
		each(copies, func(n *testcluster.Node) { awaitAlarmSaying(c, n, "voter_unproven", "(unproven)") })
		each(copies, (*testcluster.Node).Stop)
	}
	putBack()
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
}

func TestAStartOnAnEmptyFolderLeavesTheNoteOfTheTrueVolume(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	mustKeepTheNote(t, c, c.Voters[0].Wipe)
}

func mustKeepTheNote(t *testing.T, c *testcluster.Cluster, mountWrong func()) {
	t.Helper()
	each(c.Voters, (*testcluster.Node).Kill)
	path, note := filepath.Join(c.Voters[0].Dir, mark.VolumeFile), `{"data":"/true/data","mounted_at":"/true"}`
	testkit.Must(t, os.WriteFile(path, []byte(note), 0o600))
	mountWrong()
	runAlone(c.Voters[:1])
	if now, err := os.ReadFile(path); string(now) != note {
		t.Errorf("the note is now %q, %v", now, err)
	}
}

func TestARefusedResumeAppointsNoNotary(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"while the voters run": false, "in a power cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{Learners: 1})
			each(append(c.Learners, c.Notaries[:2]...), (*testcluster.Node).Kill)
			if rebooted {
				cutPower(t, c.Voters)
			}
			c.AwaitAlarm("", "notaries_lost")
			install := resume("--timeout", "3s", "--notary", "a="+spareNotary(c, "a-notary-2").Address, "--notary", "b="+c.Notaries[1].Reinstall().Address)
			c.AwaitFailure(exitVetoed, install, "learners answered")
			c.AwaitFailure(exitVetoed, append(install, "--dry-run"), "learners answered")
			each(append(c.Learners, c.Notaries[:2]...), start)
			mustSave(t, c, "pay Alice")
		})
	}
}

func TestAResumeJudgesDisksAndNotariesBeforeItAppointsAny(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); n.Start("--mark-dir", testcluster.MemoryDir(t)) })
	c.AwaitAlarm("", "notaries_lost")
	first, second := spareNotary(c, "a-notary-2").Address, c.Notaries[1].Reinstall().Address
	install := func(address string, flags ...string) []string {
		return resume(append(flags, "--no-witnesses", "--notary", "a="+first, "--notary", "b="+address)...)
	}
	c.MustFail(exitVetoed, install(second, "--dry-run"), "--old-host-off")
	c.MustFail(exitVetoed, install(second), "--old-host-off")
	if out := c.Run(install(first, "--old-host-off")...); out.Code == 0 {
		t.Error("two seats get one notary")
	}
	each(c.Notaries[:2], start)
	mustSave(t, c, "pay Alice")
}

func TestAPowerCutThatCostsOneVoterItsDiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	receipt, lost := mustSave(t, c, "pay Alice"), c.Voters[2]
	lost.Kill()
	lost.Wipe()
	reboot(t, lost)
	mustSave(t, c, "pay Carol") // The other disks are now past its last vote.
	cutPower(t, slices.Concat(c.Voters[:2], c.Notaries))
	lost.Start()
	mustSave(t, c, "pay Bob")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestAMistypedDataFolderCostsAVoterNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	mistaken, empty := c.Voters[2], t.TempDir()
	mistaken.Stop()
	c.MustFail(1, []string{"voter", "--config", mistaken.Dir, "--mark-dir", mistaken.MarkDir, "--data", empty}, "start it with --data "+mistaken.DataDir)
	c.Voters[1].Kill()
	mistaken.Start()
	mustSave(t, c, "pay Alice")

	c.Voters[1].Start()
	mistaken.Stop()
	testkit.Must(t, os.Rename(mistaken.DataDir, mistaken.DataDir+".old"))
	mistaken.Start("--data", empty)
	mistaken.AwaitReady()
}

func TestAStartOnAnOldCopyLeavesTheNoteOfTheTrueVolume(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	mountOld := copyStoppedDisks(t, c.Voters[:1])
	c.Voters[0].Start()
	c.MustRun("status", "--wait")
	mustKeepTheNote(t, c, mountOld)
}
