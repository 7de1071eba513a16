package enrolment

import (
	"testing"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/state"
	"tally/verify"
)

func TestAReportCountsOnlyUnderItsLearnersListedKey(t *testing.T) {
	var facts *state.Facts
	keysOf := func(name string) ReportKeys {
		return ReportKeys{pkitest.New(t, "cluster").Credentials(name, pki.Learner), func() *state.Facts { return facts }}
	}
	rowOf := func(k ReportKeys) verify.Fact {
		claim := enrol.ClaimOf(k.Credentials.Certificate())
		return verify.Fact{Type: verify.FactHolder, Key: claim.Name, Index: 11, Value: enrol.Holder{}.With(claim, 0).Encode()}
	}
	branch, relay, unlisted, message := keysOf("branch"), keysOf("relay"), keysOf("branch"), []byte("report")
	facts = state.NewFacts([]verify.Fact{
		{Type: verify.FactRules, Key: verify.RulesKey, Index: 10, Value: verify.Number(verify.FifthRules)},
		rowOf(branch), rowOf(relay), {Type: verify.FactListing, Index: 12, Value: verify.Number(1)},
	})
	for _, test := range []struct {
		what      string
		size      uint64
		signature []byte
		want      bool
	}{
		{"its own", 99, branch.SignReport(message), true},
		{"another message's", 99, branch.SignReport(nil), false},
		{"its relay's", 99, relay.SignReport(message), false},
		{"an unlisted key's", 99, unlisted.SignReport(message), false},
		{"a cut", 99, branch.SignReport(message)[:100], false},
		{"no", 10, nil, false},
		{"no", 9, nil, true},
	} {
		if relay.CheckReport("branch", test.size, message, test.signature) != test.want {
			t.Errorf("a report of %d entries with %s signature: taken should be %t", test.size, test.what, test.want)
		}
	}
}
