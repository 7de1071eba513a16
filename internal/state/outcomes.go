package state

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"tally/internal/base/cacheline"
	"tally/verify"
)

// Outcomes are those of consecutive entries, not yet encoded. They share no memory with the Applier,
// so another goroutine can take them while it goes on. The zero value is empty.
type Outcomes struct {
	entries []outcome
	results []byte
	lines   []verify.Line

	seed    verify.Salt // here, so that it need not be allocated for each entry
	encoded []byte
	taken   [][]byte
}

type outcome struct {
	index         uint64
	time          int64
	seeds         cipher.Block // nil if there is nothing to hide
	result, lines uint32       // lengths
	stamped       bool
}

func (o *Outcomes) add(e outcome, result []byte, lines []verify.Line) {
	e.result, e.lines = uint32(len(result)), uint32(len(lines))
	o.entries, o.results, o.lines = append(o.entries, e), append(o.results, result...), append(o.lines, lines...)
	cacheline.Claim(o.entries, 4, 1)
	cacheline.Claim(o.lines, 8, 2)
	cacheline.Claim(o.results, 128, 1)
}

// Take removes the outcomes, and returns them as they are stored. They are good until the next Take.
func (o *Outcomes) Take() [][]byte {
	results, lines, encoded, taken := o.results, o.lines, o.encoded[:0], o.taken[:0]
	for i := range o.entries {
		e := &o.entries[i]
		if o.seed = (verify.Salt{}); e.seeds != nil {
			binary.BigEndian.PutUint64(o.seed[:], e.index)
			e.seeds.Encrypt(o.seed[:], o.seed[:])
		}
		start := len(encoded)
		encoded = verify.Outcome{Result: results[:e.result], Stamped: e.stamped, Time: e.time, Lines: lines[:e.lines], Seed: o.seed}.Append(encoded)
		results, lines = results[e.result:], lines[e.lines:]
		if taken = append(taken, nil); len(encoded) > start {
			taken[i] = slices.Clip(encoded[start:])
		}
	}
	const kept = 64 << 10 // so that a few large entries do not hold their memory for good
	if len(encoded) > kept {
		*o = Outcomes{}
	} else {
		*o = Outcomes{entries: o.entries[:0], results: o.results[:0], lines: o.lines[:0], encoded: encoded, taken: taken}
	}
	return taken
}
