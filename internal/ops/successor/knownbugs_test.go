//go:build knownbugs

package successor_test

import (
	"path/filepath"
	"testing"

	"tally/internal/node/config"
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

func TestACopyThatEndsAmongTheArchivesEntriesIsInheritedBeforeTheSwitch(t *testing.T) {
	d, backup := foundPastACopy(t, true)
	if out := d.Run("backup", backup, "--check", "--genesis", filepath.Join(d.Dir, config.GenesisFile)); out.Code != 0 {
		knownbugs.Show(t, "%s", out.Stderr)
	}
}
