package state_test

import (
	"fmt"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

func TestACommandIsDeniedUnlessItsNameHasAListedKey(t *testing.T) {
	l := &log{Applier: state.NewApplier(echo{newProbe()})}
	want := func(name, result string) {
		t.Helper()
		stored := logtest.Must(l.Applier.Apply(1, verify.Entry{Kind: verify.KindCommand, Submitter: name}))
		if got := string(verify.ResultOf(stored)); got != result {
			t.Errorf("a command of %s gives %q, not %q", name, got, result)
		}
	}
	set := func(name, row string) { l.amend(l.Facts().Get(verify.FactHolder, name).Set([]byte(row))) }
	l.amend(l.Facts().UpgradeTo(verify.FifthRules, 2, 1000, verify.Hash{1})...)
	want("bank+tills", "bank")
	set("bank+payroll", `{"keys": [{}]}`)
	l.amend(state.BeginListing())
	want("bank+tills", machine.DeniedResult)
	for _, keyless := range []string{"", `{"keys": []}`, `{"token": "AA=="}`, "damaged"} {
		set("bank+tills", `{"keys": [{}]}`)
		want("bank+tills", "bank")
		set("bank+tills", keyless)
		want("bank+tills", machine.DeniedResult)
		want("bank+payroll", "bank")
	}
}

func BenchmarkListing(b *testing.B) {
	for _, listing := range []bool{false, true} {
		b.Run(fmt.Sprint(listing), func(b *testing.B) {
			l, names := &log{Applier: state.NewApplier(echo{newProbe()})}, make([]string, 256)
			l.amend(l.Facts().UpgradeTo(verify.FifthRules, 2, 1000, verify.Hash{1})...)
			for i := range names {
				names[i] = fmt.Sprint("bank-", i)
				l.amend(l.Facts().Get(verify.FactHolder, names[i]).Set([]byte(`{"keys": [{}]}`)))
			}
			if listing {
				l.amend(state.BeginListing())
			}
			for i := 0; b.Loop(); i++ {
				logtest.Must(l.Applier.Apply(1, verify.Entry{Kind: verify.KindCommand, Submitter: names[i%len(names)]}))
			}
		})
	}
}
