package consensus

import (
	"crypto/sha256"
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
