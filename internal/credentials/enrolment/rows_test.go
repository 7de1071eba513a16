package enrolment

import (
	"fmt"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/internal/testing/kit"
	"tally/verify"
)

func TestRevocationsSpillIntoFurtherRows(t *testing.T) {
	facts := state.NewFacts([]verify.Fact{
		{Type: verify.FactRules, Key: verify.RulesKey, Index: 1, Value: verify.Number(verify.Rules)},
		{Type: verify.FactSecret, Index: 1, Value: make([]byte, 32)},
	})
	all := pki.Revocations{}
	for round := range 4 {
		for i := range 700 {
			all[fmt.Sprintf("%040x", round*700+i)] = 1_800_000_000
		}
		var err error
		facts, _, err = facts.Amend(uint64(round+1), addRevocations(facts, all))
		testkit.Must(t, err)
	}
	logged, err := trustIn(facts)
	if err != nil || logged.Digest() != (pki.Trust{Revoked: all}).Digest() || len(addRevocations(facts, all)) > 0 {
		t.Errorf("the log holds %d of %d revocations (%v)", len(logged.Revoked), len(all), err)
	}
}
