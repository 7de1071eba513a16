package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

// provable copies the rows that a state hash would prove now.
func (b *bank) provable() map[string][][]byte {
	snapshot := b.Snapshot().(*machine.TableSnapshot)
	defer snapshot.Release()
	snapshot.Digests()
	tables := map[string][][]byte{}
	for _, table := range snapshot.Provable {
		for at := range table.Len {
			row := make([]byte, table.Width)
			if err := table.Read(row, at); err != nil {
				b.t.Fatal(err)
			}
			tables[table.Name] = append(tables[table.Name], row)
		}
	}
	return tables
}

func rowsOf(tables map[string][][]byte) ledger.Rows {
	return func(table string, at machine.Slot) ([]byte, error) { return tables[table][at], nil }
}

// onlyPlace fails unless exactly one row shows a key, so that no node can prove another answer.
func onlyPlace(t *testing.T, tables map[string][][]byte, key ledger.Key, want ledger.Place) {
	t.Helper()
	for table, shows := range map[string]func([]byte) bool{ledger.KeyedTable: key.Is, ledger.KeyGapsTable: key.InGap} {
		for at, row := range tables[table] {
			if shows(row) != (table == want.Table() && machine.Slot(at) == want.Slot) {
				t.Fatalf("%x is at %+v, and row %d of %s is %x", key, want, at, table, row)
			}
		}
	}
}

// checkRows compares what the rows prove with what the queries say.
func checkRows(t *testing.T, b *bank, holds []ledger.HoldID) {
	tables, reader := b.provable(), machine.Caller{ReadsAll: true}
	for _, id := range holds {
		places := ask[ledger.HoldPlaces](b, "", ledger.HoldPlacesQuery(id))
		onlyPlace(t, tables, ledger.HoldKey(id), places.Own)
		raw, absent := b.Query(reader, ledger.HoldQuery(id))
		want, _ := ledger.ParseAnswer[ledger.HoldState](raw)
		got, found, err := rowsOf(tables).Hold(id, places)
		if !errors.Is(err, ledger.ErrOlderHolds) && (err != nil || found != (absent == nil) || got != want) {
			t.Fatalf("the rows give hold %v as %+v (%v), and the query as %+v (%v)", id, got, err, want, absent)
		}
	}
	for _, account := range accountOf {
		for name := range accountOf {
			place := ask[ledger.Place](b, "", ledger.MandatePlaceQuery(account, name))
			onlyPlace(t, tables, ledger.MandateKey(account, name), place)
			raw, absent := b.Query(reader, ledger.MandateQuery(account, name))
			want, _ := ledger.ParseAnswer[ledger.MandateState](raw)
			if got, found, err := rowsOf(tables).Mandate(account, name, place); err != nil || found != (absent == nil) || got != want {
				t.Fatalf("the rows give %s %+v of %d (%v), and the query %+v (%v)", name, got, account, err, want, absent)
			}
		}
	}
}

func TestRowsProveEveryHoldAndMandateAndTheAbsenceOfAllOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random, b := rand.New(rand.NewPCG(seed, 3)), newBankOf(t, 2+seed%2, nil)
		b.want(ledger.OK, issuer, ledger.Legs{pay(1, 10, 1e6), pay(1, 20, 1e6), pay(1, 30, 1e6)})
		holds, other := []ledger.HoldID{{}}, b.restored()
		for i := range 1000 {
			someone := func() string { return pick(random, "ann", "bob", "house") }
			owner, from, to, hold := someone(), accountOf[someone()], accountOf[someone()], pick(random, holds[max(0, len(holds)-30):]...)
			placed, text := ledger.Hold{From: from, To: to, Amount: 1 + random.Int64N(9), Timeout: time.Duration(1+random.IntN(200)) * time.Second}, fmt.Sprint(i)
			c := pick[ledger.Command](random, placed, ref(text, placed), ref(text, placed), pay(from, to, 3), ledger.Post{Hold: hold, Amount: 1}, ledger.Void{Hold: hold},
				ledger.Mandate{Account: from, Name: someone(), Limit: random.Int64N(3) * 10})
			for _, node := range []*bank{b, other} {
				if node.pass(time.Second / 2); i == 200 {
					node.upgrade()
				}
				node.execute(owner, c.Encode())
			}
			if plain, _ := ledger.Unwrap(c); plain == ledger.Command(placed) && len(b.step.Lines) > 0 {
				holds = append(holds, ledger.HoldID{Index: b.step.Index}, ledger.HoldID{Reference: text, Placer: owner})
			}
			if i >= 200 && i%40 == 0 {
				if !bytes.Equal(stateOf(t, b.Ledger), stateOf(t, other.Ledger)) {
					t.Fatalf("seed %d: the nodes differ at entry %d", seed, b.step.Index)
				}
				checkRows(t, b, holds)
				other = b.restored()
			}
		}
		b.run(time.Hour)
		if slices.ContainsFunc(b.provable()[ledger.KeyedTable], func(row []byte) bool { return !machine.IsFree(row) && row[0] != ledger.MandateKey(0, "")[0] }) {
			t.Errorf("seed %d: every hold has ended, and one has left a row", seed)
		}
	}
}

