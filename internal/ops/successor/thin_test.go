package successor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/successor"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func (d *drill) makeThin(n *testcluster.Node) {
	n.Stop()
	d.edit(n, func(settings *config.Node) { settings.Thin = true })
	n.Start()
}

func TestASuccessorIsFoundedOnAThinLearnerAlone(t *testing.T) {
	t.Parallel()
	for name, unswitched := range map[string]bool{"rules 3": false, "rules 1": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Unswitched: unswitched})
			thin := d.Learners[0]
			d.changeMembership(d.Voters[2])
			payment, index := d.leaveAThinLearnerAhead()
			voters := d.planVoters("d", "e", "f")
			found := func(flags ...string) []string {
				return slices.Concat(d.found(voters...), flags, []string{"--without-archive"})
			}
			d.fence(thin)
			d.MustFail(4, found(), "add --without-attachments")
			fenceFrom := func(from uint64) {
				d.MustRun("successor", "fence", d.files[0], "--config", thin.Dir, "--from", fmt.Sprint(from))
			}
			fenceFrom(index) // as if its last 4 MiB began there
			d.MustFail(4, found("--without-attachments"), "--from 0")
			all := fmt.Sprint("0-", logtest.Must(successor.ReadSurvivor(d.files[0])).Size()-1)
			d.MustFail(1, found("--give-up", all), "no survivor holds a certified log")
			fenceFrom(0)
			if f := d.mustFound(found("--without-attachments")); f.GivenUp != nil || len(f.Ahead) > 0 {
				t.Fatalf("it gives up the entries %v, and %q are ahead", f.GivenUp, f.Ahead)
			}
			d.begin(d.Learners, voters...)
			d.mustKeep(payment, index, 76, append(voters, thin)...)
			d.mustServeThin(payment, index, thin, voters[0])

			// The next successor inherits the list, and so needs no flag.
			for _, n := range voters {
				n.Kill()
			}
			d.fenceAnew(thin)
			voters = d.planVoters("g", "h", "i")
			d.mustFound(found())
			d.begin(d.Learners, voters...)
			d.mustKeep(payment, index, 76, append(voters, thin)...)
		})
	}
}

// leaveAPrunedThinLearner loses every voter, and fences the learner. Only the archive has an early payment of 9.
func leaveAPrunedThinLearner(t *testing.T) (d *drill, place string, archived uint64, payment client.Command, index uint64) {
	place = t.TempDir()
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	thin := d.Learners[0]
	d.makeThin(thin)
	archived = d.submit(pay(9)).Index
	d.changeMembership(d.Voters[2])
	d.Prune(archived+1, thin)
	payment, index = d.leaveAThinLearnerAhead()
	d.files = []string{filepath.Join(t.TempDir(), "thin.json")}
	d.MustRun("successor", "fence", d.files[0], "--config", thin.Dir, "--from", "0")
	return d, place, archived, payment, index
}

func TestASuccessorIsFoundedOnAPrunedThinLearnerAndTheArchive(t *testing.T) {
	t.Parallel()
	d, place, archived, payment, index := leaveAPrunedThinLearner(t)
	thin, voters := d.Learners[0], d.planVoters("d", "e", "f")
	if f := d.mustFound(d.found(voters...), "--without-attachments"); f.GivenUp != nil || f.Genesis.Lost().Has(archived) {
		t.Fatalf("it gives up the entries %v, and the attachments of %v", f.GivenUp, f.Genesis.Lost())
	}
	d.begin(d.Learners, voters...)
	d.mustKeep(payment, index, 85, append(voters, thin)...)
	if found := logtest.Must(d.Client("admin", voters[0]).Entry(d.Context(), archived, client.Freshness{})); string(found.Entry.Attachment) != "memo" {
		t.Errorf("entry %d is %+v", archived, found.Entry)
	}
	d.sealAPack(place)
	d.MustRun("audit", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
}

func TestTheArchiveIsReadOnPastDamageThatAThinLearnerCovers(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	thin := d.Learners[0]
	d.makeThin(thin)
	d.sealAPack(place)
	d.submit(pay(1), thin)
	thin.Stop()
	d.changeMembership(d.Voters[2])
	payment := pay(9)
	index := d.submit(payment).Index
	d.Fill(archive.PackSize, 8)
	d.Await(func() error {
		if seals := logtest.Must(filepath.Glob(place + "/*/seals/*/*8192")); len(seals) == 0 {
			return errors.New("the second pack is not sealed")
		}
		return nil
	})
	for _, n := range d.Voters {
		n.Kill()
	}
	for _, part := range logtest.Must(filepath.Glob(place + "/*/packs/*/*00000000.????????*")) {
		testkit.Must(t, os.Remove(part))
	}
	voters := d.planVoters("d", "e", "f")
	d.fence(thin)
	if f := d.mustFound(d.found(voters...), "--without-attachments"); f.Certified != 2*archive.PackSize || f.Genesis.Lost().Has(index) {
		t.Fatalf("it inherits %d entries, without the attachments of %v", f.Certified, f.Genesis.Lost())
	}
	d.begin(d.Learners, voters...)
	d.mustKeep(payment, index, 10, append(voters, thin)...)
}

func TestAPrunedThinLearnerProvesAnArchiveThatHasNoSeals(t *testing.T) {
	t.Parallel()
	d, place, archived, payment, index := leaveAPrunedThinLearner(t)
	testkit.Must(t, os.RemoveAll(logtest.Must(filepath.Glob(place + "/*/seals"))[0]))
	voters := d.planVoters("d", "e", "f")
	if f := d.mustFound(d.found(voters...), "--without-attachments"); f.GivenUp != nil || f.Genesis.Lost().Has(archived) {
		t.Fatalf("it gives up the entries %v, and the attachments of %v", f.GivenUp, f.Genesis.Lost())
	}
	d.begin(d.Learners, voters...)
	d.mustKeep(payment, index, 85, append(voters, d.Learners[0])...)
}

func TestALaggingVoterKeepsNoUnsealedPackOutOfASuccessor(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	a, thin := d.Voters[0], d.Learners[0]
	d.makeThin(thin)
	d.changeMembership(d.Voters[2])
	a.Stop()
	payment := pay(9)
	index := d.submit(payment).Index
	d.Prune(index+1, thin)
	thin.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	testkit.Must(t, os.RemoveAll(logtest.Must(filepath.Glob(place + "/*/seals"))[0]))
	d.fence(a)
	d.files = append(d.files, filepath.Join(t.TempDir(), "thin.json"))
	d.MustRun("successor", "fence", d.files[1], "--config", thin.Dir, "--from", "0")
	voters := d.planVoters("d", "e")
	d.proveLagging(d.found(voters...), thin, d.files[1], d.files[0], "--from", "0")
	if f := d.mustFound(d.found(voters...), "--without-attachments"); f.GivenUp != nil || f.Genesis.Lost().Has(index) {
		t.Fatalf("it gives up the entries %v, and the attachments of %v", f.GivenUp, f.Genesis.Lost())
	}
	d.begin([]*testcluster.Node{a, thin}, voters...)
	d.mustKeep(payment, index, 9, append(voters, a, thin)...)
}
