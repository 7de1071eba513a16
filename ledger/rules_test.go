package ledger_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

var today = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

// bank drives a ledger past the switch, as a node does.
type bank struct {
	*ledger.Ledger
	t     testing.TB
	terms machine.Terms
	step  machine.Step
}

func switched(t testing.TB, l *ledger.Ledger, bounds map[string]uint64) *bank {
	return switchedTo(t, l.Version(), l, bounds)
}

func switchedTo(t testing.TB, version uint64, l *ledger.Ledger, bounds map[string]uint64) *bank {
	b := &bank{Ledger: l, t: t, step: machine.Step{Index: 1000, Time: today.UnixMilli()}}
	b.terms = machine.Terms{Version: version, Previous: 1, Index: b.step.Index, Time: b.step.Time, Secret: [32]byte{1}, Bounds: bounds}
	l.Begin(b.terms)
	b.terms.Previous = version
	return b
}

// upgrade puts the newest version in force.
func (b *bank) upgrade() { b.upgradeTo(b.Version()) }

func (b *bank) upgradeTo(version uint64) {
	b.terms.Version, b.terms.Index, b.terms.Time = version, b.step.Index, b.step.Time
	b.Begin(b.terms)
	b.terms.Previous = b.terms.Version
}

type bankMaker func(t testing.TB, bounds map[string]uint64) *bank

// underVersions5And6 is for the rules that both share.
func underVersions5And6(t *testing.T, test func(*testing.T, bankMaker)) {
	for _, version := range []uint64{5, 6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			test(t, func(t testing.TB, bounds map[string]uint64) *bank { return newBankOf(t, version, bounds) })
		})
	}
}

// newBank is under version 5. It has the issuing account 1, and 100 in each of ann's account 10, bob's 20 and the house's 30.
func newBank(t testing.TB, bounds map[string]uint64) *bank { return newBankOf(t, 5, bounds) }

func newBankOf(t testing.TB, version uint64, bounds map[string]uint64) *bank {
	b := switchedTo(t, version, ledger.New(issuer), bounds)
	b.want(ledger.OK, issuer, ledger.Open{Account: 1, Issuing: true})
	for i, owner := range []string{"ann", "bob", "house"} {
		b.want(ledger.OK, issuer, ledger.Open{Account: uint64(10 + 10*i), Owner: owner, Amount: 100, From: 1})
	}
	return b
}

func (b *bank) execute(submitter string, command []byte) []byte {
	b.step.Index, b.step.Lines = b.step.Index+1, nil
	return b.Execute(&b.step, submitter, command)
}

func (b *bank) want(code ledger.Code, submitter string, c ledger.Command) ledger.Result {
	b.t.Helper()
	result, err := ledger.ParseResult(b.execute(submitter, c.Encode()))
	if err != nil || result.Code != code || code != ledger.OK && len(b.step.Lines) > 0 {
		b.t.Fatalf("%s: %s: %v with %d lines, want %v (%v)", submitter, ledger.Describe(c), result.Code, len(b.step.Lines), code, err)
	}
	return result
}

// pass logs a later time.
func (b *bank) pass(d time.Duration) {
	b.step = machine.Step{Index: b.step.Index + 1, Time: b.step.Time + d.Milliseconds()}
	if due, any := b.Due(); any && due <= b.step.Time {
		b.Tick(&b.step)
	}
}

func (b *bank) has(number uint64, balance, held int64) {
	b.t.Helper()
	if a, _ := b.Account(number); a.Balance != balance || a.Held != held {
		b.t.Fatalf("account %d has %d with %d held, want %d with %d", number, a.Balance, a.Held, balance, held)
	}
}

// restored is another node, which starts from this one's snapshot.
func (b *bank) restored() *bank {
	other := &bank{ledger.New(issuer), b.t, b.terms, b.step}
	if err := other.Restore(bytes.NewReader(stateOf(b.t, b.Ledger))); err != nil {
		b.t.Fatal(err)
	}
	other.Begin(b.terms)
	return other
}

