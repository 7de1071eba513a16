package ledger_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tally/ledger"
	"tally/machine"
)

const issuer = "bank"

func apply(t testing.TB, l *ledger.Ledger, index uint64, submitter string, c ledger.Command) ledger.Result {
	t.Helper()
	r, err := ledger.ParseResult(l.Apply(index, submitter, c.Encode()))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func stateOf(t testing.TB, m machine.Machine) []byte {
	t.Helper()
	s := m.Snapshot()
	defer s.Release()
	digests := s.Digests()
	b, err := io.ReadAll(io.NewSectionReader(s, 0, s.Size()))
	if err != nil || !slices.Equal(digests, machine.Bytes(b).Digests()) {
		t.Fatalf("the snapshot does not match its digests (error %v)", err)
	}
	return b
}

// sample has the issuing accounts 1 and 2, and Ann's accounts 10 to 12 with 100 each.
func sample(t testing.TB) *ledger.Ledger {
	l := ledger.New(issuer)
	apply(t, l, 0, issuer, ledger.Open{Account: 1, Count: 2, Issuing: true})
	apply(t, l, 1, issuer, ledger.Open{Account: 10, Count: 3, Owner: "ann", Amount: 100, From: 1})
	return l
}

func TestRules(t *testing.T) {
	for name, c := range map[string]struct {
		submitter string
		command   ledger.Command
		want      ledger.Code
	}{
		"the whole balance":         {"ann", ledger.Transfer{From: 10, To: 11, Amount: 100}, ledger.OK},
		"one too many":              {"ann", ledger.Transfer{From: 10, To: 11, Amount: 101}, ledger.Overdraft},
		"another's account":         {"bob", ledger.Transfer{From: 10, To: 11, Amount: 1}, ledger.Denied},
		"the issuer is no owner":    {issuer, ledger.Transfer{From: 10, To: 11, Amount: 1}, ledger.Denied},
		"nothing":                   {"ann", ledger.Transfer{From: 10, To: 11}, ledger.Invalid},
		"a pull":                    {"ann", ledger.Transfer{From: 10, To: 1, Amount: -5}, ledger.Invalid},
		"to itself":                 {"ann", ledger.Transfer{From: 10, To: 10, Amount: 1}, ledger.Invalid},
		"to nobody":                 {"ann", ledger.Transfer{From: 10, To: 13, Amount: 1}, ledger.NoAccount},
		"from nobody":               {"ann", ledger.Transfer{From: 9, To: 10, Amount: 1}, ledger.NoAccount},
		"the largest balance":       {issuer, ledger.Transfer{From: 2, To: 10, Amount: math.MaxInt64 - 100}, ledger.OK},
		"past the largest":          {issuer, ledger.Transfer{From: 2, To: 10, Amount: math.MaxInt64 - 99}, ledger.Overflow},
		"past the smallest":         {issuer, ledger.Transfer{From: 1, To: 2, Amount: math.MaxInt64 - 298}, ledger.Overflow},
		"one's own account":         {"bob", ledger.Open{Account: 13}, ledger.OK},
		"one's own, funded":         {"ann", ledger.Open{Account: 13, Amount: 5, From: 10}, ledger.OK},
		"funded by another":         {"bob", ledger.Open{Account: 13, Amount: 5, From: 10}, ledger.Denied},
		"funded by itself":          {issuer, ledger.Open{Account: 13, Issuing: true, Amount: 5, From: 13}, ledger.NoAccount},
		"a mint":                    {"bob", ledger.Open{Account: 13, Issuing: true}, ledger.Denied},
		"in bulk by a client":       {"bob", ledger.Open{Account: 13, Count: 2}, ledger.Denied},
		"for another by a client":   {"bob", ledger.Open{Account: 13, Owner: "ann"}, ledger.Denied},
		"a range that overlaps":     {issuer, ledger.Open{Account: 3, Count: 8}, ledger.Exists},
		"too many":                  {issuer, ledger.Open{Account: 13, Count: ledger.MaxOpen + 1}, ledger.Invalid},
		"the last numbers":          {issuer, ledger.Open{Account: math.MaxUint64 - 1, Count: 2}, ledger.OK},
		"past the last number":      {issuer, ledger.Open{Account: math.MaxUint64, Count: 2}, ledger.Invalid},
		"a total that wraps":        {issuer, ledger.Open{Account: 13, Count: 4, Amount: 1 << 62, From: 2}, ledger.Overflow},
		"negative funds":            {issuer, ledger.Open{Account: 13, Amount: -1, From: 2}, ledger.Invalid},
		"an owner's name too long":  {issuer, ledger.Open{Account: 13, Owner: strings.Repeat("x", ledger.MaxOwner+1)}, ledger.Invalid},
		"an owner's name, not text": {issuer, ledger.Open{Account: 13, Owner: "\xff"}, ledger.Invalid},
	} {
		l := sample(t)
		before := stateOf(t, l)
		if got := apply(t, l, 2, c.submitter, c.command).Code; got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
		if changed := !bytes.Equal(before, stateOf(t, l)); changed != (c.want == ledger.OK) {
			t.Errorf("%s: the result is %v, and the state changed: %v", name, c.want, changed)
		}
	}
}

func TestQueriesShowOnlyTheCallersAccounts(t *testing.T) {
	l := sample(t)
	want := ledger.Account{Number: 11, Owner: "ann", Balance: 100, Last: 1}
	for _, caller := range []machine.Caller{{Name: "ann"}, {Name: "auditor", ReadsAll: true}} {
		answer, err := l.Query(caller, ledger.AccountQuery(11))
		if got, _ := ledger.ParseAccount(answer); err != nil || got != want {
			t.Errorf("%s got %+v, %v", caller.Name, got, err)
		}
	}
	for want, query := range map[error][]byte{
		machine.ErrDenied: ledger.AccountQuery(11), machine.ErrNotFound: ledger.AccountQuery(99), machine.ErrBadQuery: {1, 9},
	} {
		if answer, err := l.Query(machine.Caller{Name: "bob"}, query); !errors.Is(err, want) || answer != nil {
			t.Errorf("got %x, %v; want %v", answer, err, want)
		}
	}
}

// twin is the ledger's rules written plainly, with integers that cannot overflow.
type twin map[uint64]*twinAccount

type twinAccount struct {
	ledger.Account
	history []uint64
}

func (w twin) canAdd(number uint64, amount *big.Int) bool {
	sum := new(big.Int).Add(big.NewInt(w[number].Balance), amount)
	return sum.IsInt64() && (sum.Sign() >= 0 || w[number].Issuing)
}

func (w twin) canDebit(submitter string, number uint64, amount *big.Int) bool {
	return w[number] != nil && w[number].Owner == submitter && amount.IsInt64() && w.canAdd(number, new(big.Int).Neg(amount))
}

func (w twin) post(index, number uint64, amount int64) {
	a := w[number]
	a.Balance, a.Last, a.history = a.Balance+amount, index, append(a.history, index)
}

func (w twin) transfer(index uint64, submitter string, c ledger.Transfer) bool {
	amount := big.NewInt(c.Amount)
	if c.Amount <= 0 || c.From == c.To || w[c.To] == nil || !w.canDebit(submitter, c.From, amount) || !w.canAdd(c.To, amount) {
		return false
	}
	w.post(index, c.From, -c.Amount)
	w.post(index, c.To, c.Amount)
	return true
}

func (w twin) open(index uint64, submitter string, c ledger.Open) bool {
	total := new(big.Int).Mul(big.NewInt(c.Amount), big.NewInt(int64(c.Count)))
	if submitter != issuer && (c.Issuing || c.Count > 1 || c.Owner != submitter) || c.Amount < 0 || c.Amount > 0 && !w.canDebit(submitter, c.From, total) {
		return false
	}
	for i := range uint64(c.Count) {
		if w[c.Account+i] != nil {
			return false
		}
	}
	if c.Amount > 0 {
		w.post(index, c.From, -total.Int64())
	}
	for i := range uint64(c.Count) {
		w[c.Account+i] = &twinAccount{Account: ledger.Account{Number: c.Account + i, Owner: c.Owner, Issuing: c.Issuing}}
		w.post(index, c.Account+i, c.Amount)
	}
	return true
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// step gives the twin one random command, and says whether it accepted it.
func (w twin) step(random *rand.Rand, index uint64) (submitter string, c ledger.Command, accepted bool) {
	names := []string{issuer, issuer, "ann", strings.Repeat("é", 40)}
	submitter = pick(random, names...)
	amount := pick(random, 0, -1, random.Int64N(100), random.Int64N(100), random.Int64())
	from, to := random.Uint64N(1500), random.Uint64N(1500)
	if random.IntN(4) > 0 {
		transfer := ledger.Transfer{From: from, To: to, Amount: amount}
		return submitter, transfer, w.transfer(index, submitter, transfer)
	}
	open := ledger.Open{
		Account: to, Count: pick[uint32](random, 1, 1, 1, 3, 300), Owner: pick(random, names...),
		Issuing: random.IntN(3) == 0, Amount: amount, From: from,
	}
	return submitter, open, w.open(index, submitter, open)
}

type logged struct{ command, result []byte }

func followHistory(t *testing.T, log []logged, a ledger.Account) (indexes []uint64, sum int64) {
	t.Helper()
	for index := a.Last; ; {
		step, err := ledger.Follow(a.Number, log[index].command, log[index].result)
		if err != nil {
			t.Fatalf("account %d at index %d: %v", a.Number, index, err)
		}
		indexes, sum, index = append(indexes, index), sum+step.Change, step.Previous
		if step.Opened {
			slices.Reverse(indexes)
			return indexes, sum
		}
	}
}

func TestLedgerMatchesItsPlainTwinAcrossSnapshots(t *testing.T) {
	for seed := range uint64(10) {
		random, w := rand.New(rand.NewPCG(seed, 0)), twin{}
		l, restored := ledger.New(issuer), ledger.New(issuer)
		var log []logged
		for index := range uint64(20_000) {
			submitter, c, accepted := w.step(random, index)
			result := l.Apply(index, submitter, c.Encode())
			if r, _ := ledger.ParseResult(result); (r.Code == ledger.OK) != accepted || !bytes.Equal(result, restored.Apply(index, submitter, c.Encode())) {
				t.Fatalf("seed %d, index %d: %+v by %s gave %v; the twin accepted it: %v", seed, index, c, submitter, r.Code, accepted)
			}
			if log = append(log, logged{c.Encode(), result}); random.IntN(1000) == 0 {
				state := stateOf(t, restored)
				restored = ledger.New(issuer)
				if err := restored.Restore(bytes.NewReader(state)); err != nil {
					t.Fatal(err)
				}
			}
		}
		if !bytes.Equal(stateOf(t, l), stateOf(t, restored)) || restored.Accounts() != len(w) {
			t.Fatalf("seed %d: restoring changed the state", seed)
		}
		checkAccounts(t, restored, w, log)
	}
}

func checkAccounts(t *testing.T, l *ledger.Ledger, w twin, log []logged) {
	t.Helper()
	total := new(big.Int)
	for number, want := range w {
		got, _ := l.Account(number)
		history, sum := followHistory(t, log, got)
		if got != want.Account || !slices.Equal(history, want.history) || sum != got.Balance {
			t.Fatalf("got %+v with history %v that sums to %d, want %+v", got, history, sum, want)
		}
		total.Add(total, big.NewInt(got.Balance))
	}
	if total.Sign() != 0 {
		t.Fatalf("the balances sum to %v", total)
	}
}

func TestAccountsOpenedInBulkAreFoundAndTheirNeighboursAreNot(t *testing.T) {
	const count = 3 * 4096
	l, restored, firsts := sample(t), ledger.New(issuer), []uint64{1 << 20, 2<<20 + 1, 3<<20 - 1, math.MaxUint64 - count + 1}
	for _, first := range firsts {
		apply(t, l, 2, issuer, ledger.Open{Account: first, Count: count})
	}
	if err := restored.Restore(bytes.NewReader(stateOf(t, l))); err != nil {
		t.Fatal(err)
	}
	for _, l := range []*ledger.Ledger{l, restored} {
		for _, first := range firsts {
			for number := first - 1; number != first+count+1; number++ {
				answer, err := l.Query(machine.Caller{ReadsAll: true}, ledger.AccountQuery(number))
				a, _ := ledger.ParseAccount(answer)
				if open := number-first < count; open != (err == nil) || open && a.Number != number {
					t.Fatalf("account %d gave %+v, %v", number, a, err)
				}
			}
		}
	}
}

// firstEncoding starts the commands and results of rules 1.
const firstEncoding = 1

func FuzzApply(f *testing.F) {
	f.Add(ledger.Transfer{From: 1, To: 10, Amount: 5}.Encode())
	f.Add(ledger.Transfer{From: 99, To: 1 << 63, Amount: 5}.Encode())
	f.Add(ledger.Open{Account: 20, Count: 2, Owner: "bob", Amount: 3, From: 1}.Encode())
	f.Add(ledger.Close{Account: 10}.Encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		l := sample(t)
		if l.Prefetch(slices.Repeat([][]byte{raw, nil}, 100)); !bytes.Equal(stateOf(t, l), stateOf(t, sample(t))) {
			t.Fatalf("prefetching for %x changed the state", raw)
		}
		result, err := ledger.ParseResult(l.Apply(2, issuer, raw))
		c, parseErr := ledger.ParseCommand(raw)
		unknown := parseErr != nil || raw[0] != firstEncoding // Rules 1 know no later one.
		if err != nil || (result.Code == ledger.Malformed) != unknown || c != nil && !bytes.Equal(c.Encode(), raw) {
			t.Fatalf("result %v, %v for the command %+v, %v", result, err, c, parseErr)
		}
	})
}

func FuzzAnswers(f *testing.F) {
	f.Add(ledger.Result{Debited: 1}.Encode())
	f.Add(ledger.Result{Code: ledger.Duplicate, Entry: 1}.EncodeLike([]byte{firstEncoding + 1}))
	f.Add(ledger.AccountQuery(10))
	f.Add(ledger.LocationQuery(10))
	f.Add(ledger.LocationQuery(99))
	l := sample(f)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if r, err := ledger.ParseResult(raw); err == nil && !bytes.Equal(r.EncodeLike(raw), raw) {
			t.Fatalf("%x is a second encoding of %+v", raw, r)
		}
		_, _ = ledger.ParseAccount(raw)
		answer, err := l.Query(machine.Caller{Name: "bob"}, raw)
		if err != nil {
			return
		}
		// Anybody may learn that an account is not open, and that answer is empty.
		if location, err := ledger.ParseLocation(answer); err != nil || location != (ledger.Location{}) {
			t.Fatalf("a caller with no account read %x", answer)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(stateOf(f, sample(f)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		l := ledger.New(issuer)
		if l.Restore(bytes.NewReader(raw)) != nil {
			return
		}
		for number := range uint64(16) {
			l.Account(number)
		}
		if !bytes.Equal(stateOf(t, l), raw) {
			t.Fatal("the restored state differs")
		}
	})
}
