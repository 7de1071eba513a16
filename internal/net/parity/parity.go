// Package parity is a sliding-window erasure code, of the kind that RFC 8681 describes.
//
// A stream is cut into numbered symbols. A repair is a sum over GF(256) of some consecutive symbols, each times
// a coefficient drawn from the repair's seed. Almost any n repairs that cover n lost symbols give them back.
// There are no groups, so each repair helps with whatever was lost lately, however the losses were spread.
//
// The package has no I/O or clock, and trusts its input: authenticate a repair before decoding it.
package parity

import "github.com/klauspost/reedsolomon"

// Overhead is how much longer a repair is than its longest symbol. Those bytes code the symbols' lengths.
const Overhead = 2

// Symbol is a symbol's bytes. They are in two parts so that they may lie in a ring.
type Symbol struct{ Head, Tail []byte }

// Len is the symbol's length.
func (s Symbol) Len() int { return len(s.Head) + len(s.Tail) }

// Repair is a sum of the Count symbols from First on.
type Repair struct {
	First uint64
	Count int
	Seed  uint64 // no two repairs of a stream should share it
	Sum   []byte // Overhead longer than the longest of the symbols
}

// Encode fills r.Sum.
func (r Repair) Encode(symbol func(number uint64) Symbol) {
	clear(r.Sum)
	for number := r.First; number < r.First+uint64(r.Count); number++ {
		if c := r.coefficient(number); c != 0 {
			addSymbol(r.Sum, c, symbol(number))
		}
	}
}

// A repair takes in each of its newest symbols, so that one repair mends one fresh loss. Of the older ones it takes
// only some, at random. Those matter only after many losses, when that is nearly as good and costs far less.
const (
	denseSymbols = 24
	sparseOneIn  = 4
)

// coefficient is zero for a symbol that the repair leaves out. The constants are SplitMix64's.
func (r Repair) coefficient(number uint64) byte {
	x := r.Seed*0x9e3779b97f4a7c15 + number
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	if number+denseSymbols < r.First+uint64(r.Count) && x>>24%sparseOneIn != 0 {
		return 0
	}
	return byte(x>>40%255) + 1
}

var field reedsolomon.LowLevel

// products holds every product of two bytes.
var products = func() (table [256][256]byte) {
	for i := range table[1] {
		table[1][i] = byte(i)
	}
	for c := 2; c < len(table); c++ {
		field.GalMulSlice(byte(c), table[1][:], table[c][:])
	}
	return table
}()

// addSymbol adds c times s to sum, which must be long enough. In this field that also subtracts it.
func addSymbol(sum []byte, c byte, s Symbol) {
	// Most symbols have the same length, so with that as the first index two rows of the table serve, and stay in the cache.
	sum[0] ^= products[byte(s.Len()>>8)][c]
	sum[1] ^= products[byte(s.Len())][c]
	field.GalMulSliceXor(c, s.Head, sum[Overhead:])
	if len(s.Tail) > 0 {
		field.GalMulSliceXor(c, s.Tail, sum[Overhead+len(s.Head):])
	}
}