func ask[A ledger.Answers](b *bank, name string, query []byte) A {
	b.t.Helper()
	raw, err := b.Query(machine.Caller{Name: name, ReadsAll: name == ""}, query)
	answer, parseErr := ledger.ParseAnswer[A](raw)
	if err := cmp.Or(err, parseErr); err != nil {
		b.t.Fatal(err)
	}
	return answer
}

func pay(from, to uint64, amount int64) ledger.Transfer {
	return ledger.Transfer{From: from, To: to, Amount: amount}
}

func ref(text string, c ledger.Command) ledger.Referenced {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: today}, Command: c}
}

func dated(text string, date time.Time, c ledger.Command) ledger.Referenced {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: date}, Command: c}
}

func TestAReferenceIsBookedOnce(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.Overdraft, "ann", ref("A", pay(10, 20, 101)))
		b.want(ledger.OK, "ann", ref("A", pay(10, 20, 5)))
		first := b.step.Index
		b = b.restored()
		for code, repeat := range map[ledger.Code]ledger.Command{
			ledger.Duplicate:       ref("A", ledger.Transfer{From: 10, To: 20, Amount: 5, Payee: "bob"}),
			ledger.ReferenceReused: ref("A", pay(10, 20, 6)),
		} {
			if got := b.want(code, "ann", repeat).Entry; got != first {
				t.Errorf("%v names entry %d, want %d", code, got, first)
			}
		}
		b.want(ledger.ReferenceReused, "ann", dated("A", today.Add(time.Hour), pay(10, 20, 5)))
		b.want(ledger.OK, "bob", ref("A", pay(20, 10, 1)))
		b.want(ledger.Invalid, "ann", dated("B", today.Add(25*time.Hour), pay(10, 20, 5)))
		b.want(ledger.Invalid, "ann", dated("B", time.UnixMilli(0), pay(10, 20, 5)))
		b.has(10, 96, 0)

		b.pass(ledger.Remembered - time.Millisecond)
		b.want(ledger.Duplicate, "ann", ref("A", pay(10, 20, 5)))
		b.pass(time.Millisecond)
		b.want(ledger.TooOld, "ann", ref("A", pay(10, 20, 5)))
		if got := ask[ledger.ReferenceState](b, "ann", ledger.ReferenceQuery("ann", "never")); got.Booked || got.Forgotten != today.UnixMilli() {
			t.Errorf("a reference that may be forgotten: %+v", got)
		}
		b.want(ledger.TooOld, "ann", dated("A", today.Add(time.Millisecond), pay(10, 20, 5)))
		b.want(ledger.OK, "ann", dated("never", today.Add(time.Millisecond), pay(10, 20, 5)))
	})
}

func TestAFloodShortensOnlyItsOwnWindow(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, map[string]uint64{"references": 640})
		for i := range 200 {
			b.want(ledger.OK, "ann", ref(fmt.Sprint(i), ledger.Note("")))
		}
		flood := func(i int) ledger.Command {
			return dated(fmt.Sprint(i), today.Add(time.Duration(i)*time.Millisecond), ledger.Note(""))
		}
		for i := range 50_000 {
			b.want(ledger.OK, "bob", flood(i))
		}
		for i := range 200 {
			b.want(ledger.Duplicate, "ann", ref(fmt.Sprint(i), ledger.Note("")))
		}
		for i := range 50_000 {
			if result, _ := ledger.ParseResult(b.execute("bob", flood(i).Encode())); result.Code != ledger.Duplicate && (result.Code != ledger.TooOld || i > 49_700) {
				t.Fatalf("reference %d sent again: %v", i, result.Code)
			}
		}
		if cut := ask[ledger.Cut](b, "", ledger.CutQuery()); !bytes.HasPrefix(cut.Name[:], []byte("bob\x00")) {
			t.Errorf("the cut is %+v", cut)
		}
		b.terms.Bounds["references"] = 64
		b.Begin(b.terms)
		b.pass(0)
		if _, any := b.Due(); !any {
			t.Error("no block is left")
		}
		b.want(ledger.TooOld, "ann", ref("0", ledger.Note("")))
	})
}

