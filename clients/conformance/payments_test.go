package conformance_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func rent(reference string) payment {
	return payment{From: alices, To: bobs, Amount: 25, Reference: reference, Memo: "rent"}
}

func (p payment) with(change func(*payment)) payment {
	change(&p)
	return p
}

func (p payment) after(refusal answer) payment {
	p.After = refusal.Index
	return p
}

func TestPaymentsAndBalances(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Learners: 1})
		alice := d.connect(b.UserDir("alice"))
		for _, test := range []func(*bank, handle){
			aReferenceIsPaidOnce, refusalsHaveTheirCodes, badInputIsNotSent, numbersStayExact, aReceiptVerifiesOffline, balancesAreWhole, aForgottenDateIsUnknown,
		} {
			test(b, alice)
		}
		alice.close()
	})
}

func aReferenceIsPaidOnce(b *bank, alice handle) {
	d := alice.driver
	for _, p := range []payment{rent("undated"), rent("é€😀 " + strings.Repeat("x", 118)).with(func(p *payment) { p.DateMS, p.Payee = time.Now().UnixMilli(), "bob" })} {
		first := d.must(alice.pay(p))
		for _, again := range []answer{alice.pay(p), b.reference().pay(p)} {
			if first.Duplicate || !again.Duplicate || again.Index != first.Index {
				b.t.Errorf("a payment gives %+v, and then %+v", first, again)
			}
		}
	}
	if got := d.must(alice.balance(alices)).Account.Balance; got != funds-50 {
		b.t.Errorf("two payments of 25 leave %d", got)
	}
}

func refusalsHaveTheirCodes(b *bank, alice handle) {
	d := alice.driver
	b.book("admin", ledger.Open{Account: 20, Owner: "bob", Asset: "EUR"})
	b.book("admin", ledger.Open{Account: 21, Owner: "bob"})
	b.book("admin", ledger.Freeze{Account: 21, Frozen: true})
	d.must(alice.pay(rent("used")))
	for code, change := range map[string]func(*payment){
		"overdraft":        func(p *payment) { p.Amount = 2 * funds },
		"no_account":       func(p *payment) { p.To = 99 },
		"denied":           func(p *payment) { p.From, p.To = bobs, alices },
		"wrong_payee":      func(p *payment) { p.Payee = "carol" },
		"wrong_asset":      func(p *payment) { p.To = 20 },
		"frozen":           func(p *payment) { p.To = 21 },
		"invalid":          func(p *payment) { p.DateMS = time.Now().AddDate(1, 0, 0).UnixMilli() },
		"reference_reused": func(p *payment) { p.Reference, p.Amount = "used", 26 },
	} {
		refusal := alice.pay(rent(code).with(change))
		d.wantError("a payment", refusal, refused, code)
		if code != "reference_reused" && d.must(alice.pay(rent(code).after(refusal))).Duplicate {
			b.t.Errorf("%s has taken the reference", code)
		}
	}
	b.AddUser("alice+books", pki.Viewer)
	viewer := d.connect(b.UserDir("alice+books"))
	d.wantError("a viewer's payment", viewer.pay(rent("by a viewer")), refused, "denied")
	d.must(viewer.balance(alices))
}

func badInputIsNotSent(_ *bank, alice handle) {
	for name, change := range map[string]func(*payment){
		"no amount":              func(p *payment) { p.Amount = 0 },
		"a negative amount":      func(p *payment) { p.Amount = -1 },
		"one account":            func(p *payment) { p.To = p.From },
		"no reference":           func(p *payment) { p.Reference = "" },
		"a reference too long":   func(p *payment) { p.Reference = strings.Repeat("é", 65) },
		"a space at the end":     func(p *payment) { p.Reference = "x " },
		"a control character":    func(p *payment) { p.Reference = "x\ny" },
		"a payee with a break":   func(p *payment) { p.Payee = "bob\n" },
		"an asset in lower case": func(p *payment) { p.Asset = "eur" },
		"a sign as the asset":    func(p *payment) { p.Asset = "$" },
		"a date before 1970":     func(p *payment) { p.DateMS = -1 },
		"a memo of a whole MiB":  func(p *payment) { p.Memo = strings.Repeat("m", verify.MaxPayload) },
	} {
		alice.driver.wantError(name, alice.pay(rent("bad").with(change)), invalid, "")
	}
	largest := rent("largest")
	largest.Memo = strings.Repeat("m", verify.MaxPayload-len(largest.command().Encode()))
	alice.driver.must(alice.pay(largest))
}

