package successor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

func TestAPrunedVoterFoundsASuccessorOnceALostArchiveIsGivenUp(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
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