func TestAssetsPayeesAndTheIssuersControls(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.WrongAsset, issuer, ledger.Open{Account: 11, Asset: "EUR", Amount: 1, From: 1})
		b.want(ledger.OK, "ann", ledger.Open{Account: 11, Asset: "EUR"})
		b.want(ledger.Invalid, "ann", pay(10, 11, 1))
		b.want(ledger.WrongAsset, "ann", ref("A", pay(10, 11, 1)))
		b.want(ledger.WrongPayee, "ann", ledger.Transfer{From: 10, To: 20, Amount: 1, Payee: "house"})
		b.want(ledger.Invalid, issuer, ledger.Open{Account: 12, Owner: "ann "})
		for _, c := range []ledger.Command{ledger.Limit{Account: 10, Credit: 5}, ledger.Freeze{Account: 10}, ledger.Close{Account: 11}, ledger.Reserve{Last: 9}} {
			b.want(ledger.Denied, "ann", c)
		}

		b.want(ledger.OK, issuer, ledger.Limit{Account: 10, Credit: 50})
		b.want(ledger.Overdraft, "ann", pay(10, 20, 151))
		b.want(ledger.OK, "ann", pay(10, 20, 150))
		b.want(ledger.OK, issuer, ledger.Freeze{Account: 20, Frozen: true})
		b.want(ledger.Denied, "bob", pay(20, 10, 50))
		b.want(ledger.Frozen, "house", ref("A", pay(30, 20, 1)))
		b.want(ledger.OK, issuer, ledger.Freeze{Account: 20})
		b.want(ledger.NotEmpty, issuer, ledger.Close{Account: 10})
		b.want(ledger.OK, "bob", pay(20, 10, 50))
		b.want(ledger.OK, issuer, ledger.Close{Account: 10})
		b.want(ledger.NoAccount, "bob", pay(20, 10, 1))
		b.want(ledger.Closed, issuer, ledger.Freeze{Account: 10})
		b.want(ledger.Exists, "bob", ledger.Open{Account: 10})

		b.want(ledger.OK, issuer, ledger.Reserve{First: 100, Last: 199, Owner: "ann"})
		b.want(ledger.Exists, issuer, ledger.Reserve{First: 0, Last: 100})
		b.want(ledger.Denied, "bob", ledger.Open{Account: 199})
		b.want(ledger.Reserved, "bob", ledger.Open{Account: 100, Asset: "EUR"})
		b.want(ledger.OK, "bob", ledger.Open{Account: 200})
		b.want(ledger.OK, "ann", ledger.Open{Account: 100})
		b.want(ledger.OK, issuer, ledger.Reserve{First: 100, Last: 199, Release: true})
		b.want(ledger.OK, "bob", ledger.Open{Account: 199})
	})
}

func TestAHoldIsPostedVoidedOrExpires(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		hold := func(text string, amount int64) ledger.HoldID {
			b.want(ledger.OK, "ann", ref(text, ledger.Hold{From: 10, To: 20, Amount: amount, Timeout: time.Minute}))
			return ledger.HoldID{Reference: text, Placer: "ann"}
		}
		posted, voided, expired := hold("P", 50), hold("V", 30), hold("E", 15)
		b.want(ledger.Overdraft, "ann", pay(10, 30, 6))
		b.want(ledger.Denied, "bob", ledger.Post{Hold: posted, Amount: 50})
		b.want(ledger.OverLimit, "ann", ledger.Post{Hold: posted, Amount: 51})
		b.want(ledger.OK, "ann", ledger.Post{Hold: ledger.HoldID{Reference: "P"}, Amount: 40})
		b.want(ledger.NoHold, "ann", ledger.Post{Hold: posted, Amount: 10})
		b.want(ledger.Denied, "house", ledger.Void{Hold: voided})
		b.want(ledger.OK, "bob", ledger.Void{Hold: voided})
		b.pass(time.Minute - time.Millisecond)
		b.has(10, 60, 15)
		b.pass(time.Millisecond)
		if len(b.step.Lines) != 1 {
			t.Errorf("the expiry's lines: %v", b.step.Lines)
		}
		b.want(ledger.NoHold, "ann", ledger.Post{Hold: expired, Amount: 15})
		b.has(10, 60, 0)
		b.has(20, 140, 0)
	})
}

