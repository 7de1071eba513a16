//go:build knownbugs

package successor_test

import (
	"path/filepath"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorKeepsARevocationThatOnlyTheLostVotersKnew(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	eve := d.issueEve()
	d.Voters[0].Stop()
	d.MustRun("credentials", "revoke", "eve", "--connection", d.copyAdmin())
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	d.mustFound(d.found(d.planVoters("d", "e")...))
	if !logtest.Must(pki.ReadCAFile(filepath.Join(d.Dir, pki.CAFile))).Revoked.Covers(eve) {
		knownbugs.Show(t, "eve's credential is valid again")
	}
}
