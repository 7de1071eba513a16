package ledger

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"tally/internal/testing/kit"
	"tally/machine"
)

// Owners take turns at paying most, so that each one's list grows over several stretches and shrinks to nothing.
func TestTheNewestRememberedPaymentByHandIsFound(t *testing.T) {
	t.Parallel()
	terms := machine.Terms{Version: 6, Bounds: map[string]uint64{"payments": 3 * stretchRows}}
	l, random, owners := New("issuer"), rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c", "d"}
	l.Begin(terms)
	type payment struct {
		owner  string
		amount int64
	}
	newest, found := map[payment]uint64{}, 0
	for index := uint64(1); index < 24*stretchRows; index++ {
		turn := int(index / (4 * stretchRows))
		p, b := payment{owners[turn%len(owners)], random.Int64N(4 * stretchRows)}, l.book
		if random.IntN(20) == 0 {
			p.owner = owners[random.IntN(len(owners))]
		}
		b.step, newest[p] = &machine.Step{Index: index}, index
		b.noteByHand(p.owner, []Transfer{{Amount: p.amount}}, false)
		if p = (payment{owners[random.IntN(len(owners))], random.Int64N(4 * stretchRows)}); turn%3 > 0 && random.IntN(8) == 0 {
			n, want := b.name(p.owner), newest[p]
			if want <= b.forgotten(n) {
				want = 0
			} else {
				found++
			}
			if got := b.findByHand(n, b.hasher.key(n, &Transfer{Amount: p.amount}).with(false)); got != want {
				t.Fatalf("at entry %d, %+v was found in entry %d, and not %d", index, p, got, want)
			}
		}
		if index%(5*stretchRows+1000) == 0 {
			snapshot := l.Snapshot()
			raw, err := io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.Size()))
			l, terms.Previous = New("issuer"), terms.Version
			testkit.Must(t, err)
			testkit.Must(t, l.Restore(bytes.NewReader(raw)))
			l.Begin(terms)
		}
		if index%blockRows == 0 {
			checkStretches(t, l.book)
		}
	}
	if found < 1000 {
		t.Errorf("only %d look-ups had a payment to find", found)
	}
}

// checkStretches checks that no comparison would wait for a whole list, and that forgotten rows keep no memory.
func checkStretches(t *testing.T, b *book) {
	for _, n := range b.namesBySlot {
		x, cells := &n.byHandIndex, 0
		for i, s := range x.stretches {
			if cells += len(s.cells); i > 0 && i < n.byHandEnd()/stretchRows && s.to != stretchRows {
				t.Fatalf("%s's full stretch %d has only %d rows entered", n.text, i, s.to)
			}
		}
		if rows := len(n.byHand.blocks) * blockRows; len(x.stretches) < n.byHandEnd()/stretchRows || cells > 24*rows {
			t.Fatalf("%s has %d tables of %d cells for %d rows", n.text, len(x.stretches), cells, rows)
		}
	}
}
