package ledger_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

var people = []string{issuer, "ann", "bob"}

const numbers = 24

// drawer makes commands that are often accepted, and often just miss.
type drawer struct {
	*rand.Rand
	b        *bank
	holds    []uint64
	payments []ledger.Payment
	named    map[uint64]ledger.HoldID // the holds of version 4, by their entries
}

func newDrawer(b *bank, seed, stream uint64) *drawer {
	return &drawer{rand.New(rand.NewPCG(seed, stream)), b, []uint64{0}, []ledger.Payment{{}}, map[uint64]ledger.HoldID{}}
}

func (d *drawer) holdOf(index uint64) ledger.HoldID {
	return cmp.Or(d.named[index], ledger.HoldID{Index: index})
}

func (d *drawer) amount() int64 {
	if d.IntN(30) == 0 {
		return math.MaxInt64 - d.Int64N(40)
	}
	return d.Int64N(40)
}

func (d *drawer) transfer() ledger.Transfer {
	return pay(d.Uint64N(numbers), d.Uint64N(numbers), d.amount())
}

func (d *drawer) plain() ledger.Command {
	t, hold := d.transfer(), d.holdOf(pick(d.Rand, d.holds[max(0, len(d.holds)-3):]...))
	return pick[ledger.Command](d.Rand, t, t, t, t,
		ledger.Open{Account: t.To, Count: uint32(1 + d.IntN(8)/7), Issuing: d.IntN(3) == 0, Asset: pick(d.Rand, "", "", "", "EUR"), From: t.From, Amount: t.Amount * d.Int64N(2)},
		ledger.Legs{t, pay(t.To, t.From, d.amount()), d.transfer()}[:1+d.IntN(3)],
		ledger.Hold{From: t.From, To: t.To, Amount: t.Amount, Timeout: time.Duration(d.IntN(100)) * 24 * time.Hour},
		ledger.Post{Hold: hold, Amount: d.amount()}, ledger.Void{Hold: hold},
		ledger.Mandate{Account: t.From, Name: pick(d.Rand, people...), Limit: d.amount()},
		ledger.Return{Payment: pick(d.Rand, d.payments[max(0, len(d.payments)-3):]...), Amount: d.amount()},
		ledger.Limit{Account: t.From, Credit: d.amount()},
		pick[ledger.Command](d.Rand, ledger.Freeze{Account: t.From, Frozen: d.IntN(8) == 0}, ledger.Close{Account: t.From + d.Uint64N(20*numbers)}),
		ledger.Reserve{First: t.From, Last: t.From, Release: d.IntN(2) == 0},
	)
}

func (d *drawer) command(submitter string) ledger.Command {
	file := ledger.Digest{byte(d.IntN(3))}
	var p ledger.FileProgress
	if d.b.terms.Version < 5 || file != (ledger.Digest{}) {
		p = ask[ledger.FileProgress](d.b, submitter, ledger.FileQuery(file))
	}
	c, choice := d.plain(), d.IntN(8)
	if d.b.terms.Version >= 4 && choice < 3 {
		batch := d.b.batch(submitter, fmt.Sprint(file[0]))
		if batch.Done == batch.Lines || d.IntN(30) == 0 {
			return ledger.BeginRun{Batch: fmt.Sprint(file[0]), Run: d.Uint64(), Paid: batch.Paid, Lines: 9, Waived: d.b.step.Index}
		}
		return ledger.RunLine{Run: batch.Run, Turn: batch.Done + 1, Command: c}
	}
	switch choice {
	case 0:
		return ledger.BeginFile{File: file, Round: p.Round + d.Uint32N(2), Lines: 9, Overlap: ledger.OverlapChoice(d.IntN(3))}
	case 1, 2:
		return ledger.FileLine{File: file, Round: p.Round, After: p.Done, Number: p.Done + 1 + d.Uint32N(2), Contents: ledger.Digest{byte(d.IntN(200))}, Command: c}
	case 3, 4, 5:
		return dated(fmt.Sprint(d.IntN(3000)), time.UnixMilli(d.b.step.Time).Add(pick(d.Rand, 0, 0, 0, 20*time.Hour)), c)
	default:
		return c
	}
}

// note keeps what later commands can name.
func (d *drawer) note(submitter string, c ledger.Command) {
	switch c, reference := ledger.Unwrap(c); c := c.(type) {
	case ledger.Hold:
		if d.holds = append(d.holds, d.b.step.Index); d.b.terms.Version >= 4 {
			d.named[d.b.step.Index] = ledger.HoldID{Reference: reference.Text, Placer: submitter}
		}
	case ledger.Transfer:
		d.payments = append(d.payments, ledger.Payment{Submitter: submitter, Reference: reference, From: c.From, To: c.To, Amount: c.Amount})
	}
}

// followLines keeps each account's newest line, as a reader of statements would.
func followLines(t *testing.T, step machine.Step, newest map[uint64]machine.Line) {
	for _, line := range step.Lines {
		for number := line.Account; line.Covers(number); number++ {
			before, open := newest[number]
			if before.Balance+line.Change != line.Balance || open && line.Previous != before.Previous || open == (line.Previous == step.Index) {
				t.Fatalf("entry %d: %+v does not follow %+v", step.Index, line, before)
			}
			newest[number] = machine.Line{Previous: step.Index, Balance: line.Balance, Held: line.Held}
		}
	}
}

