package successor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/ops/successor"
	"tally/internal/recovery/mark"
	"tally/internal/replica"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// fork leaves two stopped learners with different histories. The shorter is of a later epoch.
func fork(t *testing.T) (d *drill, longer, shorter *testcluster.Node) {
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	longer, shorter = d.Learners[0], d.Learners[1]
	each := func(do func(*testcluster.Node), others ...*testcluster.Node) {
		for _, n := range slices.Concat(others, d.Voters) {
			do(n)
		}
	}
	start, copies := func(n *testcluster.Node) { n.Start() }, t.TempDir()
	each((*testcluster.Node).Stop, longer, shorter)
	each(func(n *testcluster.Node) {
		testkit.Must(t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	})
	each(start, longer)
	d.Fill(200, 10)
	d.submit(pay(1), longer)
	each((*testcluster.Node).Stop, longer)
	each(func(n *testcluster.Node) {
		n.Wipe()
		n.LoseMark()
		testkit.Must(t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
	})
	each(start, shorter)
	d.Resume("--no-witnesses")
	d.submit(pay(7), shorter)
	each((*testcluster.Node).Stop, shorter)
	return d, longer, shorter
}

func TestFoundDoesNotChooseBetweenTwoHistories(t *testing.T) {
	t.Parallel()
	d, longer, shorter := fork(t)
	d.fence(longer, shorter)
	d.MustFail(4, d.found(d.planVoters("d", "e", "f")...), "two histories")
}

func TestALearnerOfAShorterHistoryJoinsOnlyByGivingItUp(t *testing.T) {
	t.Parallel()
	d, longer, shorter := fork(t)
	voters := d.planVoters("d", "e", "f")
	d.fence(longer)
	d.mustFound(d.found(voters...))
	d.MustFail(4, d.join(shorter), "another history", "--override")
	d.MustRun(d.join(shorter, "--override")...)
	d.begin([]*testcluster.Node{longer}, append(voters, shorter)...)
	if got := d.balance(shorter, d.submit(pay(100))); got != 101 {
		t.Errorf("the balance is %d", got)
	}
	// Its payment of 7 is nowhere else.
	if out := d.Run("release", shorter.Name, "--json"); out.Code != 6 || !strings.Contains(out.Stdout, `"last_copy": true`) || strings.Contains(out.Stdout, "delete it") {
		t.Errorf("release says %+v", out)
	}
}

func TestFenceNamesALogThatAnEarlierStartSetAside(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a := d.Voters[0]
	d.submit(pay(1), a)
	a.Stop()
	aside := filepath.Join(a.DataDir, store.SetAsideDir, "1")
	testkit.Must(t, os.CopyFS(filepath.Join(aside, "log"), os.DirFS(filepath.Join(a.DataDir, "log"))))
	d.fence(a)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); !strings.Contains(s.Unseen, aside) {
		t.Errorf("the file says %q", s.Unseen)
	}
}

func TestNoToolTakesABareMountPointForAVotersDisk(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a, backup := d.Voters[0], filepath.Join(t.TempDir(), "backup")
	a.Stop()
	d.MustRun("backup", backup, "--config", a.Dir)
	fence := []string{"successor", "fence", filepath.Join(t.TempDir(), "a.json"), "--config", a.Dir}
	d.MustFail(1, append(fence, "--data", filepath.Join(t.TempDir(), "mistyped")), "holds no log")
	testkit.Must(t, jsonfile.Write(filepath.Join(a.Dir, mark.VolumeFile), map[string]string{"data": a.DataDir, "mounted_at": a.DataDir}, 0o644))
	for _, args := range [][]string{fence, d.join(a), {"backup", backup + "2", "--config", a.Dir}, {"restore", backup, "--config", a.Dir, "--overwrite"}} {
		d.MustFail(1, args, "nothing is mounted")
	}
}

// forkByMemory leaves two stopped learners whose histories have the same memberships, since all voters went back with their memory.
// Each side first saves its number of commands. The longer side's file is fenced too short to reach the other's end.
func forkByMemory(t *testing.T, first, second int) (d *drill, longer, shorter *testcluster.Node) {
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	for _, n := range d.Voters {
		n.AwaitReady()
	}
	d.submit(pay(1), slices.Concat(d.Learners, d.Voters)...)
	for _, n := range slices.Concat(d.Learners, d.Voters) {
		n.Stop()
	}
	var reverts []func()
	for _, n := range d.Voters {
		reverts = append(reverts, n.CopyWithMemory())
	}
	for i, count := range []int{first, second} {
		side := slices.Concat(d.Learners[i:i+1], d.Voters)
		for _, n := range side {
			n.Start()
		}
		for range count {
			d.Fill(2, 10)
		}
		d.submit(pay(1), side[0])
		for _, n := range side {
			n.Stop()
		}
		for j, n := range d.Voters {
			reverts[j]()
			testkit.Must(t, os.Remove(mark.Path(n.MarkDir, replica.MarkName(d.Genesis, n.Name)))) // It would show what this side has served.
		}
	}
	if longer, shorter = d.Learners[0], d.Learners[1]; first < second {
		longer, shorter = shorter, longer
	}
	d.files = []string{filepath.Join(t.TempDir(), "longer.json")}
	d.MustRun("successor", "fence", d.files[0], "--config", longer.Dir, "--from", "1000000")
	return d, longer, shorter
}

func TestFewerEntriesAtALaterTimeAreOfAnotherHistory(t *testing.T) {
	t.Parallel()
	d, longer, shorter := forkByMemory(t, 100, 0)
	voters := d.planVoters("d", "e", "f")
	d.fence(shorter)
	d.MustFail(4, append(d.found(voters...), "--dry-run"), "two histories")
	d.files = d.files[:1]
	d.mustFound(d.found(voters...))
	d.MustFail(4, d.join(shorter), "another history", "--override")
	d.MustRun(d.join(shorter, "--override")...)
	d.begin([]*testcluster.Node{longer}, append(voters, shorter)...)
	if got := d.balance(shorter, d.submit(pay(100))); got != 102 {
		t.Errorf("the balance is %d", got)
	}
}

func TestFenceSaysThatAVoterLostDataAtAnEarlierStart(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a := d.Voters[0]
	d.Fill(20, 1000)
	d.submit(pay(1), d.Voters...)
	for _, n := range d.Voters {
		n.Stop()
	}
	testkit.Must(t, os.Truncate(logtest.Must(filepath.Glob(filepath.Join(a.DataDir, "log", "*")))[0], 12_000))
	before := len(a.Log())
	a.Start()
	d.Await(func() error {
		if !strings.Contains(a.Log()[before:], "voter_unproven") {
			return errors.New("the voter has not asked to be readmitted")
		}
		return nil
	})
	a.Stop()
	testkit.Must(t, os.RemoveAll(filepath.Join(a.DataDir, store.SetAsideDir)))
	for range 2 { // The first erases its keys.
		d.fence(a)
		if s := logtest.Must(successor.ReadSurvivor(d.files[len(d.files)-1])); !strings.Contains(s.Unseen, "lost data") {
			t.Errorf("the file says %q", s.Unseen)
		}
	}
}

// dropLeaves makes a file look as if the log had gone on for longer than its last leaves reach back.
func (d *drill) dropLeaves(file string) {
	s := logtest.Must(successor.ReadSurvivor(file))
	s.Leaves = nil
	testkit.Must(d.t, jsonfile.Write(file, s, 0o600))
}

func TestFoundDoesNotChooseBetweenTwoHistoriesWhoseFilesDoNotMeet(t *testing.T) {
	t.Parallel()
	d, longer, shorter := forkByMemory(t, 0, 100)
	d.fence(shorter)
	found := d.found(d.planVoters("d", "e", "f")...)
	d.MustFail(4, found, "two histories")
	d.dropLeaves(d.files[0])
	d.proveLagging(found, longer, d.files[0], d.files[1], "--from", "1000000")
	d.dropLeaves(d.files[0])
	d.MustFail(4, found, "two histories")
}

func TestALearnerOfAShorterAndEarlierHistoryJoinsOnlyByGivingItUp(t *testing.T) {
	t.Parallel()
	d, longer, shorter := forkByMemory(t, 0, 100)
	voters, size := d.planVoters("d", "e", "f"), logtest.Must(successor.ReadSurvivor(d.files[0])).Size()
	d.mustFound(d.found(voters...))
	// The winning side may have seen the fork too, and that must not count against it.
	testkit.Must(t, os.MkdirAll(filepath.Join(longer.DataDir, "evidence"), 0o700))
	testkit.Must(t, os.WriteFile(filepath.Join(longer.DataDir, replica.EvidenceFile), []byte("{}"), 0o600))
	d.MustRun(d.join(longer)...)
	d.begin([]*testcluster.Node{longer, shorter}, voters...)
	d.submit(pay(1), longer)
	d.AwaitAlarm(shorter.Name, "conflict")
	if d.Run("entry", fmt.Sprint(size-1), "--stale", "--node", shorter.Address, "--timeout", "1s").Code == 0 {
		t.Error("the shorter side has gone on with the longer's entries")
	}
	shorter.Stop()
	d.MustFail(4, d.join(shorter), "another history", "--override")
	d.MustRun(d.join(shorter, "--override")...)
	shorter.Start()
	if got := d.balance(shorter, d.submit(pay(100))); got != 103 {
		t.Errorf("the balance is %d", got)
	}
	for _, kept := range []string{"log", replica.EvidenceFile} {
		if found, _ := filepath.Glob(filepath.Join(shorter.DataDir, "abandoned-*", kept)); len(found) != 1 {
			t.Errorf("%s was not kept", kept)
		}
	}
}

// proveLagging follows the advice of found for a survivor that lags further than the file of the longest reaches back.
func (d *drill) proveLagging(found []string, longest *testcluster.Node, file, laggingFile string, flags ...string) {
	size := fmt.Sprint(logtest.Must(successor.ReadSurvivor(laggingFile)).Size())
	d.MustFail(4, found, "Fence "+longest.Name+" again, adding --prove "+size)
	d.MustRun(append([]string{"successor", "fence", file, "--config", longest.Dir, "--prove", size}, flags...)...)
}
