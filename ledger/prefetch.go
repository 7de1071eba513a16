package ledger

import (
	"encoding/binary"
	"slices"

	"tally/internal/base/cacheline"
	"tally/internal/base/wire"
)

const prefetchBatch = 64

// Prefetch implements machine.Prefetcher. Each loop needs what the one before has asked for.
func (l *Ledger) Prefetch(commands [][]byte) {
	var room [2 * prefetchBatch]slot
	var named [2 * prefetchBatch]uint64
	for commands := range slices.Chunk(commands, prefetchBatch) {
		for _, c := range commands {
			cacheline.FetchAll(c[:min(len(c), 2*cacheline.Size)])
		}
		if numbers := appendNumbers(named[:0], commands); l.book != nil {
			l.book.accounts.Prefetch(l.book.appendSlots(room[:0], numbers))
		} else {
			for _, at := range l.first.table.index.appendSlots(room[:0], numbers) {
				cacheline.Fetch(&l.first.table.read(at)[0])
			}
		}
	}
}

// appendNumbers appends the accounts that some commands name.
func appendNumbers(numbers []uint64, commands [][]byte) []uint64 {
	for _, c := range commands {
		if leg := legOf(c); len(leg) >= 16 {
			numbers = append(numbers, binary.BigEndian.Uint64(leg), binary.BigEndian.Uint64(leg[8:]))
		}
	}
	return numbers
}

// appendSlots appends those of the accounts that are open.
func (x *index) appendSlots(slots []slot, numbers []uint64) []slot {
	for _, number := range numbers {
		if at, open := x.find(number); open {
			slots = append(slots, at)
		}
	}
	return slots
}

// foreseen has the slots that Prefetch has found of late, each in the one place that its number gives it.
// An account keeps its slot for good, so none goes stale. Queries run side by side, and only read it.
type foreseen [1 << foreseenBits]struct {
	number uint64
	at     slot
	used   bool
}

const foreseenBits = 10

func foreseenPlace(number uint64) uint64 { return number * 0x9e3779b97f4a7c15 >> (64 - foreseenBits) }

func (f *foreseen) find(number uint64) (slot, bool) {
	place := &f[foreseenPlace(number)]
	return place.at, place.used && place.number == number
}

func (f *foreseen) add(number uint64, at slot) {
	place := &f[foreseenPlace(number)]
	place.number, place.at, place.used = number, at, true
}

// appendSlots overwrites the numbers.
func (b *book) appendSlots(slots []slot, numbers []uint64) []slot {
	if !b.listed() {
		return b.index.appendSlots(slots, numbers)
	}
	var lists [2 * prefetchBatch]slot
	sought := numbers[:0]
	for _, number := range numbers {
		if at, known := b.foreseen.find(number); known {
			slots = append(slots, at)
		} else {
			lists[len(sought)], sought = b.listOf(number), append(sought, number)
		}
	}
	for _, list := range lists[:len(sought)] {
		cacheline.FetchAll(b.readList(list).row)
	}
	for i, number := range sought {
		if at, open := b.readList(lists[i]).find(number); open {
			slots = append(slots, at)
			b.foreseen.add(number, at)
		}
	}
	return slots
}

// legOf skips to the two accounts of a transfer or a hold, through the line of a run and a reference. It is only a hint, so it checks nothing more.
func legOf(command []byte) []byte {
	const lineFields, dateSize = 8 + 2*4, 8
	if len(command) == transferSize && command[1] == opTransfer {
		return command[2:]
	}
	r := wire.NewReader(command)
	r.U8()
	op := r.U8()
	if op == opRunLine {
		r.Raw(lineFields)
		op = r.U8()
	}
	if op == opReferenced {
		r.Bytes()
		r.Raw(dateSize)
		op = r.U8()
	}
	if op == opInAssets {
		op = r.U8()
	}
	if op != opTransfer && op != opHold {
		return nil
	}
	return r.Rest()
}