func TestOnlyAHoldFromBeforeVersion4AnswersToItsIndex(t *testing.T) {
	t.Parallel()
	b, hold := newBankOf(t, 3, nil), ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Hour}
	b.want(ledger.OK, "ann", ref("old", hold))
	old := ledger.HoldID{Index: b.step.Index}
	b.upgradeTo(5)
	b.want(ledger.Invalid, "ann", hold)
	b.want(ledger.OK, "ann", ref("new", hold))
	b = b.restored()
	b.want(ledger.NoHold, "ann", ledger.Post{Hold: ledger.HoldID{Index: b.step.Index}, Amount: 5})
	b.want(ledger.NoHold, "bob", ledger.Void{Hold: ledger.HoldID{Reference: "new"}})
	b.want(ledger.Denied, "bob", ledger.Post{Hold: ledger.HoldID{Reference: "new", Placer: "ann"}, Amount: 5})
	b.want(ledger.OK, "bob", ledger.Void{Hold: ledger.HoldID{Reference: "new", Placer: "ann"}})

	byReference := ledger.HoldID{Reference: "old", Placer: "ann"}
	prove := func() (bool, error) {
		_, found, err := rowsOf(b.provable()).Hold(byReference, ask[ledger.HoldPlaces](b, "ann", ledger.HoldPlacesQuery(byReference)))
		return found, err
	}
	if found, err := prove(); !errors.Is(err, ledger.ErrOlderHolds) {
		t.Errorf("the rows pass for an answer about an older hold's reference: %t, %v", found, err)
	}
	b.want(ledger.OK, "ann", ledger.Post{Hold: old, Amount: 5})
	if found, err := prove(); found || err != nil {
		t.Errorf("once it is posted: %t, %v", found, err)
	}
}

func TestOnlyItsPartiesSeeAKeyedRow(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b, hold := newBank(t, nil), ledger.HoldID{Reference: "H", Placer: "house"}
		b.want(ledger.OK, issuer, ledger.Open{Account: 0, Owner: "zero"})
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 9})
		b.want(ledger.OK, "house", ref("H", ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Hour}))
		rows := b.provable()[ledger.KeyedTable]
		for name, want := range map[string][2]bool{"ann": {true, true}, "house": {true, true}, "bob": {false, true}, "zero": {}, issuer: {}} {
			for i, query := range [][]byte{ledger.MandatePlaceQuery(10, "house"), ledger.HoldPlacesQuery(hold)} {
				_, err := b.Query(machine.Caller{Name: name}, query)
				if errors.Is(err, machine.ErrDenied) == want[i] || ask[bool](b, name, ledger.MaySeeQuery(rows[i])) != want[i] {
					t.Errorf("%s and row %d: %v, want %t", name, i, err, want[i])
				}
			}
		}
		if _, _, err := rowsOf(b.provable()).Hold(hold, ledger.HoldPlaces{Own: ledger.Place{Present: true}}); err == nil {
			t.Error("the mandate's row passes for the hold's")
		}
	})
}