func TestMandatesAndReturns(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.Denied, "house", ledger.Mandate{Account: 10, Name: "house", Limit: 30})
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 30})
		b.want(ledger.OK, "house", ref("own", pay(10, 30, 20)))
		b.want(ledger.OK, "house", ref("third", pay(10, 20, 7)))
		b.want(ledger.OverLimit, "house", ref("more", pay(10, 30, 4)))
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house"})
		b.want(ledger.Denied, "house", pay(10, 30, 1))

		back := func(text string, to uint64, paid, amount int64) ledger.Return {
			return ledger.Return{Payment: ledger.Payment{Submitter: "house", Reference: ledger.Reference{Text: text, Date: today}, From: 10, To: to, Amount: paid}, Amount: amount}
		}
		b.want(ledger.Denied, "ann", back("third", 20, 7, 7))
		b.want(ledger.OK, "bob", back("third", 20, 7, 7))
		b.want(ledger.NoPayment, "ann", back("own", 30, 90, 90))
		b.want(ledger.OK, "ann", back("own", 30, 20, 15))
		b = b.restored()
		b.want(ledger.OverLimit, "house", back("own", 30, 20, 6))
		b.want(ledger.OK, "house", back("own", 30, 20, 5))
		b.has(10, 100, 0)
		b.pass(ledger.Remembered)
		b.want(ledger.NoPayment, "ann", back("own", 30, 20, 1))
	})
}

func TestLegsAreJudgedNetAndBookedWhole(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		cycle := ledger.Legs{pay(30, 10, 5000), pay(10, 20, 5000), pay(20, 30, 4950)}
		if leg := b.want(ledger.Denied, "house", cycle).Leg; leg != 2 {
			t.Errorf("leg %d is blamed", leg)
		}
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 1})
		b.want(ledger.OK, "bob", ledger.Mandate{Account: 20, Name: "house", Limit: 1})
		b.want(ledger.OverLimit, "house", append(slices.Clone(cycle), pay(10, 20, 2)))
		b.want(ledger.Overdraft, "house", append(slices.Clone(cycle), pay(30, 20, 51)))
		b.want(ledger.Overflow, "house", append(slices.Clone(cycle), pay(30, 20, math.MaxInt64)))
		b.want(ledger.OK, "house", cycle)
		b.has(20, 150, 0)
		b.has(30, 50, 0)

		b.want(ledger.OK, issuer, ledger.Open{Account: 1000, Count: 2 * ledger.MaxLegs, Amount: 1, From: 1})
		var most ledger.Legs
		for i := range uint64(ledger.MaxLegs) {
			most = append(most, pay(1000+2*i, 1001+2*i, 1))
		}
		b.want(ledger.Invalid, issuer, append(slices.Clone(most), pay(1, 10, 1)))
		b.want(ledger.OK, issuer, most)
		if n := len(b.step.Lines); n != 2*ledger.MaxLegs || n > machine.MaxLines {
			t.Errorf("%d lines", n)
		}
	})
}

func TestEachNameIsBounded(t *testing.T) {
	boundEachName(t, 3, func(i int) ledger.Command { return ledger.BeginFile{File: ledger.Digest{byte(i)}, Round: 1, Lines: 1} })
	boundEachName(t, 4, func(i int) ledger.Command { return ledger.BeginRun{Batch: fmt.Sprint(i), Run: uint64(1 + i), Lines: 1} })
}

