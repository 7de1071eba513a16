package state_test

import (
	"fmt"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

func TestACommandInDoubtCountsOnlyBehindTheVoucherOfAVoterThatKnewOfTheRevocation(t *testing.T) {
	l := &log{Applier: state.NewApplier(echo{newProbe()})}
	apply := func(e verify.Entry) string {
		return string(verify.ResultOf(logtest.Must(l.Applier.Apply(1, e, verify.Hash{}))))
	}
	command := func(id byte) verify.Entry {
		return verify.Entry{ID: verify.ID{id}, Kind: verify.KindCommand, Submitter: "ann"}
	}
	want := func(what string, id byte, result string) {
		t.Helper()
		if got := apply(command(id)); got != result {
			t.Errorf("a command %s gives %q, not %q", what, got, result)
		}
	}
	voucher := func() verify.Entry {
		return verify.Entry{Kind: verify.KindFacts, Command: new(state.Vouchers).For(l.Facts(), []verify.Entry{command(1), command(2)})}
	}
	revoke := func() {
		row := l.Facts().Get(verify.FactHolder, "ann")
		l.amend(row.Set(fmt.Appendf(nil, `{"keys": [{}], "doubt": {"after": %d}}`, row.Index)))
	}
	l.amend(l.Facts().UpgradeTo(verify.FifthRules, 2, 1000, verify.Hash{1})...)
	l.amend(state.BeginListing(), l.Facts().Get(verify.FactHolder, "ann").Set([]byte(`{"keys": [{}]}`)))
	if voucher().Command != nil {
		t.Error("a name that is not in doubt gets a voucher")
	}
	revoke()
	want("with no voucher", 1, machine.DeniedResult)
	first, facts := voucher(), l.Facts()
	if apply(first); l.Facts() != facts {
		t.Error("a voucher has changed the facts")
	}
	want("behind its voucher", 1, "ann")
	want("behind another's voucher", 3, machine.DeniedResult)
	want("later behind its voucher", 2, "ann")
	apply(first)
	apply(verify.Entry{Kind: verify.KindCheckpoint})
	want("whose voucher a snapshot would lack", 1, machine.DeniedResult)
	revoke()
	apply(first)
	want("that was vouched for before a second revocation", 1, machine.DeniedResult)
}
