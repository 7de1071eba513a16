//go:build knownbugs

package successor_test

import (
	"strings"
	"testing"

	"tally/internal/node/config"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorKeepsAThinLearnersEntryWhoseAttachmentIsLost(t *testing.T) {
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, thin := d.Voters[0], d.Learners[0]
	thin.Stop()
	d.edit(thin, func(settings *config.Node) { settings.Thin = true })
	thin.Start()
	a.Stop()
	d.submit(pay(70), thin)
	thin.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a, thin)
	if out := d.Run(d.found(d.planVoters("d", "e")...)...); strings.Contains(out.Stderr, "--give-up") {
		knownbugs.Show(t, "a payment that the learner holds must be given up: %s", out.Stderr)
	}
}
