package state_test

import (
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// echo answers each command with its submitter.
type echo struct{ *probe }

func (echo) Execute(_ *machine.Step, submitter string, _ []byte) []byte { return []byte(submitter) }

func TestAMachineSeesOwnersFromRules4(t *testing.T) {
	for rules, want := range map[uint64]string{verify.ThirdRules: "bank+payroll", verify.FourthRules: "bank"} {
		l := &log{Applier: state.NewApplier(echo{newProbe()})}
		l.amend(l.Facts().UpgradeTo(rules, 2, 1000, verify.Hash{1})...)
		stored := logtest.Must(l.Applier.Apply(1, verify.Entry{Kind: verify.KindCommand, Submitter: "bank+payroll"}, verify.Hash{}))
		if got := string(verify.ResultOf(stored)); got != want {
			t.Errorf("under rules %d the submitter is %q, not %q", rules, got, want)
		}
	}
}
