package consensus

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"tally/internal/references"
	"tally/ledger"
	"tally/verify"
)

func TestACutSkipsABatchWhoseSearchHasExpired(t *testing.T) {
	t.Parallel()
	search := verify.Entry{Kind: verify.KindSearch, Command: (&references.Search{Until: 9000}).Append(nil)}
	command := verify.Entry{ID: verify.NewID(8000, [10]byte{}), Kind: verify.KindCommand}
	for now, want := range map[int64]uint64{8999: 2, 9000: 0} {
		c, l := &Core{window: newWindow(60_000)}, &link{value: Value{Now: now}, tail: verify.Tail{Time: now}}
		c.expandBatch(l, batchOf(1, 1, search, command))
		if _, used := c.window.find(command.ID); l.frontier.Size() != want || used != (want > 0) {
			t.Errorf("at the time %d, %d entries were appended, and the id is used: %v", now, l.frontier.Size(), used)
		}
	}
}

// A voter can stall with a batch for any time, or make one from a state that is long past.
func TestACutSkipsAReferenceWithNoSearchOnceARunIsClaimed(t *testing.T) {
	t.Parallel()
	command := func(n byte, c ledger.Command) verify.Entry {
		return verify.Entry{ID: verify.NewID(8000, [10]byte{9: n}), Kind: verify.KindCommand, Command: c.Encode()}
	}
	plain, referenced := ledger.Note(""), ledger.Referenced{Reference: ledger.Reference{Text: "bill"}, Command: ledger.Note("")}
	search := verify.Entry{Kind: verify.KindSearch, Command: (&references.Search{Until: 9000}).Append(nil)}
	c, top := &Core{window: newWindow(60_000), lanes: map[Boot]*lane{}}, &link{}
	top.order.plan.Boots[0] = 1
	for i, slot := range []struct {
		entries []verify.Entry
		want    uint64
	}{
		{[]verify.Entry{command(1, referenced)}, 1},
		{[]verify.Entry{{Kind: verify.KindRun}}, 1},
		{[]verify.Entry{command(2, plain)}, 1},
		{[]verify.Entry{search, command(3, plain), command(4, referenced)}, 3},
		{[]verify.Entry{command(5, plain), command(6, referenced)}, 0},
		{[]verify.Entry{command(7, plain)}, 0}, // It would overtake those two.
	} {
		number := uint64(i + 1)
		c.lane(1).batches[number] = &held{Batch: batchOf(1, number, slot.entries...)}
		l := c.expand(top, Value{Now: 8000, Cut: [seats]uint64{number}})
		if got := l.tail.Size - top.tail.Size; got != slot.want {
			t.Errorf("batch %d appended %d entries, want %d", number, got, slot.want)
		}
		if l.tail.Chain != sha256.Sum256(l.order.encode()) {
			t.Errorf("the tail after batch %d is not of its ordering state", number)
		}
		top, l.order = l, must(parseOrder(l.order.encode())) // as after a restart
	}
	top = c.expand(top, Value{Now: 8000, Closes: true, Next: Plan{Boots: [seats]Boot{1, 5}}})
	if top.order.takes(1) || !top.order.takes(5) {
		t.Errorf("the next term has the same lane, and the stopped ones are %v", top.order.stopped)
	}
	if top = c.expand(top, Value{Now: 8000, Closes: true, Next: Plan{Boots: [seats]Boot{3, 5}}}); !top.order.takes(3) {
		t.Error("the seat's next lane is stopped too")
	}
}

func TestASearchLastsUntilARunIsClaimed(t *testing.T) {
	t.Parallel()
	madeAt := func(ms int64) verify.Entry {
		return verify.Entry{Kind: verify.KindSearch, Command: (&references.Search{Until: ms + references.GraceMS, IfClaimed: true}).Append(nil)}
	}
	claim, o := verify.Entry{Kind: verify.KindRun}, order{}
	for _, slot := range []struct {
		what    string
		now     int64
		entries []verify.Entry
		taken   bool
	}{
		{"a claim whose time is not kept", 2000, []verify.Entry{claim}, true},
		{"a search from before that", 10_000, []verify.Entry{madeAt(1000)}, false},
		{"a search that has waited long", 90_000, []verify.Entry{madeAt(10_001)}, true},
		{"one with a claim in its batch", 90_000, []verify.Entry{madeAt(10_001), claim}, false},
		{"a claim", 91_000, []verify.Entry{claim}, true},
		{"a search from before it, within the grace", 95_999, []verify.Entry{madeAt(91_000)}, true},
		{"the same after the grace", 96_000, []verify.Entry{madeAt(91_000)}, false},
		{"a search from after it", 200_000, []verify.Entry{madeAt(91_001)}, true},
	} {
		c, l := &Core{window: newWindow(60_000)}, &link{order: o, tail: verify.Tail{Time: slot.now}}
		if c.expandBatch(l, batchOf(1, 1, slot.entries...)) != slot.taken {
			t.Errorf("%s is taken: %v", slot.what, !slot.taken)
		}
		o = must(parseOrder(l.order.after(verify.Hash{}, Value{}, [seats]uint64{}, [seats]Name{}).encode()))
	}
	if raw := o.encode(); hex.EncodeToString(raw[len(raw)-9:]) != "21"+"0000000000016378" {
		t.Errorf("the ordering state is %x", raw)
	}
}
