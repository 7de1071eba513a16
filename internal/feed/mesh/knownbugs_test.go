//go:build knownbugs

package mesh

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestARelayCannotInventItsChildsReport(t *testing.T) {
	c := newCluster(t)
	relay, _ := c.soleRelay()
	if claimFor(c.voters[0], relay.cfg.Name, "absent", false) {
		knownbugs.Show(t, "the voter takes the relay's word that a learner which never ran holds a million entries")
	}
}

func TestALearnerCannotInventAnothersReportWhileTheLogStands(t *testing.T) {
	c := newCluster(t)
	_, leaf := c.soleRelay()
	if claimFor(c.voters[0], leaf.cfg.Name, "absent", true) {
		knownbugs.Show(t, "the voter takes a leaf's word that a stopped learner is ahead of it, which stops a resume")
	}
}
