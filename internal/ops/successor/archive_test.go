package successor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/node/config"
	"tally/internal/ops/successor"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestDamageInTheArchiveCostsOnlyWhatFollowsIt(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"seal": "seals/*/*8192", "head": "packs/*/*4096.head", "part": "packs/*/*4096.????????*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, place := archivingDrill(t)
			learner := d.Learners[0]
			d.awaitLoggedPlace(learner, place)
			learner.Stop()
			payment := pay(9)
			index := d.submit(payment).Index
			d.sealAPack(place)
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
			for _, object := range logtest.Must(filepath.Glob(place + "/*/" + pattern)) {
				testkit.Must(t, errors.Join(os.Remove(object), os.WriteFile(object, []byte("damage"), 0o600)))
			}
			voters, giveUp := d.planVoters("d", "e", "f"), fmt.Sprintf("%d-%d", archive.PackSize, 2*archive.PackSize-1)
			d.fence(learner)
			d.MustFail(4, d.found(voters...), "--give-up "+giveUp)
			d.MustFail(4, append(d.found(voters...), "--without-archive"), "--give-up")
			if f := d.mustFound(d.found(voters...), "--give-up", giveUp); f.Certified != archive.PackSize {
				t.Fatalf("it inherits %d entries", f.Certified)
			}
			testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(place + "/*/seals/*/*8192"))[0]))
			d.begin(d.Learners, voters...)
			d.mustKeep(payment, index, 10, slices.Concat(d.Learners, voters)...)
		})
	}
}

func TestFoundReadsTheArchiveAsItIsNowAndNamesPacksThatLackTheirSeals(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	learner := d.Learners[0]
	d.awaitLoggedPlace(learner, place)
	learner.Stop()
	d.fence(learner)
	d.sealAPack(place)
	for _, n := range d.Voters {
		n.Kill()
	}
	found := append(d.found(d.planVoters("d", "e", "f")...), "--dry-run")
	if f := d.mustFound(found); f.Certified != archive.PackSize {
		t.Errorf("it inherits %d entries of the archive's %d", f.Certified, archive.PackSize)
	}
	testkit.Must(t, os.RemoveAll(logtest.Must(filepath.Glob(place + "/*/seals"))[0]))
	d.MustFail(4, append(found, "--archive", place), "put the seals back", "move away the seals and packs", fmt.Sprintf("to %d:", archive.PackSize-1))
	testkit.Must(t, os.Rename(place, filepath.Join(t.TempDir(), "elsewhere")))
	if f := d.mustFound(found); !slices.Equal(f.UnreadArchives, []string{place}) {
		t.Errorf("it goes by the learner's look at the archive, and says so of %q", f.UnreadArchives)
	}
}

func TestAPrunedVoterFoundsASuccessorOnceALostArchiveIsGivenUp(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	a, learner := d.Voters[0], d.Learners[0]
	d.submit(pay(9))
	d.Prune(1, a, learner)
	d.submit(pay(1), a, learner)
	for _, n := range slices.Concat(d.Voters, d.Learners) {
		n.Stop()
	}
	testkit.Must(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
	voters, genesis := d.planVoters("d", "e"), filepath.Join(d.Dir, config.GenesisFile)
	d.fence(a, learner)
	d.MustFail(1, d.found(voters...), "give up what no node holds")
	first := logtest.Must(successor.ReadSurvivor(d.files[0])).First
	d.MustRun("archive", "init", place, "--genesis", genesis)
	d.MustRun("archive", "give-up", place, "--genesis", genesis, "--from", "0", "--to", fmt.Sprint(first))
	d.files = nil
	d.fence(a, learner)
	d.mustFound(d.found(voters...))
	d.begin([]*testcluster.Node{a, learner}, voters...)
	last := d.submit(pay(5))
	for _, n := range append(voters, a, learner) {
		if got := d.balance(n, last); got != 15 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
}

// foundPastACopy founds a successor on the first learner and the archive. The second learner and a backup end between the two, after a payment of 9.
// A command may run just before that.
func foundPastACopy(t *testing.T, unswitched bool, meanwhile ...string) (d *drill, backup string) {
	place := t.TempDir()
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2, Unswitched: unswitched, Args: []string{"--archive", place}})
	source, between := d.Learners[0], d.Learners[1]
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	source.Stop()
	if len(meanwhile) > 0 {
		d.MustRun(meanwhile...)
	}
	d.submit(pay(9), between)
	between.Stop()
	backup = filepath.Join(t.TempDir(), "backup")
	d.MustRun("backup", backup, "--config", between.Dir)
	d.sealAPack(place)
	for _, n := range d.Voters {
		n.Kill()
	}
	d.fence(source)
	d.mustFound(d.found(d.planVoters("d", "e", "f")...), "--archive", place)
	return d, backup
}

func TestACopyThatEndsAmongTheArchivesEntriesIsInherited(t *testing.T) {
	t.Parallel()
	d, backup := foundPastACopy(t, false)
	genesis := filepath.Join(d.Dir, config.GenesisFile)
	d.MustRun("backup", backup, "--check", "--genesis", genesis)
	d.MustAuditWithNoEnd(backup, "--genesis", genesis)
	d.begin(d.Learners, d.Node("d"), d.Node("e"), d.Node("f"))
	last := d.submit(pay(1))
	for _, n := range d.Learners {
		if got := d.balance(n, last); got != 10 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
}

func TestACopyIsInheritedThoughOnlyTheArchiveShowsTheSwitch(t *testing.T) {
	t.Parallel()
	d, backup := foundPastACopy(t, true, "upgrade", "finish", "--leave-learners")
	d.MustRun("backup", backup, "--check", "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	d.MustRun(d.join(d.Learners[1])...)
}

func TestACopyThatEndsAmongTheArchivesEntriesIsInheritedBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	d, backup := foundPastACopy(t, true)
	d.MustRun("backup", backup, "--check", "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	d.MustRun(d.join(d.Learners[1])...)
}

func TestNoSurvivorCanSayThatThereIsNoArchive(t *testing.T) {
	t.Parallel()
	for _, unswitched := range []bool{true, false} {
		d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Unswitched: unswitched})
		voters := d.planVoters("d", "e", "f")
		for i, survivor := range []*testcluster.Node{d.Learners[0], d.Voters[0]} {
			d.fenceAnew(survivor)
			args := append(d.found(voters[i:]...), "--dry-run")
			if unswitched {
				d.MustFail(4, args, "if the cluster had an archive")
				d.MustRun(append(args, "--without-archive")...)
			} else if out := d.MustRun(args...); !strings.Contains(out, "No archive was read") {
				t.Errorf("on %s it says %s", survivor.Name, out)
			}
		}
	}
}
