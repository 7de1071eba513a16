//go:build knownbugs

package successor_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/net/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestANodeGoesOnWithoutADamagedAttachmentThatWasGivenUp(t *testing.T) {
	d, full, index := spoilALostAttachmentsEntry(t, 0)
	for start := time.Now(); d.Run("entry", fmt.Sprint(index), "--node", full.Address).Code != 0; time.Sleep(time.Second) {
		if time.Since(start) > 20*time.Second {
			knownbugs.Show(t, "%s cannot serve entry %d", full.Name, index)
			return
		}
	}
}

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
