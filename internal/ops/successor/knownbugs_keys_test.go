//go:build knownbugs

package successor_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorTakesTheRenewalOfAKeyThatOnlyLostEntriesListed(t *testing.T) {
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	d.issueEve()
	d.Voters[0].Stop()
	d.MustRun("credentials", "renew", "eve", "--dir", d.Dir)
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	d.MustRun("credentials", "rotate-ca", "begin", "--dir", d.Dir)
	d.MustRun("credentials", "refresh", "--connection", d.UserDir("eve"))
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	if out := d.Run("submit", "hello", "--connection", d.UserDir("eve"), "--timeout", "20s"); out.Code != 0 {
		knownbugs.Show(t, "eve is locked out: %s", out.Stderr)
	}
}
