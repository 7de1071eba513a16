package learner

import (
	"slices"
	"testing"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/feed/roster"
	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestARevokedLearnerGetsNoRowUntilItsNameHasANewHolder(t *testing.T) {
	t.Parallel()
	trust := pki.Trust{Revoked: pki.Revocations{}.RevokeName("gone", time.Now()).RevokeName("back", time.Now())}
	rows := []verify.Fact{
		{Type: verify.FactTrust, Key: enrol.RevokedPrefix + "0000", Index: 1, Value: logtest.Must(trust.MarshalJSON())},
		{Type: verify.FactHolder, Key: "back", Index: 2, Value: enrol.Holder{Roles: []string{"learner"}}.Encode()},
	}
	slices.SortFunc(rows, verify.Fact.Compare)
	var listed []string
	for _, change := range rosterChanges(state.NewFacts(rows), []roster.Member{{Name: "gone"}, {Name: "back"}, {Name: "new"}}, nil) {
		listed = append(listed, change.Key)
	}
	if !slices.Equal(listed, []string{"back", "new"}) {
		t.Errorf("the roster got rows for %q", listed)
	}
}