func boundEachName(t *testing.T, version uint64, begin func(i int) ledger.Command) {
	hold := func(i int) ledger.Command {
		h := ledger.Hold{From: 10, To: 20, Amount: 1, Timeout: time.Second}
		if version < 4 {
			return h
		}
		return ref(fmt.Sprint(i), h)
	}
	b := newBankOf(t, version, map[string]uint64{"accounts": 1, "holds": 1, "mandates": 1, "files": 1, "ranges": 1, "all_accounts": 7})
	for i, code := range []ledger.Code{ledger.OK, ledger.Full} {
		b.want(code, "ann", ledger.Open{Account: uint64(50 + i)})
		b.want(code, "ann", hold(i))
		b.want(code, "ann", ledger.Mandate{Account: 10, Name: fmt.Sprint(i), Limit: 1})
		b.want(code, "ann", begin(i))
		b.want(code, issuer, ledger.Reserve{First: uint64(i), Last: uint64(i)})
	}
	b.pass(time.Second)
	b.want(ledger.OK, "ann", hold(2))
	b.want(ledger.OK, "bob", ledger.Open{Account: 60})
	b.want(ledger.Full, issuer, ledger.Open{Account: 70, Count: 2})
}

func TestAFileOfVersion2TakesItsLinesOnceAndInOrder(t *testing.T) {
	b := newBankOf(t, 2, nil)
	line := func(file byte, round, number uint32, amount int64) ledger.FileLine {
		return ledger.FileLine{File: ledger.Digest{file}, Round: round, After: number - 1, Number: number, Contents: ledger.Digest{byte(amount)}, Command: pay(10, 20, amount)}
	}
	b.want(ledger.OutOfTurn, "ann", line(1, 1, 1, 5))
	b.want(ledger.OK, "ann", ledger.BeginFile{File: ledger.Digest{1}, Round: 1, Lines: 3})
	b.want(ledger.OutOfTurn, "ann", line(1, 1, 2, 200))
	b.want(ledger.OK, "ann", line(1, 1, 1, 5))
	b.want(ledger.OutOfTurn, "ann", line(1, 1, 1, 5))
	b.want(ledger.Overdraft, "ann", line(1, 1, 2, 200))
	b.want(ledger.OutOfTurn, "ann", ledger.BeginFile{File: ledger.Digest{1}, Round: 2, Lines: 3})
	b = b.restored()
	b.want(ledger.OK, "ann", line(1, 1, 3, 7))

	b.want(ledger.OK, "ann", ledger.BeginFile{File: ledger.Digest{2}, Round: 1, Lines: 2})
	b.want(ledger.Overlap, "ann", line(2, 1, 1, 7))
	b.want(ledger.OK, "ann", ledger.BeginFile{File: ledger.Digest{1}, Round: 2, Lines: 3, Overlap: ledger.PayAgain})
	b.want(ledger.OK, "ann", line(1, 2, 1, 5))
	b.has(10, 83, 0)

	b.pass(10 * ledger.Remembered)
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(ledger.Digest{2})); p.Done != 1 || p.Refused != 1 || !p.Unseen || p.Forgotten == 0 {
		t.Errorf("the older file: %+v", p)
	}
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(ledger.Digest{1})); p.Round != 2 || p.Booked != 1 || !p.Unseen { // the older one could have booked since
		t.Errorf("the newest file: %+v", p)
	}
}

