package bulkfile

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"tally/ledger"
)

// bank has a thousand accounts in each asset, from 1000 on. The hold H is in the first.
type bank struct{ asked atomic.Int64 }

var bankAssets = []ledger.Asset{
	{Code: "EUR", Decimals: 2, Defined: true}, {Code: "USD", Decimals: 2, Defined: true}, {Code: "JPY", Defined: true}, {Code: "CAD", Decimals: 2, Defined: true}, {Code: "GBP"}, {},
}

func (*bank) Named(code string) (ledger.Asset, error) {
	for _, asset := range bankAssets {
		if asset.Code == code {
			return asset, nil
		}
	}
	return ledger.Asset{}, nil
}

func (b *bank) OfAccount(account uint64) (_ ledger.Asset, found bool, _ error) {
	if b.asked.Add(1); account/1000-1 >= uint64(len(bankAssets)) {
		return ledger.Asset{}, false, nil
	}
	return bankAssets[account/1000-1], true, nil
}

func (*bank) OfHold(hold ledger.HoldID) (_ ledger.Asset, found bool, _ error) {
	return bankAssets[0], hold.Reference == "H", nil
}

func TestAnAmountIsReadInTheAssetOfItsAccounts(t *testing.T) {
	const header, typed = "from;to;amount;currency\n", "type;account;asset;from;to;amount;timeout;reference;hold_reference\n"
	const none, another = -1, "may mean another asset"
	for _, c := range []struct {
		text     string
		decimals int
		want     string // in the error, or the last line's amount
	}{
		{header + "1000;1001;12.50", none, "pays 1250."},
		{header + "1000;1001;12.5\n1000;1001;250", none, "pays 25000."},
		{header + "1000;1001;250\nTotal;;250.00", none, "pays 25000."},
		{header + "1000;1001;250;eur\nTotal;;250", none, "only whole numbers"},
		{header + "1000;1001;250;eur", 2, "pays 25000."},
		{header + "3000;3001;250;JPY", none, "pays 250."},
		{header + "1000;1001;250\nTotal;;250", none, "only whole numbers"},
		{header + "1000;1001;250", 2, "pays 25000."},
		{header + "1000;1001;250", 0, "pays 250."},
		{header + "1000;1001;250.00", 0, "as a whole number of that unit"},
		{header + "1000;1001;€250", 0, "as a whole number of that unit"},
		{header + "3000;3001;250", 2, "has 0 decimal places and not 2; send the rows in JPY as a file of their own, with --decimals 0"},
		{header + "1000;1001;2500.0", 0, "pays 2500."},
		{header + "1000;1001;12.50\n9;8;250", none, "unknown asset"},
		{typed + "transfer;;;1000;1001;1.5\npost;;;;;500;;;LOST", none, "unknown asset"},
		{header + "1000;1001;12.50\n3000;3001;¥250\nTotal;;262.50", none, "pays 250."},
		{header + "3000;3001;2.50", none, "no amount is rounded"},
		{header + "5000;5001;250", none, "no decimal places on record"},
		{header + "5000;5001;£2.50", 2, "pays 250."},
		{header + "6000;6001;250", none, "pays 250."},
		{header + "6000;6001;2.50", none, "--decimals"},
		{header + "9;1001;2.50", none, "pays 250."},
		{header + "9;8;250", none, "unknown asset"},

		{header + "1000;1001;$12.50", 2, another},
		{header + "5000;5001;$12.50", 2, another},
		{header + "6000;6001;$12.50", 2, another},
		{header + "4000;4001;$12.50", none, another},
		{header + "4000;4001;US$12.50;CAD", none, another},
		{header + "1000;1001;12.50 USD", none, another},
		{header + "2000;2001;50¢", none, another},
		{header + "1000;1001;75k", none, another},
		{header + "9;8;$12.50", 2, "add a currency column"},
		{header + "1000;1001;12.50;USD", none, `its currency is "USD", and its account is in EUR`},
		{header + "1000;1001;12,50 €", none, "pays 1250."},
		{header + "1000;1001;EUR 12.50", none, "pays 1250."},
		{header + "2000;2001;$12.50", none, "pays 1250."},
		{header + "2000;2001;US$12.50", none, "pays 1250."},
		{header + "4000;4001;CA$12.50", none, "pays 1250."},
		{header + "4000;4001;$12.50;CAD\n" + header + "Total;;$12.50;CAD", none, "pays 1250."},

		{typed + "open;9;EUR;1000;;1.5", none, "pays 150."},
		{typed + "open;9;EUR;1000;;5000\ntransfer;;;1000;9;250\nTotal;;;;;5250", none, "only whole numbers"},
		{typed + "open;9;EUR\nopen;7;JPY\nopen;8;JPY\ntransfer;;;7;8;250", none, "pays 250."},
		{typed + "post;;;;;1.5;;;H", none, "pays 150."},
		{typed + "post;;;;;$1.5;;;H", none, another},
		{typed + "post;;;;;1.5;;;H\nhold;;;3000;3001;9;1h;I\npost;;;;;5;;;I", none, "pays 5."},
	} {
		format := Format{Assets: new(bank)}
		if c.decimals != none {
			format.Decimals = &c.decimals
		}
		lines, err := parseAs(t, c.text+"\n", format)
		got := fmt.Sprint(err)
		if err == nil {
			plain, _ := ledger.Unwrap(lines[len(lines)-1].Command())
			got = fmt.Sprint("pays ", amountOf(plain), ".")
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%q with %d decimals: %s, want %q", c.text, c.decimals, got, c.want)
		}
	}
}

func TestAFileOfManyAccountsLeavesItsAssetToTheLedgerToCheck(t *testing.T) {
	rows := func(first int) (text string) {
		for i := range 500 {
			text += fmt.Sprintf("%d;%d;1\n", first+i, first+999)
		}
		return "from;to;amount\n" + text + "3000;3001;7\n"
	}
	assets := new(bank)
	lines, err := parseAs(t, rows(1000), Format{Assets: assets, Total: "507.00"})
	if want := (ledger.Transfer{From: 3000, To: 3001, Amount: 700, Asset: "EUR"}); err != nil || lines[500].Command() != want || assets.asked.Load() > firstLookUps {
		t.Errorf("%v, after %d look-ups", err, assets.asked.Load())
	}
	assets.asked.Store(0)
	if wantOutcome(t, rows(6000), Format{Assets: assets, Decimals: new(0), Total: "507"}, "501 lines"); assets.asked.Load() > firstLookUps {
		t.Errorf("%d look-ups for amounts that are the same in any asset", assets.asked.Load())
	}
}

func TestARowThatTheLedgerCannotCheckIsLookedUpHoweverLateItComes(t *testing.T) {
	for _, row := range []string{"transfer;%d;6999;;10.00\n", "transfer;9%d;8;;10.00\n", "post;;;H%d;10.00\n"} {
		text := "type;from;to;hold_reference;amount\n"
		for i := range 500 {
			text += fmt.Sprintf(row, 6000+i)
		}
		wantOutcome(t, text+"transfer;3000;3001;;500\n", Format{Assets: new(bank), Decimals: new(2)}, `line 502: amount: "500" is in JPY`)
	}
}

func TestIgnoringAColumnOfCurrenciesKeepsThatOfAssets(t *testing.T) {
	lines, err := parseAs(t, "type,account,asset,Currency\nopen,9,EUR,Euro\n", Format{Ignore: []string{"currency"}})
	if err != nil || lines[0].Command().(ledger.Open).Asset != "EUR" {
		t.Errorf("%v, %v", lines, err)
	}
}
