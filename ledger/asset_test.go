package ledger_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
)

// openEuros gives ann the account 11 and bob 21, with 100 in each.
func (b *bank) openEuros() {
	b.want(ledger.OK, issuer, ledger.Open{Account: 2, Issuing: true, Asset: "EUR"})
	b.want(ledger.OK, issuer, ledger.Open{Account: 11, Owner: "ann", Asset: "EUR", Amount: 100, From: 2})
	b.want(ledger.OK, issuer, ledger.Open{Account: 21, Owner: "bob", Asset: "EUR", Amount: 100, From: 2})
}

// inAsset has every command that names money, with its submitter. Each is booked if the asset is EUR.
func inAsset(asset string) (submitters []string, commands []ledger.Command) {
	transfer := ledger.Transfer{From: 11, To: 21, Amount: 5, Asset: asset}
	payment := ledger.Payment{Submitter: "ann", Reference: ref("R", nil).Reference, From: 11, To: 21, Amount: 5}
	return []string{"ann", "ann", "ann", "ann", "ann", "ann", "bob", issuer}, []ledger.Command{
		transfer, ref("R", transfer), ledger.Legs{pay(10, 20, 1), transfer},
		ref("H", ledger.Hold{From: 11, To: 21, Amount: 5, Timeout: time.Hour, Asset: asset}),
		ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 5, Asset: asset},
		ledger.Mandate{Account: 11, Name: "bob", Limit: 5, Asset: asset},
		ledger.Return{Payment: payment, Amount: 5, Asset: asset},
		ledger.Limit{Account: 11, Credit: 5, Asset: asset},
	}
}

func TestEveryCommandThatNamesMoneyIsRefusedInAnotherAsset(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	b.openEuros()
	submitters, right := inAsset("EUR")
	_, wrong := inAsset("USD")
	_, invalid := inAsset("eur")
	_, bare := inAsset("")
	for i, submitter := range submitters {
		b.want(ledger.Invalid, submitter, invalid[i])
		b.want(ledger.WrongAsset, submitter, wrong[i])
		b.want(ledger.OK, submitter, right[i])
		if ledger.LineName(right[i]) != ledger.LineName(bare[i]) || string(ledger.WithoutPayees(right[i]).Encode()) != string(bare[i].Encode()) {
			t.Errorf("the asset is part of what it does: %s", ledger.Describe(right[i]))
		}
	}
	b.want(ledger.Duplicate, "ann", bare[1])
	b.want(ledger.WrongAsset, "ann", ledger.Transfer{From: 10, To: 20, Amount: 5, Asset: "EUR"})
	b.has(11, 85, 0)
}

func TestAnAssetGetsItsDecimalPlacesOnceAndNoBalanceChanges(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 5, nil)
	b.openEuros()
	has := func(query []byte, want ledger.Asset) {
		t.Helper()
		if got := logtest.Must(ledger.ParseAsset(logtest.Must(b.Query(machine.Caller{Name: "house"}, query)))); got != want {
			t.Errorf("the asset is %+v, want %+v", got, want)
		}
	}
	if _, err := b.Query(machine.Caller{Name: "ann"}, ledger.AssetQuery("EUR")); !errors.Is(err, machine.ErrBadQuery) {
		t.Errorf("under version 5 the query gives %v", err)
	}
	b.upgrade()
	has(ledger.AssetOfQuery(11), ledger.Asset{Code: "EUR", Used: true})
	b.want(ledger.Denied, "ann", ledger.Define{Asset: "EUR", Decimals: 3})
	b.want(ledger.Invalid, issuer, ledger.Define{Asset: "EUR", Decimals: 19})
	for _, d := range []ledger.Define{{Asset: "EUR", Decimals: 2}, {}, {Asset: "BTC", Decimals: 8}} {
		b.want(ledger.OK, issuer, d)
		b = b.restored()
		b.want(ledger.OK, issuer, d)
		d.Decimals++
		b.want(ledger.Exists, issuer, d)
	}
	has(ledger.AssetOfQuery(11), ledger.Asset{Code: "EUR", Decimals: 2, Defined: true, Used: true})
	has(ledger.AssetOfQuery(10), ledger.Asset{Defined: true, Used: true})
	has(ledger.AssetQuery("BTC"), ledger.Asset{Code: "BTC", Decimals: 8, Defined: true})
	has(ledger.AssetQuery("USD"), ledger.Asset{Code: "USD"})
	b.has(11, 100, 0)
	if _, err := b.Query(machine.Caller{Name: "ann"}, ledger.AssetOfQuery(12)); !errors.Is(err, machine.ErrNotFound) {
		t.Errorf("an account that is not open gives %v", err)
	}
}

func TestAnAmountIsWrittenWithItsAssetsDecimalPlaces(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		amount   int64
		decimals uint8
		want     string
	}{{1250, 2, "12.50"}, {5, 2, "0.05"}, {-50, 2, "-0.50"}, {0, 3, "0.000"}, {250, 0, "250"}, {math.MinInt64, 18, "-9.223372036854775808"}} {
		if got := (ledger.Asset{Decimals: c.decimals}).Format(c.amount); got != c.want {
			t.Errorf("%d with %d places is %s, want %s", c.amount, c.decimals, got, c.want)
		}
	}
}
