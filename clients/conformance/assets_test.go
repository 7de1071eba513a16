package conformance_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

const alicesEuros, bobsEuros = 10, 11

func (b *bank) openEuros() {
	b.book("admin", ledger.Open{Account: alicesEuros, Owner: "alice", Asset: "EUR", Issuing: true})
	b.book("admin", ledger.Open{Account: bobsEuros, Owner: "bob", Asset: "EUR"})
}

func inAsset(asset, reference string) payment {
	return payment{From: alicesEuros, To: bobsEuros, Amount: 1250, Asset: asset, Reference: reference}
}

func (h handle) wantAsset(account uint64, code, decimals string) {
	h.driver.t.Helper()
	if a := h.driver.must(h.asset(account)); a.Text != code || a.Decimals != decimals {
		h.driver.t.Errorf("account %d holds %q with the decimals %q, and should hold %q with %q", account, a.Text, a.Decimals, code, decimals)
	}
}

func TestAPaymentInAnotherAssetIsRefused(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.openEuros()
		alice := d.connect(b.UserDir("alice"))
		dollars := alice.pay(inAsset("USD", "bill"))
		d.wantError("dollars between accounts in euros", dollars, refused, "wrong_asset")
		d.wantError("euros in the unnamed asset", alice.pay(rent("rent").with(func(p *payment) { p.Asset = "EUR" })), refused, "wrong_asset")
		d.must(alice.pay(inAsset("EUR", "bill").after(dollars)))
		paid := d.must(alice.do(request{Op: "pay", payment: inAsset("EUR", "other"), File: true}))
		b.verifyReceipt(paid)
		if again := d.must(alice.pay(inAsset("", "other"))); !again.Duplicate || again.Index != paid.Index {
			t.Errorf("a payment gives %+v, and without its asset %+v", paid, again)
		}
		if got := d.must(alice.balance(alicesEuros)).Account.Balance; got != -2500 {
			t.Errorf("two payments of 1250 leave %d", got)
		}
	})
}

func TestDecimalPlacesTakeTheWordOfTwoVoters(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.openEuros()
		alice := d.connect(b.UserDir("alice"))
		alice.wantAsset(alicesEuros, "EUR", "")
		b.book("admin", ledger.Define{Asset: "EUR", Decimals: 2})
		b.book("admin", ledger.Define{Decimals: 0})
		alice.wantAsset(bobsEuros, "EUR", "2")
		alice.wantAsset(alices, "", "0")
		d.wantError("an account that is not open", alice.asset(99), refused, "no_account")

		l := b.newLiar()
		l.tell(func(m proto.Message) error {
			switch m := m.(type) {
			case *tallyv1.GetAssetResponse:
				m.Decimals = new(uint32(4))
			case *tallyv1.QueryResponse:
				m.Found, m.Answer = false, nil
			}
			return nil
		})
		for _, lying := range b.Voters {
			d.connect(b.withOneLiar(l, lying)).wantAsset(alicesEuros, "EUR", "2")
		}
	})
}

// No condition may be dropped because the cluster cannot check it yet.
func TestAssetsAndRetriesWaitForTheUpgrade(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{FifthRules: true})
		b.openEuros()
		alice := d.connect(b.UserDir("alice"))
		d.wantError("decimal places", alice.asset(alicesEuros), refused, "invalid")
		d.wantError("a payment that names its asset", alice.pay(inAsset("EUR", "bill")), refused, "malformed")
		d.wantError("a retry", alice.pay(rent("rent").after(answer{Index: 5})), refused, "malformed")
		b.MustRun("upgrade", "finish")
		alice.wantAsset(alicesEuros, "EUR", "")
		d.must(alice.pay(inAsset("EUR", "bill")))
	})
}

// The Go client reads an asset by a query, so only the other languages would make this call.
func TestAnAssetIsReadOverTheAPI(t *testing.T) {
	t.Parallel()
	b := startBank(t, testcluster.Options{})
	b.book("admin", ledger.Define{Asset: "EUR", Decimals: 2})
	request := &tallyv1.GetAssetRequest{Freshness: &tallyv1.Freshness{Barrier: true}, Of: &tallyv1.GetAssetRequest_Asset{Asset: "EUR"}}
	if got, err := b.ledgerAs("alice").GetAsset(b.Context(), request); err != nil || got.GetDecimals() != 2 || got.GetVerified().GetIndex() == 0 {
		t.Errorf("the asset is %v, %v", got, err)
	}
}
