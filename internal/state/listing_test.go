package state_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

func TestACommandIsDeniedUnlessItsNameHasAListedKey(t *testing.T) {
	l := &log{Applier: state.NewApplier(echo{newProbe()})}
	want := func(name, result string) {
		t.Helper()
		stored := logtest.Must(l.Applier.Apply(1, verify.Entry{Kind: verify.KindCommand, Submitter: name}, verify.Hash{}))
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

func TestADeniedTryEndsTheEarlierOnesAndARevokedNameHoldsUpNoLaterOne(t *testing.T) {
	const now = 1_800_000_000_000
	for row, ended := range map[string]int64{`{"keys": [{}], "doubt": {"after": 1}}`: now + 5000, `{"keys": []}`: now} {
		l := &log{Applier: state.NewApplier(ledger.New("mint"))}
		l.amend(l.Facts().UpgradeTo(verify.FifthRules, 5, now, verify.Hash{1})...)
		l.amend(state.BeginListing(), l.Facts().Get(verify.FactHolder, "ann").Set([]byte(`{"keys": [{}]}`)),
			l.Facts().Get(verify.FactHolder, "ann+till").Set([]byte(row)))
		try := func(name string, time int64, want ledger.Code) {
			t.Helper()
			e := verify.Entry{Kind: verify.KindCommand, Submitter: name}
			e.Command = ledger.Referenced{Reference: ledger.Reference{Text: "R"}, Command: ledger.Open{Account: 7}}.Encode()
			binary.BigEndian.PutUint64(e.ID[:], uint64(time)<<16|0x7000)
			e.ID[8] = 0x80
			if got := logtest.Must(ledger.ParseResult(verify.ResultOf(logtest.Must(l.Applier.Apply(9, e, verify.Hash{}))))); got.Code != want {
				t.Errorf("with the row %s, a try of %s at %+d ms is %v, not %v", row, name, time-now, got.Code, want)
			}
		}
		try("ann+till", now+5000, ledger.Denied)
		try("ann", ended, ledger.Displaced)
		try("ann", ended+1, ledger.OK)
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
				logtest.Must(l.Applier.Apply(1, verify.Entry{Kind: verify.KindCommand, Submitter: names[i%len(names)]}, verify.Hash{}))
			}
		})
	}
}

func TestARevokedKeysIDThatIsDatedAheadHoldsUpNoRetry(t *testing.T) {
	t.Parallel()
	for _, row := range []string{`{"keys": [{}], "doubt": {"after": 1}}`, `{"keys": []}`} {
		retryAfterADenial(t, row)
	}
}

func retryAfterADenial(t *testing.T, row string) {
	const now = 1_800_000_000_000
	l := &log{Applier: state.NewApplier(ledger.New("mint"))}
	l.amend(l.Facts().UpgradeTo(verify.SixthRules, 6, now, verify.Hash{1})...)
	l.amend(state.BeginListing(), l.Facts().Get(verify.FactHolder, "ann").Set([]byte(`{"keys": [{}]}`)),
		l.Facts().Get(verify.FactHolder, "ann+till").Set([]byte(row)))
	for i, try := range []struct {
		name  string
		time  int64
		after uint64
		want  ledger.Code
	}{{"ann+till", now + 50_000, 0, ledger.Denied}, {"ann", now + 1, 0, ledger.Displaced}, {"ann", now + 2, 11, ledger.OK}} {
		command := ledger.Referenced{Reference: ledger.Reference{Text: "R"}, Command: ledger.Open{Account: 7}, After: try.after}
		e := verify.Entry{ID: verify.NewID(try.time, [10]byte{}), Kind: verify.KindCommand, Submitter: try.name, Command: command.Encode()}
		if got := logtest.Must(ledger.ParseResult(verify.ResultOf(logtest.Must(l.Applier.Apply(uint64(10+i), e, verify.Hash{}))))).Code; got != try.want {
			t.Fatalf("with the row %s, try %d is %v, want %v", row, i+1, got, try.want)
		}
	}
}
