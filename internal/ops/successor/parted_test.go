package successor_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/ops/successor"
	"tally/internal/storage/mark"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// fork leaves two stopped learners with different histories. The shorter is of a later epoch.
func fork(t *testing.T) (d *drill, longer, shorter *testcluster.Node) {
	d = newDrill(t, testcluster.Options{Learners: 2})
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
}

func TestFenceNamesALogThatAnEarlierStartSetAside(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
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
	d := newDrill(t, testcluster.Options{})
	a, backup := d.Voters[0], filepath.Join(t.TempDir(), "backup")
	a.Stop()
	d.MustRun("backup", backup, "--config", a.Dir)
	fence := []string{"successor", "fence", filepath.Join(t.TempDir(), "a.json"), "--config", a.Dir}
	if out := d.MustRun(append(fence, "--data", filepath.Join(t.TempDir(), "mistyped"))...); !strings.Contains(out, "no log in") {
		t.Errorf("of an empty folder, fence says %q", out)
	}
	testkit.Must(t, jsonfile.Write(filepath.Join(a.Dir, mark.VolumeFile), map[string]string{"data": a.DataDir, "mounted_at": a.DataDir}, 0o644))
	for _, args := range [][]string{fence, d.join(a), {"backup", backup + "2", "--config", a.Dir}, {"restore", backup, "--config", a.Dir, "--overwrite"}} {
		d.MustFail(1, args, "nothing is mounted")
	}
}
