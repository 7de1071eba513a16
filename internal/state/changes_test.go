package state_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit/cells"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

type place struct {
	table uint8
	slot  machine.Slot
}

// attestedRows are a node's rows at a size, and what a client would check them with.
func attestedRows(t *testing.T, b *cells.Books, size uint64, base *state.Checkpoint, proof verify.StateProof) (state.Rows, verify.ProvedState) {
	t.Helper()
	rows, reaches := b.Changes.At(size, base.Size).Over(base)
	if !reaches {
		t.Fatalf("the spans at size %d do not reach back to %d", size, base.Size)
	}
	attested := logtest.Must(b.History().ProveAttested(logtest.Must(verify.ParseAttestation(b.Attest(size).Encode()))))
	return rows, logtest.Must(attested.Over(logtest.Must(b.History().ProveState(proof))))
}

func TestOnlyARowsNewestValueIsProved(t *testing.T) {
	t.Parallel()
	random, b := rand.New(rand.NewPCG(1, 2)), cells.NewBooks(t.Name())
	draw := func() place { return place{uint8(random.IntN(2)), machine.Slot(random.IntN(1 << random.IntN(11)))} }
	type base struct {
		*state.Checkpoint
		proof verify.StateProof
	}
	var bases []base
	values, earlier := map[place]uint64{}, map[place]verify.RowProof{}
	for round := range 120 {
		if round%12 == 0 {
			c, proof := b.Checkpoint()
			bases = append(bases, base{c, proof})
			b.Changes.Forget(bases[max(0, len(bases)-3)].Size)
		}
		// The size that is attested lies inside a block.
		size, want := b.Tree.Size(), maps.Clone(values)
		var writes []cells.Write
		for i, cut := 0, random.IntN(20); i < 20; i++ {
			at, value := draw(), random.Uint64N(5)
			if writes, values[at] = append(writes, cells.Write{Table: at.table, Slot: at.slot, Value: value}), value; i < cut {
				want[at], size = value, size+1
			}
		}
		b.Write(writes...)
		from := bases[max(0, len(bases)-1-random.IntN(3))]
		rows, proved := attestedRows(t, b, size, from.Checkpoint, from.proof)
		for range 40 {
			at := draw()
			p := logtest.Must(rows.Prove(cells.Tables[at.table], at.slot))
			if row, err := proved.CheckRow(p); err != nil || cells.Value(row) != want[at] || !bytes.Equal(row, rows.Row(p.Table, at.slot)) {
				t.Fatalf("at size %d, %v is proved as %x, want %d: %v", size, at, row, want[at], err)
			}
			// A liar may show a row as it once was, with the old paths or the present ones.
			if old, seen := earlier[at]; seen && !bytes.Equal(old.Row, p.Row) {
				for _, changes := range [][]byte{old.Changes, p.Changes, nil} {
					if old.Changes = changes; second(proved.CheckRow(old)) == nil {
						t.Fatalf("at size %d, %v is proved as it once was", size, at)
					}
				}
			}
			earlier[at] = p
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestNoChangeToARowsPathsIsAccepted(t *testing.T) {
	t.Parallel()
	b := cells.NewBooks(t.Name())
	b.Write(cells.Write{Slot: 70, Value: 1})
	base, proof := b.Checkpoint()
	b.Write(cells.Write{Slot: 3, Value: 2}, cells.Write{Slot: 64, Value: 3})
	b.Checkpoint()
	b.Write(cells.Write{Slot: 4, Value: 4}, cells.Write{Slot: 65, Value: 5})
	rows, proved := attestedRows(t, b, b.Tree.Size(), base, proof)
	for _, slot := range []machine.Slot{3, 4, 70, 5000} {
		p := logtest.Must(rows.Prove("left", slot))
		for i := range 8 * len(p.Changes) {
			lie := p
			lie.Changes = slices.Clone(p.Changes)
			if lie.Changes[i/8] ^= 1 << (i % 8); second(proved.CheckRow(lie)) == nil {
				t.Fatalf("slot %d is proved with bit %d changed", slot, i)
			}
		}
		if p.Slot += 1 << 33; second(proved.CheckRow(p)) == nil {
			t.Errorf("slot %d is proved as one beyond the tree", slot)
		}
	}
}

func TestSpansDoNotDependOnTheSizesThatWereAskedFor(t *testing.T) {
	t.Parallel()
	random, busy, idle := rand.New(rand.NewPCG(3, 4)), cells.NewBooks(t.Name()), cells.NewBooks(t.Name())
	for round := range 300 {
		var writes []cells.Write
		for range 1 + random.IntN(100) {
			writes = append(writes, cells.Write{Table: uint8(random.IntN(2)), Slot: machine.Slot(random.IntN(3000)), Value: random.Uint64()})
		}
		for _, b := range []*cells.Books{busy, idle} {
			if round%50 == 0 {
				b.Checkpoint()
			}
			b.Write(writes...)
		}
		size := busy.Tree.Size() - random.Uint64N(min(busy.Tree.Size(), 1000))
		spans := busy.Changes.At(size, 0).Spans()
		if round%37 == 0 && !slices.EqualFunc(spans, idle.Changes.At(size, 0).Spans(), verify.Span.Equal) {
			t.Fatalf("the spans at size %d differ", size)
		}
	}
	if size := busy.Tree.Size(); len(busy.Changes.At(size, 0).Spans()) != verify.MaxSpans || busy.Changes.At(size+1, 0).Spans() != nil {
		t.Error("there are not four spans at the log's end, or there are some past it")
	}
}

func TestARowThatHasMovedSinceIsFound(t *testing.T) {
	t.Parallel()
	b := cells.NewBooks(t.Name())
	b.Write(cells.Write{Slot: 1, Value: 11})
	base, proof := b.Checkpoint()
	b.Write(cells.Write{Slot: 2, Value: 22})
	rows, _ := attestedRows(t, b, b.Tree.Size(), base, proof)
	b.Write(cells.Write{Slot: 1}, cells.Write{Slot: 8, Value: 11})
	next, _ := b.Checkpoint()
	b.Write(cells.Write{Slot: 2}, cells.Write{Slot: 9, Value: 22}, cells.Write{Slot: 10, Value: 33})
	b.Changes.Forget(next.Size) // A state hash is agreed while the read is under way.
	for hint, value := range map[machine.Slot]uint64{8: 11, 9: 22, 10: 33} {
		slot, found := rows.Find("left", hint, func(row []byte) bool { return cells.Value(row) == value })
		if found != (value != 33) || found && uint64(slot) != value/11 {
			t.Errorf("the value %d is found: %v, in slot %d", value, found, slot)
		}
	}
}

func TestRowsThatAreNoLongerKeptAreNotProved(t *testing.T) {
	t.Parallel()
	b := cells.NewBooks(t.Name())
	old, _ := b.Checkpoint()
	b.Write(cells.Write{Slot: 1, Value: 1})
	base, _ := b.Checkpoint()
	size := b.Tree.Size()
	spans := b.Changes.At(size, 0).Spans()
	b.Changes.Forget(base.Size)
	if _, reaches := b.Changes.At(size, 0).Over(old); reaches || len(spans) != 2 || !slices.EqualFunc(b.Changes.At(size, 0).Spans(), spans, verify.Span.Equal) {
		t.Error("a forgotten span still gives rows, or has lost its roots")
	}

	// One row is written until its copies pass the bound.
	flood := verify.Entry{Kind: verify.KindCommand, Command: cells.Command(slices.Repeat([]cells.Write{{Slot: 1, Value: 2}}, 1000)...)}
	for ; b.Changes.At(size, 0).Spans() != nil; size++ {
		if logtest.Must(b.Applier.Apply(size, flood, verify.Hash{})); size > 6000 {
			t.Fatal("the copies have no bound")
		}
		b.Changes.Share(size + 1)
	}
	logtest.Must(b.Applier.Apply(size, verify.Entry{Kind: verify.KindCheckpoint}, verify.Hash{}))
	if b.Changes.Share(size + 1); len(b.Changes.At(size+1, 0).Spans()) != 1 {
		t.Error("no span starts at the next checkpoint")
	}
}

// Not parallel, since it measures the heap.
func TestALongSpanKeepsItsRowsButNotEveryVersionOfThem(t *testing.T) {
	const rows, apart, rounds = 500, 512, 2500
	b := cells.NewBooks(t.Name())
	b.Write(cells.Write{Slot: rows * apart, Value: 1})
	base, _ := b.Checkpoint()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	size, before := b.Tree.Size(), heap()
	write := func(writes ...cells.Write) state.Recent {
		logtest.Must(b.Applier.Apply(size, verify.Entry{Kind: verify.KindCommand, Command: cells.Command(writes...)}, verify.Hash{}))
		size++
		b.Changes.Share(size)
		return b.Changes.At(size, 0)
	}
	var busy []cells.Write
	for i := range machine.Slot(rows) {
		busy = append(busy, cells.Write{Slot: i * apart, Value: 1})
	}
	write(cells.Write{Slot: 3, Value: 7}, cells.Write{Table: 1, Slot: 5, Value: 9})
	first := write(busy...)
	then, _ := first.Over(base)
	path := logtest.Must(then.Prove(cells.Tables[1], 5)).Changes
	for range rounds {
		write(busy...)
	}
	// The copies take under 60 MiB. The first version keeps one arena of 64, and the newest another.
	if grown := (heap() - before) >> 20; grown > 60+2*64 {
		t.Errorf("%d rows take %d MiB", rows, grown)
	}
	for _, recent := range []state.Recent{first, write(busy...)} {
		now, _ := recent.Over(base)
		if cells.Value(now.Row(cells.Tables[0], 3)) != 7 || cells.Value(now.Row(cells.Tables[1], 5)) != 9 {
			t.Error("a row is lost")
		}
		if !bytes.Equal(logtest.Must(now.Prove(cells.Tables[1], 5)).Changes, path) {
			t.Error("a table that was not written has another path")
		}
	}
}
