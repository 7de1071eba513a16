package ledger

import (
	"encoding/binary"
	"slices"

	"tally/internal/base/wire"
)

// Prefetch implements machine.Prefetcher. Each loop needs what the one before has read, and is
// short, so that many of its reads are under way at once.
func (l *Ledger) Prefetch(commands [][]byte) {
	const batch = 64
	var room [2 * batch]slot
	for commands := range slices.Chunk(commands, batch) {
		var sum byte
		for _, c := range commands {
			if len(c) > 0 {
				sum += c[0] + c[len(c)-1]
			}
		}
		if l.book != nil {
			l.book.accounts.Prefetch(l.book.index.appendSlots(room[:0], commands))
		} else {
			for _, at := range l.first.table.index.appendSlots(room[:0], commands) {
				sum += l.first.table.read(at)[0]
			}
		}
		l.prefetched = sum
	}
}

// appendSlots appends those of the accounts that some commands name.
func (x *index) appendSlots(slots []slot, commands [][]byte) []slot {
	for _, c := range commands {
		leg := legOf(c)
		if len(leg) < 16 {
			continue
		}
		for _, number := range [...]uint64{binary.BigEndian.Uint64(leg), binary.BigEndian.Uint64(leg[8:])} {
			if at, open := x.find(number); open {
				slots = append(slots, at)
			}
		}
	}
	return slots
}

// legOf skips to the two accounts of a transfer or a hold, through the line of a run and a reference. It is only a hint, so it checks nothing more.
func legOf(command []byte) []byte {
	const lineFields, dateSize = 8 + 2*4, 8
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
	if op != opTransfer && op != opHold {
		return nil
	}
	return r.Rest()
}
