package ledger

import (
	"encoding/binary"
	"slices"

	"tally/internal/base/wire"
)

// Prefetch implements machine.Prefetcher. Each loop needs what the one before has read, and is
// short, so that many of its reads are under way at once.
func (l *Ledger) Prefetch(commands [][]byte) {
	if l.book != nil {
		l.prefetch(commands, &l.book.index, l.book.accounts.Read)
	} else {
		l.prefetch(commands, &l.first.table.index, func(at slot) []byte { return l.first.table.read(at) })
	}
}

func (l *Ledger) prefetch(commands [][]byte, index *index, read func(slot) []byte) {
	const batch = 64
	for commands := range slices.Chunk(commands, batch) {
		numbers := make([]uint64, 0, 2*batch)
		for _, c := range commands {
			if leg := legOf(c); len(leg) >= 16 {
				numbers = append(numbers, binary.BigEndian.Uint64(leg), binary.BigEndian.Uint64(leg[8:]))
			}
		}
		slots := make([]slot, 0, 2*batch)
		for _, number := range numbers {
			if at, open := index.find(number); open {
				slots = append(slots, at)
			}
		}
		records := make([]*byte, 0, 2*batch)
		for _, at := range slots {
			records = append(records, &read(at)[0])
		}
		var sum byte
		for _, r := range records {
			sum += *r
		}
		l.prefetched = sum
	}
}

// legOf skips to the two accounts of a transfer or a hold, through a file line and a reference. It is only a hint, so it checks nothing more.
func legOf(command []byte) []byte {
	const lineFields, dateSize = 16 + 3*4 + 16, 8
	r := wire.NewReader(command)
	r.U8()
	op := r.U8()
	if op == opFileLine {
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
