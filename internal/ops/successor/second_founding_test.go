package successor_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/node/config"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func TestFoundingAgainCountsNoVoteAsCertified(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a, oldest := d.Voters[0], d.Genesis.ID()
	payment, index, paid := d.loseAsItSigns()
	d.fence(a)
	first := d.mustFound(d.found(d.PlanVoter("d"), d.PlanVoter("e")))
	for _, size := range []uint64{first.Certified - 1, first.Certified, first.Certified + 1} { // as when the rest is given up
		if got := successor.CertifiedOf(logtest.Must(verify.NewHistory(first.Genesis)), size); got != min(size, first.Certified) {
			t.Errorf("%d of %d entries count as certified, and votes begin at %d", got, size, first.Certified)
		}
	}
	d.begin([]*testcluster.Node{a})
	d.Await(func() error {
		if size := a.Status().GetVerifiedIndex(); size < first.Genesis.Inherited() {
			return fmt.Errorf("it has stored %d entries", size)
		}
		return nil
	})
	a.Stop()
	d.files = nil
	d.fence(a)
	voters := d.planVoters("f", "g")
	if again := d.mustFound(d.found(voters...)); again.Certified != first.Certified || again.Certified > index {
		t.Fatalf("it counts %d certified entries, and before %d", again.Certified, first.Certified)
	}

	// This successor runs, so the next counts all of its entries. That says nothing of the first cluster's receipts.
	d.begin([]*testcluster.Node{a}, voters...)
	d.mustKeep(payment, index, paid, a)
	for _, n := range append(voters, a) {
		n.Stop()
	}
	d.files = nil
	d.fence(a)
	last := d.found(d.planVoters("h", "i")...)
	if out := d.MustRun(append(last, "--dry-run")...); !strings.Contains(out, fmt.Sprintf("cluster %v the count is %d", oldest, first.Certified)) {
		t.Errorf("it says %s", out)
	}
	if f := d.mustFound(last); f.Certified <= index || !slices.Contains(f.Earlier, successor.Ancestor{Cluster: oldest, Certified: first.Certified}) {
		t.Errorf("it counts %d certified entries, and %+v", f.Certified, f.Earlier)
	}
}

func TestAVoterThatWasFencedAgainDoesNotJoinByItsEarlierFile(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	for _, n := range d.Voters {
		n.Stop()
	}
	d.fence(d.Voters...)
	d.mustFound(d.found())
	d.files = nil
	d.fence(d.Voters...)
	d.MustFail(4, d.join(d.Voters[0]), "fenced again")
	d.mustFound(d.found(), "--last-voters-off")
	d.MustRun(d.join(d.Voters[0])...)
	d.files = nil
	d.fence(d.Voters...)
	d.MustFail(4, d.join(d.Voters[0]), "fenced again")
	d.mustFound(d.found(), "--last-voters-off")
	d.begin(d.Voters)
	d.submit(pay(1), d.Voters...)
	d.changeMembership(d.Voters[2])
	d.Voters[2].Stop()
	d.MustRun(d.join(d.Voters[2])...) // It has a later key by right.
}

func TestAUsersFolderThatIsALinkGetsTheNewGenesis(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	for _, n := range d.Voters {
		n.Stop()
	}
	moved := filepath.Join(t.TempDir(), "admin")
	testkit.Must(t, os.Rename(d.UserDir("admin"), moved))
	testkit.Must(t, os.Symlink(moved, d.UserDir("admin")))
	d.fence(d.Voters...)
	if f := d.mustFound(d.found()); logtest.Must(config.ReadGenesis(filepath.Join(moved, config.GenesisFile))).ID() != f.Cluster {
		t.Error("the folder has the old genesis")
	}
}
