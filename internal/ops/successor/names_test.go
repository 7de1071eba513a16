package successor_test

import (
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

// The operator's folder has no record of a name that joined by a token.
func TestANewVoterTakesNoNameThatHasJoinedByAToken(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	lyon := d.JoinNode("lyon", pki.Learner)
	d.submit(pay(1), d.Voters[0])
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.Voters[0].Stop()
	d.fence(d.Voters[0])
	newE := d.PlanVoter("e")
	d.MustFail(1, append(d.found(lyon, newE), "--dry-run"), "the name lyon has been used")
	d.MustRun(append(d.found(d.PlanVoter("d"), newE), "--dry-run")...)
}

func TestANewVoterTakesNoNameThatOnlyTheArchiveLists(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	survivor := d.Learners[0]
	d.awaitLoggedPlace(survivor, place)
	survivor.Stop()
	lyon := d.JoinNode("lyon", pki.Learner)
	d.sealAPack(place)
	for _, n := range d.Voters {
		n.Kill()
	}
	d.fence(survivor)
	newE, newF := d.PlanVoter("e"), d.PlanVoter("f")
	d.MustFail(1, append(d.found(lyon, newE, newF), "--dry-run"), "the name lyon has been used")
	d.MustRun(append(d.found(d.PlanVoter("d"), newE, newF), "--dry-run")...)
}
