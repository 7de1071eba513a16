package successor_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// loseOneVoter fences the other two, and returns the command that founds a successor, and the flag for the new voter's notary.
func (d *drill) loseOneVoter() (found []string, notary string) {
	for _, n := range d.Voters {
		n.Stop()
	}
	d.fence(d.Voters[:2]...)
	return d.found(d.PlanVoter("d")), "--notary=d=" + testcluster.Loopback() + ":7400"
}

func TestAFinishedFoundingIsNotReportedForOtherNotaries(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	found, notary := d.loseOneVoter()
	d.mustFound(found)
	d.MustFail(4, append(found, notary), "it was founded here")
}

func TestASuccessorTakesNoNotariesThatItsRulesCannotUse(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, ThirdRules: true})
	found, notary := d.loseOneVoter()
	d.MustFail(1, append(found, notary), "tally upgrade finish")
	d.mustFound(found)
}

func TestASuccessorWithoutNotariesStaysOnLoopback(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	found, _ := d.loseOneVoter()
	elsewhere := &testcluster.Node{Name: "d", Address: "elsewhere.invalid:7400"} // A founding dials no new voter.
	d.MustFail(2, d.found(elsewhere), "each voter needs a notary")
	d.mustFound(found)
}
