//go:build knownbugs

package successor_test

import (
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorsRotationDoesNotWaitForTheLostVotersNotaries(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	d.submit(pay(1), d.Voters...)
	lost := d.Notaries[1].Name
	d.Voters[0].Stop()
	d.foundOnTheFirstVoter()
	d.MustRun("credentials", "rotate-ca", "begin", "--dir", d.Dir, "--timeout", "1m")
	if out := d.Run("credentials", "rotate-ca", "finish", "--dir", d.Dir); out.Code != 0 && strings.Contains(out.Stderr, lost) {
		knownbugs.Show(t, "%s", out.Stderr)
	}
}