func TestTheSwitchKeepsEveryAccount(t *testing.T) {
	l := ledger.New(issuer)
	apply(t, l, 0, issuer, ledger.Open{Account: 0, Issuing: true})
	apply(t, l, 1, issuer, ledger.Open{Account: 5000, Count: 9000, Owner: "ann", Amount: 3})
	apply(t, l, 2, issuer, ledger.Open{Account: 7, Owner: strings.Repeat("é", 100)})
	apply(t, l, 3, "bob", ledger.Open{Account: math.MaxUint64})
	if result := apply(t, l, 4, "ann", ref("early", pay(5000, 0, 1))); result.Code != ledger.Malformed {
		t.Fatalf("a command of rules 2 before the switch: %v", result.Code)
	}
	before, _ := l.Account(13_999)
	b := switched(t, l, nil).restored()
	if after, _ := b.Account(13_999); after != before || b.Accounts() != 9003 {
		t.Errorf("%+v became %+v", before, after)
	}
	if result := b.want(ledger.OK, "ann", pay(5000, 7, 1)); result.Debited != 1 || result.Credited != 2 {
		t.Errorf("the links: %+v", result)
	}
	b.want(ledger.OK, "bob", ledger.Open{Account: math.MaxUint64 - 1})
	if p := ask[ledger.FileProgress](b, "bob", ledger.FileQuery(ledger.Digest{1})); p.Forgotten != today.UnixMilli() {
		t.Errorf("bob's earlier files pass for known: %+v", p)
	}
}

func FuzzAnOwnerIsANameThatACredentialCanHave(f *testing.F) {
	for _, name := range []string{"a", "A.b_c@d-9", "-a", "a b", "é", "a\n", "a+b", "a+", "+b", strings.Repeat("x", 64), strings.Repeat("x", 65)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if ours, theirs := ledger.Check(ledger.Mandate{Name: name}), pki.CheckName(name); (ours == nil) != (theirs == nil && verify.Owner(name) == name) {
			t.Errorf("%q: %v, and for a credential: %v", name, ours, theirs)
		} else if err := ledger.Check(ledger.Mandate{Name: verify.Owner(name)}); theirs == nil && err != nil {
			t.Errorf("the owner of %q: %v", name, err)
		}
	})
}

func TestRefusedLegsTellNothingOfAnothersBalance(t *testing.T) {
	for version, leaked := range map[uint64]ledger.Code{2: ledger.Overflow, 3: ledger.Overdraft} {
		b := newBankOf(t, version, nil)
		b.want(ledger.OK, "bob", ledger.Open{Account: 21})
		probe := func(amount int64) ledger.Legs { return ledger.Legs{pay(20, 10, amount), pay(21, 20, amount)} }
		b.want(ledger.Overdraft, "bob", probe(math.MaxInt64-100))
		b.want(leaked, "bob", probe(math.MaxInt64-99))
		b.want(ledger.OK, issuer, ledger.Open{Account: 2, Issuing: true})
		b.want(ledger.Overflow, issuer, ledger.Legs{pay(2, 10, math.MaxInt64-99)})
	}
}

func TestAnOverflowTellsAnIssuerNothingOfAnOrdinaryBalance(t *testing.T) {
	for version, fits := range map[uint64]ledger.Code{2: ledger.OK, 3: ledger.Overflow} {
		for _, probe := range []func(int64) ledger.Command{
			func(amount int64) ledger.Command { return pay(2, 10, amount) },
			func(amount int64) ledger.Command { return ledger.Legs{pay(2, 10, 1<<62), pay(3, 10, amount-1<<62)} },
		} {
			b := newBankOf(t, version, nil)
			b.want(ledger.OK, issuer, ledger.Open{Account: 2, Count: 2, Owner: "bob", Issuing: true})
			b.want(ledger.Overflow, "bob", probe(math.MaxInt64-99))
			b.want(fits, "bob", probe(math.MaxInt64-100))
			b.want(fits, issuer, ledger.Hold{From: 1, To: 20, Amount: 1<<62 + 1, Timeout: time.Hour})
			b.want(ledger.OK, "bob", pay(3, 30, 1<<62))
		}
	}
}

func TestOnlyAMandatesHolderLearnsWhatItCovers(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 60})
		b.want(ledger.OK, "bob", ledger.Mandate{Account: 20, Name: "house", Limit: 600})
		for _, c := range []struct {
			name    string
			account uint64
			amount  int64
			want    bool
		}{{"house", 10, 60, true}, {"house", 10, 61, false}, {"house", 20, 100, true}, {"house", 20, 101, false}, {"bob", 10, 1, false}, {"house", 10, math.MinInt64, false}, {"house", 11, 1, false}} {
			if ask[bool](b, c.name, ledger.CoverQuery(c.account, c.amount)) != c.want {
				t.Errorf("not %+v", c)
			}
		}
	})
}

