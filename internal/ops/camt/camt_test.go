package camt

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

func noIBAN(uint64) string { return "" }

func TestADayIsDatedByItsOwnLastMomentAndNoTextIsLost(t *testing.T) {
	s := logtest.Must(New(7, ledger.Asset{Code: "EUR", Decimals: 2, Defined: true}, noIBAN))
	defer s.Close()
	day, long := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC), strings.Repeat("R", maxID+1)
	paid := ledger.Referenced{Reference: ledger.Reference{Text: long}, Command: ledger.Transfer{From: 7, To: 8, Amount: 105}}
	testkit.Must(t, s.Add(client.Movement{Lined: true, Time: day, Step: ledger.Step{Command: ledger.Hold{}}}, "hold", ""))
	testkit.Must(t, s.Add(client.Movement{Lined: true, Time: day, Step: ledger.Step{Command: paid, Change: -105}, Counterparty: new(uint64(8))}, "pay", strings.Repeat("é", maxLine)+"<&\x00"))
	var out strings.Builder
	testkit.Must(t, s.Finish(&out, verify.ClusterID{}, client.StatementSummary{SinceTime: day, UntilTime: day.AddDate(0, 0, 1), Opening: 100, Closing: -5}, time.Time{}, day.AddDate(0, 1, 0)))
	for _, want := range []string{
		`OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">1.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-05<`,
		`CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">0.05</Amt><CdtDbtInd>DBIT</CdtDbtInd><Dt><Dt>2027-01-05<`,
		"<DbtrAcct><Id><Othr><Id>7<", "<CdtrAcct><Id><Othr><Id>8<", "<EndToEndId>NOTPROVIDED<", "<AddtlTxInf>" + long, "é</Ustrd><Ustrd>&lt;&amp;\uFFFD<", "<Ntry>",
	} {
		if strings.Count(out.String(), want) != 1 {
			t.Errorf("want %s once in:\n%s", want, &out)
		}
	}
}

func TestWhatTheSchemaCannotHoldIsRefused(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		asset   ledger.Asset
		closing int64
		reached time.Time
		want    string
	}{
		{ledger.Asset{Code: "EURC", Defined: true}, 1, now, "three letters"},
		{ledger.Asset{Code: "EUR"}, 1, now, "none on record"},
		{ledger.Asset{Code: "BTC", Decimals: 8, Defined: true}, 100, now, "0.00000100 is not rounded"},
		{ledger.Asset{Code: "BTC", Decimals: 8, Defined: true}, 1000, now, "<nil>"},
		{ledger.Asset{Code: "JPY", Defined: true}, 1e18, now, "18 digits"},
		{ledger.Asset{Code: "JPY", Defined: true}, 1, time.Time{}, "needs a date"},
	} {
		var out strings.Builder
		s, err := New(7, c.asset, noIBAN)
		if err == nil {
			err = s.Finish(&out, verify.ClusterID{}, client.StatementSummary{Closing: c.closing}, c.reached, now)
			s.Close()
		}
		if !strings.Contains(fmt.Sprint(err), c.want) || err != nil && out.Len() > 0 {
			t.Errorf("%+v gives %v, and %d bytes", c, err, out.Len())
		}
	}
}

func TestAPostAndAReturnHaveTheReferenceThatTheyName(t *testing.T) {
	back := ledger.Return{Payment: ledger.Payment{Reference: ledger.Reference{Text: "INV-1"}}}
	for want, command := range map[string]ledger.Command{
		"<SubFmlyCd>BOOK<.*<EndToEndId>ORDER-2<":                  ledger.Post{Hold: ledger.HoldID{Reference: "ORDER-2"}},
		"<SubFmlyCd>RRTN<.*<EndToEndId>INV-1<.*<RtrInf>":          back,
		"<Cd>ICDT</Cd><SubFmlyCd>RRTN<.*<EndToEndId>INV-1<.*<Rtr": ledger.Referenced{Reference: ledger.Reference{Text: "its own"}, Command: back},
	} {
		s, now := logtest.Must(New(7, ledger.Asset{Code: "EUR", Defined: true}, noIBAN)), time.Unix(1e9, 0)
		defer s.Close()
		var out strings.Builder
		testkit.Must(t, s.Add(client.Movement{Step: ledger.Step{Command: command, Change: 5}}, "", ""))
		testkit.Must(t, s.Finish(&out, verify.ClusterID{}, client.StatementSummary{}, now, now))
		if !regexp.MustCompile(want).MatchString(out.String()) {
			t.Errorf("want %s in:\n%s", want, &out)
		}
	}
}

func TestOnlyARangeOfTimesClaimsAPeriod(t *testing.T) {
	day := time.Unix(1e9, 0)
	for summary, claims := range map[client.StatementSummary]bool{
		{Until: 9}: false, {Since: 3, SinceTime: day, Until: 9}: false, {Since: 3, Until: 9, UntilTime: day}: false,
		{Until: 9, UntilTime: day}: true, {Since: 3, SinceTime: day, Until: 9, UntilTime: day.Add(time.Hour)}: true,
	} {
		s := logtest.Must(New(7, ledger.Asset{Code: "EUR", Defined: true}, noIBAN))
		defer s.Close()
		var out strings.Builder
		testkit.Must(t, s.Finish(&out, verify.ClusterID{}, summary, day, day))
		if strings.Contains(out.String(), "<FrToDt>") != claims {
			t.Errorf("%+v gives:\n%s", summary, &out)
		}
	}
}
