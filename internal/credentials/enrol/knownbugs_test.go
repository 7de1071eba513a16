//go:build knownbugs

package enrol_test

import (
	"testing"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/testing/knownbugs"
)

// The release before tenures logged this row for a name that it had marked before, when an admin gave --same-holder.
func TestAnEarlierReleasesTokenForAUsedNameOutlastsTheUpgrade(t *testing.T) {
	const start = 1_800_000_000
	invited := enrol.Holder{
		Roles: pki.Client.Names(), Start: start, Token: make([]byte, 32), TokenExpires: start + 2*24*3600,
		Inviter: &enrol.Inviter{Name: "admin", Serial: "1", Start: start},
	}
	if err := invited.CheckInviter("carol", pki.Revocations{}.MarkUsed("carol")); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}
