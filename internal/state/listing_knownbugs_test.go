//go:build knownbugs

package state_test

import (
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
	"tally/verify"
)

func TestARevokedKeysIDThatIsDatedAheadHoldsUpNoLaterTry(t *testing.T) {
	const now = 1_800_000_000_000
	l := &log{Applier: state.NewApplier(ledger.New("mint"))}
	l.amend(l.Facts().UpgradeTo(verify.FifthRules, 5, now, verify.Hash{1})...)
	l.amend(state.BeginListing(), l.Facts().Get(verify.FactHolder, "ann").Set([]byte(`{"keys": [{}]}`)),
		l.Facts().Get(verify.FactHolder, "ann+till").Set([]byte(`{"keys": [{}], "doubt": {"after": 1}}`)))
	try := func(name string, time int64) ledger.Code {
		command := ledger.Referenced{Reference: ledger.Reference{Text: "R"}, Command: ledger.Open{Account: 7}}
		e := verify.Entry{ID: verify.NewID(time, [10]byte{}), Kind: verify.KindCommand, Submitter: name, Command: command.Encode()}
		return logtest.Must(ledger.ParseResult(verify.ResultOf(logtest.Must(l.Applier.Apply(9, e, verify.Hash{}))))).Code
	}
	if code := try("ann+till", now+50_000); code != ledger.Denied {
		t.Fatalf("the revoked key's try is %v", code)
	}
	if try("ann", now+1) == ledger.Displaced {
		knownbugs.Show(t, "the owner's try is displaced, though its id was made after the denial")
	}
}
