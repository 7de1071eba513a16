//go:build knownbugs

package successor_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorIsFoundedOnAThinLearnerAlone(t *testing.T) {
	d := newDrill(t, testcluster.Options{Learners: 1})
	d.leaveAThinLearnerAhead()
	d.fence(d.Learners[0])
	if out := d.Run(append(d.found(d.planVoters("d", "e", "f")...), "--without-attachments")...); out.Code != 0 {
		knownbugs.Show(t, "the learner has every payment, and there is no successor: %s", out.Stderr)
	}
}
