package successor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/successor"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// giveUpAsAdvised demands a refusal that names a lost range, and gives that up.
func (d *drill) giveUpAsAdvised(place string, found []string) verify.Range {
	d.t.Helper()
	out := d.Run(found...)
	named := regexp.MustCompile(`archive give-up --from (\d+) --to (\d+)`).FindStringSubmatch(out.Stderr)
	if out.Code == 0 || named == nil {
		d.t.Fatalf("found names no lost range: %+v", out)
	}
	d.MustRun("archive", "give-up", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile), "--from", named[1], "--to", named[2])
	var hole verify.Range
	logtest.Must(fmt.Sscan(named[1]+" "+named[2], &hole.First, &hole.Last))
	hole.Last--
	return hole
}

// mustNotPayAgain resends an inherited command, which must keep its index or be left to a look-up.
func (d *drill) mustNotPayAgain(command client.Command, index uint64) {
	d.t.Helper()
	again, err := d.Client("admin").Submit(d.Context(), command)
	if err == nil && again.Index != index || err != nil && !errors.Is(err, client.ErrUnknown) {
		d.t.Errorf("a resend of entry %d gives index %d, %v", index, again.Index, err)
	}
}

func TestASuccessorIsFoundedOnAPrunedLearnerThoughTheArchiveHasLostAPack(t *testing.T) {
	t.Parallel()
	d, place, archived, payment, index := leaveAPrunedThinLearner(t)
	for _, object := range logtest.Must(filepath.Glob(place + "/*/packs/*/*00000000.*")) {
		testkit.Must(t, os.Remove(object))
	}
	thin, voters := d.Learners[0], d.planVoters("d", "e", "f")
	fence := []string{"successor", "fence", d.files[0], "--config", thin.Dir, "--from", "0"}
	found := append(d.found(voters...), "--without-attachments")
	d.MustRun(fence...)
	hole := d.giveUpAsAdvised(place, found)
	d.MustRun(fence...)
	d.MustFail(4, d.found(voters...), "add --without-attachments")
	f, size := d.mustFound(found), logtest.Must(successor.ReadSurvivor(d.files[0])).Size()
	if want := (verify.Range{First: 0, Last: archive.PackSize - 1}); hole != want || !slices.Equal(f.Holes, []verify.Range{want}) || f.GivenUp != nil || f.Certified != size {
		t.Fatalf("of %d entries it inherits %d, with the holes %v, and gives up %v", size, f.Certified, f.Holes, f.GivenUp)
	}
	fresh := pay(100)
	d.begin(d.Learners, voters...)
	last := d.submit(fresh)
	d.mustNotPayAgain(payment, index)
	for _, n := range append(voters, thin) {
		if got := d.balance(n, last); got != 185 { // with the 9 that was paid in the hole
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
	if kept := logtest.Must(d.Client("admin", voters[0]).Entry(d.Context(), index, client.Freshness{})); kept.Entry.Leaf() != payment.Entry("admin").Leaf() {
		t.Errorf("entry %d is %+v", index, kept.Entry)
	}
	logtest.Must(d.Client("admin", voters[1]).Entry(d.Context(), archive.PackSize, client.Freshness{}))
	d.MustFail(3, []string{"entry", fmt.Sprint(archived), "--node", voters[0].Address}, "00000000.head")
	d.Prune(last.Index, voters...)
}

// The voters' ids are lost with them, and those of the last moments with the archive.
func TestASuccessorVotesThoughTheWholeArchiveIsLostWithItsRecentIDs(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"full", "thin", "full, with another ahead"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			place := t.TempDir()
			d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2, Horizon: 20 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
			learner, payment := d.Learners[0], pay(9)
			if name == "thin" {
				d.makeThin(learner)
			}
			index := d.submit(payment).Index
			d.Prune(index+1, learner)
			survivors := d.Learners[:1]
			if name == "full, with another ahead" { // So the old cluster's certificates end the carried entries.
				survivors = d.Learners
				learner.Stop()
				d.makeThin(d.Learners[1])
			}
			d.submit(pay(1), survivors[len(survivors)-1])
			for _, n := range slices.Concat(d.Learners[len(survivors)-1:], d.Voters) {
				n.Stop()
			}
			testkit.Must(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
			d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
			d.files = []string{filepath.Join(t.TempDir(), "learner.json")}
			d.fence(survivors[1:]...)
			voters, fence := d.planVoters("d", "e", "f"), []string{"successor", "fence", d.files[0], "--config", learner.Dir, "--from", "0"}
			found := append(d.found(voters...), "--without-attachments")
			d.MustRun(fence...)
			d.giveUpAsAdvised(place, found)
			d.MustRun(fence...)
			f, fresh := d.mustFound(found), pay(100)
			if f.NewIDsFrom().IsZero() {
				t.Fatal("the successor claims to know the ids of the hole")
			}
			d.begin(survivors, voters...)
			for _, n := range voters {
				n.AwaitReady()
			}
			d.mustNotPayAgain(payment, index)
			last := d.submit(fresh)
			for _, n := range append(voters, learner) {
				if got := d.balance(n, last); got != 110 {
					t.Errorf("%s has the balance %d", n.Name, got)
				}
			}
		})
	}
}

// The learner stops just after the voters have logged that the archive has its next snapshot, and before it has dropped the last one.
func TestALearnerLendsTheSnapshotThatTheSuccessorWasFoundedOn(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	learner, older := d.Learners[0], t.TempDir()
	snapshots := filepath.Join(learner.DataDir, snapshot.Dir)
	covered := func() []string { return logtest.Must(filepath.Glob(snapshots + "/*" + snapshot.CoveredSuffix)) }
	d.makeThin(learner)
	d.Prune(d.submit(pay(9)).Index+1, learner)
	learner.Stop()
	testkit.Must(t, os.CopyFS(older, os.DirFS(snapshots)))
	was := covered()
	learner.Start("--retain", "1GiB")
	d.Await(func() error {
		if now := covered(); len(now) == 1 && !slices.Equal(now, was) {
			return nil
		}
		d.Fill(500, 300)
		return errors.New("the learner lends no later snapshot yet")
	})
	d.submit(pay(1), learner)
	for _, n := range slices.Concat(d.Learners, d.Voters) {
		n.Stop()
	}
	testkit.Must(t, os.Remove(covered()[0]))
	for _, name := range logtest.Must(filepath.Glob(older + "/*")) {
		testkit.Must(t, os.WriteFile(filepath.Join(snapshots, filepath.Base(name)), logtest.Must(os.ReadFile(name)), 0o600))
	}

	testkit.Must(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	d.files = []string{filepath.Join(t.TempDir(), "learner.json")}
	voters, fence := d.planVoters("d", "e", "f"), []string{"successor", "fence", d.files[0], "--config", learner.Dir, "--from", "0"}
	found := append(d.found(voters...), "--without-attachments")
	d.MustRun(fence...)
	hole := d.giveUpAsAdvised(place, found)
	d.MustRun(fence...)
	d.mustFound(found)
	d.begin(d.Learners, voters...)
	for _, n := range voters {
		n.AwaitReady()
	}
	last := d.submit(pay(100))
	for _, n := range voters {
		if got := d.balance(n, last); got != 110 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
		logtest.Must(d.Client("admin", n).Entry(d.Context(), hole.Last+1, client.Freshness{}))
	}
}