func checkBooks(t *testing.T, d *drawer, newest map[uint64]machine.Line) {
	held := map[uint64]int64{}
	for _, index := range d.holds {
		if raw, err := d.b.Query(machine.Caller{ReadsAll: true}, ledger.HoldQuery(d.holdOf(index))); err == nil {
			if h, _ := ledger.ParseAnswer[ledger.HoldState](raw); h.Entry == index { // Its reference may have been used again.
				held[h.From] += h.Amount
			}
		}
	}
	sums := map[string]*big.Int{"": {}, "EUR": {}}
	for number := range uint64(numbers + 1) {
		a, _ := d.b.Account(number)
		if line := newest[number]; line.Previous != a.Last || line.Balance != a.Balance || line.Held != a.Held || a.Held != held[number] {
			t.Fatalf("%+v has the newest line %+v, and holds of %d", a, line, held[number])
		}
		sums[a.Asset].Add(sums[a.Asset], big.NewInt(a.Balance))
	}
	if sums[""].Sign() != 0 || sums["EUR"].Sign() != 0 {
		t.Fatalf("the assets sum to %v", sums)
	}
}

func TestMoneyIsKeptAndARestoredNodeAgrees(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{3, 4, 5, 6} {
		t.Run(fmt.Sprint("across the switch to version ", version), func(t *testing.T) {
			t.Parallel()
			keepMoney(t, version)
		})
	}
}

func keepMoney(t *testing.T, version uint64) {
	seen := map[ledger.Code]bool{}
	for seed := range uint64(12) {
		b := switchedTo(t, version-1, ledger.New(issuer), map[string]uint64{"references": 256, "holds": 3})
		d := newDrawer(b, seed, 2)
		other, newest := b.restored(), map[uint64]machine.Line{}
		for i := range 8000 {
			if i == int(seed)*700 {
				b.upgradeTo(version)
				other.upgradeTo(version)
			}
			if d.IntN(100) == 0 {
				days := time.Duration(d.IntN(10)) * 24 * time.Hour
				b.pass(days)
				other.pass(days)
			} else {
				submitter := pick(d.Rand, people...)
				c := d.command(submitter)
				raw := b.execute(submitter, c.Encode())
				result, err := ledger.ParseResult(raw)
				if err != nil || !bytes.Equal(raw, other.execute(submitter, c.Encode())) || result.Code != ledger.OK && len(b.step.Lines) > 0 {
					t.Fatalf("seed %d, %s: %+v, %v", seed, ledger.Describe(c), result, err)
				}
				if result.Code == ledger.OK {
					d.note(submitter, c)
				}
				seen[result.Code] = true
			}
			followLines(t, b.step, newest)
			if !reflect.DeepEqual(b.step, other.step) || i%500 == 0 && !bytes.Equal(stateOf(t, b.Ledger), stateOf(t, other.Ledger)) {
				t.Fatalf("seed %d: the nodes differ at entry %d", seed, b.step.Index)
			}
			if i%500 == 0 {
				checkBooks(t, d, newest)
				other = b.restored()
			}
		}
	}
	if len(seen) < 18 && version < 6 || len(seen) < 17 { // Version 5 already takes no line of a file.
		t.Errorf("the commands met only %v", seen)
	}
}

// The digest is what 9981875a gives for the same commands. Later builds must replay them alike.
func TestEntriesOfVersions2And3ReplayToTheReleasedResultsAndStates(t *testing.T) {
	t.Parallel()
	all := sha256.New()
	for seed := range uint64(6) {
		b := switchedTo(t, 2+seed%2, ledger.New(issuer), map[string]uint64{"references": 256, "holds": 3})
		d := newDrawer(b, seed, 5)
		for i := range 6000 {
			if i == 3000 {
				b.upgradeTo(3)
			}
			submitter := pick(d.Rand, people...)
			c := d.command(submitter)
			command := c.Encode()
			if d.IntN(20) == 0 { // It may become an operation that only a later version knows.
				command[1] = byte(d.IntN(24))
			}
			raw := b.execute(submitter, command)
			if raw[1] == byte(ledger.OK) {
				d.note(submitter, c)
			}
			fmt.Fprintf(all, "%v %v\n", raw, b.step.Lines)
			if d.IntN(100) == 0 {
				b.pass(time.Duration(d.IntN(10)) * 24 * time.Hour)
				all.Write(stateOf(t, b.Ledger))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)[:16]); got != "9b5bb79beeae346b059fd8559a4479af" {
		t.Errorf("the digest is %s", got)
	}
}

func FuzzExecute(f *testing.F) {
	d := newDrawer(newBank(f, nil), 1, 1)
	for range 60 {
		f.Add(d.command("ann").Encode())
	}
	for _, pinned := range version4Bytes() {
		f.Add(pinned.bytes)
	}
	_, inEuros := inAsset("EUR")
	for _, c := range append(inEuros, after(1, ref("R", ledger.Define{})), ledger.Spend{Owner: "ann", Texts: []string{"R"}}) {
		f.Add(c.Encode())
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		b := newBankOf(t, 5+uint64(len(command)%2), nil)
		b.want(ledger.OK, "ann", ref("H", ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Hour}))
		b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "feb", Run: 7, Lines: 9})
		b.want(ledger.OK, "ann", ledger.RunLine{Run: 7, Turn: 1, Command: ref("L", pay(10, 30, 1))})
		if c, err := ledger.ParseCommand(command); err == nil && !bytes.Equal(c.Encode(), command) && c.Encode()[0] == command[0] {
			t.Errorf("%x is a second encoding of %+v", command, c)
		}
		_, _ = ledger.ParseBookedLines(command)
		_, _ = ledger.ParseOpenBatches(command)
		_, _ = ledger.ParseAsset(command)
		_, _ = ledger.ParseOwners(command)
		_, _ = ledger.ParseHolds(command)
		for _, submitter := range []string{"ann", issuer, ""} {
			if _, err := ledger.ParseResult(b.execute(submitter, command)); err != nil {
				t.Error(err)
			}
			_, _ = b.Query(machine.Caller{Name: submitter}, command) // it must not panic
		}
	})
}