func numbersStayExact(b *bank, alice handle) {
	const from, to, amount = math.MaxUint64, 1<<53 + 1, 1<<62 - 1
	d := alice.driver
	b.book("admin", ledger.Open{Account: from, Owner: "alice", Issuing: true})
	b.book("admin", ledger.Open{Account: to, Owner: "alice"})
	paid := d.must(alice.pay(payment{From: from, To: to, Amount: amount, Reference: "large"}))
	for number, balance := range map[uint64]int64{from: -amount, to: amount} {
		want := account{Number: number, Owner: "alice", Balance: balance, Issuing: balance < 0, Last: paid.Index}
		if got := d.must(alice.do(request{Op: "balance", Account: number, MinIndex: paid.Index + 1})); got.Account != want || got.Index <= paid.Index {
			b.t.Errorf("a balance is %+v, and should be %+v", got, want)
		}
	}
	follower := alice.follow("", from, to)
	follower.wantPostings("large numbers", b.postings(paid.Index, from, to))
	follower.close()
}

func aReceiptVerifiesOffline(b *bank, alice handle) {
	for _, memo := range []string{"", "<é & \"€\">"} {
		p := rent("receipt" + memo).with(func(p *payment) { p.Memo = memo })
		b.verifyReceipt(alice.driver.must(alice.do(request{Op: "pay", payment: p, File: true})))
	}
}

func (b *bank) verifyReceipt(paid answer) {
	b.t.Helper()
	const resultNotProved = 7 // That takes a state hash, which comes later.
	file := filepath.Join(b.t.TempDir(), "receipt.json")
	testkit.Must(b.t, os.WriteFile(file, []byte(paid.Text), 0o600))
	if output := b.Run("verify", file); output.Code != resultNotProved {
		b.t.Errorf("tally verify gives %+v for %s", output, paid.Text)
	}
}

func balancesAreWhole(b *bank, alice handle) {
	d := alice.driver
	b.book("admin", ledger.Open{Account: 30, Count: 2, Owner: "alice", Asset: "ABCDEFGHIJ12"})
	b.book("admin", ledger.Limit{Account: 30, Credit: 70})
	b.book("alice", referenced("hold", ledger.Hold{From: 30, To: 31, Amount: 9, Timeout: time.Hour}))
	last := b.book("admin", ledger.Freeze{Account: 30, Frozen: true})
	want := account{Number: 30, Owner: "alice", Asset: "ABCDEFGHIJ12", Held: 9, Credit: 70, Frozen: true, Last: last}
	if got := d.must(alice.balance(30)).Account; got != want {
		b.t.Errorf("an account is %+v, and should be %+v", got, want)
	}
	d.wantError("another's account", alice.balance(bobs), refused, "denied")
	for _, number := range []uint64{0, 32, 1 << 63} {
		d.wantError("an account that is not open", alice.balance(number), refused, "no_account")
	}
}

func aForgottenDateIsUnknown(b *bank, alice handle) {
	d := alice.driver
	b.MustRun("bounds", "dated=0", "references=64")
	old := rent("forgotten").with(func(p *payment) { p.DateMS = time.Now().UnixMilli() })
	d.must(alice.pay(old))
	later := old.with(func(p *payment) { p.Reference, p.DateMS = "later-", p.DateMS+1 })
	d.must(alice.do(request{Op: "load", payment: later, Count: 200, Window: 20}))
	d.wantError("a payment that was booked and forgotten", alice.pay(old), unknown, "")
}