func TestAHoldKeepsItsReferenceWhileItLasts(t *testing.T) {
	b := newBankOf(t, 2, nil)
	hold := ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: ledger.MaxTimeout}
	b.want(ledger.OK, "ann", ref("before", hold))
	b.upgrade()
	b.want(ledger.OK, "ann", ref("after", hold))
	b.pass(ledger.Remembered)
	b = b.restored()
	for _, text := range []string{"before", "after"} {
		id := ledger.HoldID{Reference: text}
		entry := ask[ledger.HoldState](b, "ann", ledger.HoldQuery(id)).Entry
		if found := ask[ledger.ReferenceState](b, "ann", ledger.ReferenceQuery("ann", text)); found.Entry != entry || found.Forgotten == 0 {
			t.Errorf("%s: %+v, want entry %d", text, found, entry)
		}
		b.want(ledger.Duplicate, "ann", ref(text, hold))
		b.want(ledger.ReferenceReused, "ann", dated(text, today.Add(time.Hour), hold))
		b.want(ledger.OK, "ann", ledger.Post{Hold: id, Amount: 5})
		b.want(ledger.NoHold, "ann", ledger.Post{Hold: id, Amount: 5})
		b.want(ledger.TooOld, "ann", ref(text, hold))
	}
	b.has(10, 90, 0)
}

func TestAReferenceDatedAheadDoesNotBlockItsName(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, map[string]uint64{"references": 256})
		early := dated("early", today.Add(20*time.Hour), ledger.Note(""))
		b.want(ledger.OK, "ann", early)
		for i := range 1000 {
			b.pass(time.Millisecond)
			b.want(ledger.OK, "ann", dated(fmt.Sprint(i), time.UnixMilli(b.step.Time), ledger.Note("")))
		}
		b.want(ledger.Duplicate, "ann", early)
		b.pass(21 * time.Hour)
		for i := range 1000 {
			b.pass(time.Millisecond)
			b.want(ledger.OK, "ann", dated(fmt.Sprint("next ", i), time.UnixMilli(b.step.Time), ledger.Note("")))
		}
		b.want(ledger.TooOld, "ann", early)
	})
}

func TestAHoldOfVersion2IsPostedWhateverItsSize(t *testing.T) {
	b := newBankOf(t, 2, nil)
	b.want(ledger.OK, issuer, ledger.Open{Account: 2, Count: 2, Issuing: true})
	for _, from := range []uint64{2, 3} {
		b.want(ledger.OK, issuer, ref(fmt.Sprint(from), ledger.Hold{From: from, To: 20, Amount: 1<<62 + 1, Timeout: time.Hour}))
	}
	b.upgrade()
	b.want(ledger.OK, issuer, ledger.Post{Hold: ledger.HoldID{Reference: "2"}, Amount: 1<<62 + 1})
	b.want(ledger.Overflow, issuer, ledger.Post{Hold: ledger.HoldID{Reference: "3"}, Amount: 1<<62 + 1})
	b.has(20, 1<<62+101, 0)
}

func TestAnAccountThatCannotBeDebitedCoversNothing(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.OK, "ann", ledger.Open{Account: 11})
		b.want(ledger.OK, issuer, ledger.Limit{Account: 11, Credit: 50})
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 11, Name: "house", Limit: 60})
		for _, c := range []ledger.Command{ledger.Freeze{Account: 11, Frozen: true}, ledger.Freeze{Account: 11}, ledger.Close{Account: 11}} {
			b.want(ledger.OK, issuer, c)
			if got := ask[bool](b, "house", ledger.CoverQuery(11, 50)); got != (c == ledger.Freeze{Account: 11}) {
				t.Errorf("%t after %s", got, ledger.Describe(c))
			}
		}
	})
}
