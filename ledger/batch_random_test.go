package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tally/ledger"
)

// payment is one that was booked, as a reader of the whole log would list it.
type payment struct {
	ledger.Transfer
	owner, batch string
	referenced   bool
	entry        uint64
}

// office sends payments and batches of three owners at random to two nodes, and keeps its own account of them.
type office struct {
	*rand.Rand
	node, other *bank
	payments    []payment
	lines       map[[2]string][]ledger.BookedLine
	runs        map[[2]string]*run
	seen        map[ledger.Code]int
}

var accountOf = map[string]uint64{"ann": 10, "bob": 20, "house": 30}

func (o *office) execute(owner, batch string, c ledger.Command) ledger.Result {
	raw := o.node.execute(owner, c.Encode())
	result, err := ledger.ParseResult(raw)
	if err != nil || !bytes.Equal(raw, o.other.execute(owner, c.Encode())) {
		o.node.t.Fatalf("the nodes differ on %s (%v)", ledger.Describe(c), err)
	}
	o.seen[result.Code]++
	if plain, reference := ledger.Unwrap(c); result.Code == ledger.OK {
		for _, t := range legsOf(plain) {
			o.payments = append(o.payments, payment{t, owner, batch, reference.Text != "", o.node.step.Index})
		}
	}
	return result
}

func legsOf(plain ledger.Command) ledger.Legs {
	if t, one := plain.(ledger.Transfer); one {
		return ledger.Legs{t}
	}
	legs, _ := plain.(ledger.Legs)
	return legs
}

func (o *office) draw(owner string) (c ledger.Command) {
	transfer := func() ledger.Transfer { return pay(accountOf[owner], 1, 1+o.Int64N(pick[int64](o.Rand, 40, 4000))) }
	switch c = transfer(); o.IntN(30) {
	case 0:
		c = slices.Repeat(ledger.Legs{transfer(), transfer()}, 1+o.IntN(50))
	case 1:
		c = ledger.Note("text")
	case 2:
		c = pay(accountOf[owner], 99, 1)
	}
	if o.IntN(3) == 0 {
		c = dated(fmt.Sprint(o.Uint64()), pick(o.Rand, time.Time{}, time.UnixMilli(o.node.step.Time)), c)
	}
	return c
}

// equal gives the newest payment outside a batch that must stop a line, and the newest anywhere with the same contents.
func (o *office) equal(owner, batch string, line ledger.Command) (outside, anywhere uint64) {
	plain, reference := ledger.Unwrap(line)
	for _, p := range o.payments {
		if p.owner == owner && slices.Contains(legsOf(plain), p.Transfer) && (!p.referenced || reference.Text == "") {
			if anywhere = p.entry; p.batch != batch {
				outside = p.entry
			}
		}
	}
	return outside, anywhere
}

func (o *office) beginRun(key [2]string) {
	begin := ledger.BeginRun{Batch: key[1], Run: o.Uint64(), File: ledger.Digest{byte(o.IntN(20))}, Lines: o.Uint32N(90), Asked: math.MaxUint64}
	for _, line := range o.lines[key] {
		begin.Paid = ledger.Chain(begin.Paid, line.Name)
	}
	if o.IntN(2) == 0 {
		begin.Waived = o.node.step.Index - o.Uint64N(300)
	}
	if o.node.terms.Version >= 6 && begin.File[0] > 2 { // Only the first file of a batch gets a run.
		begin.File[0] = 0
	}
	if o.execute(key[0], "", begin).Code == ledger.OK {
		o.runs[key] = &run{begin: begin}
	}
}

func (o *office) sendLine(key [2]string) {
	state, line := o.node.batch(key[0], key[1]), o.draw(key[0])
	compared := min(state.Forgotten, state.Began)
	if o.node.terms.Version >= 6 { // A line has a reference, and meets only the remembered payments since its batch began.
		if _, has := line.(ledger.Referenced); !has {
			line = dated(fmt.Sprint(o.Uint64()), pick(o.Rand, time.Time{}, time.UnixMilli(o.node.step.Time)), line)
		}
		compared = max(state.Forgotten, state.Began)
	}
	outside, anywhere := o.equal(key[0], key[1], line)
	result := o.execute(key[0], key[1], o.runs[key].next(line))
	switch t := o.node.t; {
	case result.Code == ledger.OK && outside >= state.Waived && outside > compared:
		t.Fatalf("%s repeats entry %d in %+v", ledger.Describe(line), outside, state)
	case result.Code == ledger.Overlap && (outside == 0 || result.Entry < state.Waived || result.Entry > anywhere):
		t.Fatalf("%s is stopped for entry %d in %+v", ledger.Describe(line), result.Entry, state)
	case result.Code.Booked():
		o.lines[key] = append(o.lines[key], ledger.BookedLine{Name: ledger.LineName(line), Entry: o.node.step.Index})
	}
	if result.Code == ledger.Displaced || result.Done >= state.Lines {
		delete(o.runs, key)
	}
}

func (o *office) act() {
	key := [2]string{pick(o.Rand, "ann", "ann", "bob", "house"), fmt.Sprint(int(o.node.step.Index)/1500 + o.IntN(3))}
	before := o.node.batch(key[0], key[1])
	for o.node.terms.Version >= 6 && before.Began != 0 && !before.Open && o.IntN(20) > 0 { // A close is final, so the work goes on under a new name.
		key[1] += "+"
		before = o.node.batch(key[0], key[1])
	}
	switch n := o.IntN(100); {
	case n == 0:
		o.execute(key[0], "", ledger.CloseBatch{Batch: key[1]})
	case n < 30:
		o.execute(key[0], "", o.draw(key[0]))
	case o.runs[key] == nil || n == 30:
		o.beginRun(key)
	default:
		o.sendLine(key)
	}
	state := o.node.batch(key[0], key[1])
	if before.Open && state.Unlisted != before.Unlisted || !slices.Equal(o.node.booked(key[0], key[1], state.Unlisted), o.lines[key][state.Unlisted:]) {
		o.node.t.Fatalf("the list of %v is wrong: %+v, and before that %+v", key, state, before)
	}
}

func TestNoLineRepeatsARememberedPaymentAndARestoredNodeAgrees(t *testing.T) {
	t.Parallel()
	underVersions5And6(t, runOffices)
}

func runOffices(t *testing.T, newBank bankMaker) {
	seen := map[ledger.Code]int{}
	for seed := range uint64(6) {
		b := newBank(t, map[string]uint64{"payments": 64 << seed, "closed_lines": 64 << seed, "open_lines": 6000, "undated": 2048})
		b.want(ledger.OK, issuer, ledger.Legs{pay(1, 10, 1e12), pay(1, 20, 1e12), pay(1, 30, 1e12)})
		o := &office{rand.New(rand.NewPCG(seed, 4)), b, b.restored(), nil, map[[2]string][]ledger.BookedLine{}, map[[2]string]*run{}, seen}
		for i := range 6000 {
			if o.act(); i%200 == 0 {
				if !bytes.Equal(stateOf(t, o.node.Ledger), stateOf(t, o.other.Ledger)) {
					t.Fatalf("seed %d: the nodes differ at entry %d", seed, b.step.Index)
				}
				o.other = b.restored()
			}
		}
	}
	for _, code := range []ledger.Code{ledger.OK, ledger.Overlap, ledger.TooOld, ledger.Full, ledger.Displaced, ledger.NoAccount} {
		if seen[code] < 10 && (code != ledger.TooOld || newBank(t, nil).terms.Version < 6) { // Only version 5 stops at a forgotten payment.
			t.Errorf("too few commands were %v: %v", code, seen)
		}
	}
}
