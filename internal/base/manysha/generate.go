//go:build ignore

// This program writes lanes_amd64.s. Its dependencies are in tools/avo.mod.
package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	lanes  = 16
	vector = 64 // bytes, as in a block

	nodePrefix = 1

	// Truth tables for VPTERNLOGD.
	xor3     = U8(0x96)
	choose   = U8(0xca)
	majority = U8(0xe8)

	less = U8(1) // for VPCMPUD
)

func main() {
	ConstraintExpr("!purego")
	initial, constants := table("initial", rootsOfPrimes(2, 8)), table("constants", rootsOfPrimes(3, 64))
	swap := table("swap", []uint32{0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f})

	writeAdvance(initial, constants, swap)
	writeHashNodes(initial, constants, swap)
	Generate()
}

func pointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func writeHashNodes(initial, constants, swap Mem) {
	TEXT("hashNodes", NOSPLIT, "func(children *[16][2][32]byte, state *[8][16]uint32, results *[16]*[32]byte)")
	children, state, results := pointer("children"), pointer("state"), pointer("results")
	for i := range 8 {
		word := ZMM()
		VPBROADCASTD(initial.Offset(4*i), word)
		VMOVDQU32(word, state.Offset(i*vector))
	}
	var blocks []VecVirtual
	for lane := range lanes {
		blocks = append(blocks, load(children.Offset(lane*vector)))
	}
	words := transpose(swapBytes(blocks, swap))

	Comment("The prefix moves each word on by a byte. The last byte waits where the children were.")
	VMOVDQU32(words[15], children)
	for t := 15; t > 0; t-- {
		VPSHRDD(U8(8), words[t-1], words[t], words[t])
	}
	VPSHRDD(U8(8), broadcast(nodePrefix), words[0], words[0])
	compress(state, words, constants)

	Comment("The second block is that byte and the padding.")
	words[0] = broadcast(1 << 31)
	VPSHRDD(U8(8), children, words[0], words[0])
	for t := 1; t < 15; t++ {
		words[t] = broadcast(0)
	}
	words[15] = broadcast(8 * (1 + vector))
	for lane, sum := range sumsOf(compress(state, words, constants), swap) {
		result := GP64()
		MOVQ(results.Offset(8*lane), result)
		VMOVDQU32(sum.AsY(), Mem{Base: result})
	}
	VZEROUPPER()
	RET()
}

func broadcast(word uint32) VecVirtual {
	scalar, v := GP32(), ZMM()
	MOVL(U32(word), scalar)
	VPBROADCASTD(scalar, v)
	return v
}

// sumsOf gives each lane's sum in the lower half of a vector.
func sumsOf(state []VecVirtual, swap Mem) []VecVirtual {
	state = swapBytes(state, swap)
	return transpose(append(state, state...))
}

func writeAdvance(initial, constants, swap Mem) {
	TEXT("advance", NOSPLIT, "func(done, body, total *[16]uint32, bodies, tails *[16]*byte, state *[8][16]uint32, sums *[16][32]byte) uint32")
	done, body, total := pointer("done"), pointer("body"), pointer("total")
	bodies, tails, state, sums := pointer("bodies"), pointer("tails"), pointer("state"), pointer("sums")

	Comment("A lane that has done nothing starts from the initial value.")
	busy, fresh, progress := K(), K(), load(done)
	VPCMPUD(less, total, progress, busy)
	VPTESTNMD(progress, progress, fresh)
	for i := range 8 {
		word := load(state.Offset(i * vector))
		VPBROADCASTD(initial.Offset(4*i), fresh, word)
		VMOVDQU32(word, state.Offset(i*vector))
	}

	Label("block")
	var blocks []VecVirtual
	for lane := range lanes {
		at, inBody := GP64(), GP64()
		MOVL(done.Offset(4*lane), at.As32())
		MOVQ(bodies.Offset(8*lane), inBody)
		ADDQ(at, inBody)
		address := GP64()
		MOVQ(tails.Offset(8*lane), address)
		SUBL(body.Offset(4*lane), at.As32())
		LEAQ(Mem{Base: address, Index: at, Scale: 1}, address)
		CMOVQCS(inBody, address)
		blocks = append(blocks, load(Mem{Base: address}))
	}
	words := compress(state, transpose(swapBytes(blocks, swap)), constants)

	Comment("Go on until some busy lane has finished.")
	step, size, still := ZMM(), GP32(), K()
	progress = load(done)
	MOVL(U32(vector), size)
	VPBROADCASTD(size, step)
	VPADDD(step, progress, busy, progress)
	VMOVDQU32(progress, done)
	VPCMPUD(less, total, progress, still)
	KXORW(busy, still, still)
	KORTESTW(still, still)
	JZ(LabelRef("block"))

	for lane, sum := range sumsOf(words, swap) {
		VMOVDQU32(sum.AsY(), sums.Offset(32*lane))
	}
	finished := GP32()
	KMOVW(still, finished)
	Store(finished, ReturnIndex(0))
	VZEROUPPER()
	RET()
}

// compress is section 6.2.2 of FIPS 180-4, with one lane of each vector for each message. It stores and returns the new state.
func compress(state Mem, w []VecVirtual, constants Mem) (v []VecVirtual) {
	for i := range 8 {
		v = append(v, load(state.Offset(i*vector)))
	}
	for t := range 64 {
		word := w[t%16]
		if t >= 16 {
			VPADDD(w[(t-7)%16], word, word)
			VPADDD(sigma(w[(t-15)%16], 7, 18, 3, VPSRLD), word, word)
			VPADDD(sigma(w[(t-2)%16], 17, 19, 10, VPSRLD), word, word)
		}
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		VPADDD_BCST(constants.Offset(4*t), h, h)
		VPADDD(word, h, h)
		VPADDD(logic(choose, e, f, g), h, h)
		VPADDD(sigma(e, 6, 11, 25, VPRORD), h, h)
		VPADDD(h, d, d)
		mixed := sigma(a, 2, 13, 22, VPRORD)
		VPADDD(logic(majority, a, b, c), mixed, mixed)
		VPADDD(mixed, h, h)
		v = []VecVirtual{h, a, b, c, d, e, f, g}
	}
	for i, word := range v {
		VPADDD(state.Offset(i*vector), word, word)
		VMOVDQU32(word, state.Offset(i*vector))
	}
	return v
}

// sigma is the exclusive or of two rotations of x, and of a third rotation or shift.
func sigma(x VecVirtual, first, second, third U8, last func(...Op)) VecVirtual {
	p, q, r := ZMM(), ZMM(), ZMM()
	VPRORD(first, x, p)
	VPRORD(second, x, q)
	last(third, x, r)
	VPTERNLOGD(xor3, r, q, p)
	return p
}

func logic(truth U8, x, y, z VecVirtual) VecVirtual {
	result := load(x)
	VPTERNLOGD(truth, z, y, result)
	return result
}

func load(from Op) VecVirtual {
	v := ZMM()
	VMOVDQU32(from, v)
	return v
}

func swapBytes(vectors []VecVirtual, swap Mem) []VecVirtual {
	order := ZMM()
	VBROADCASTI32X4(swap, order)
	for _, v := range vectors {
		VPSHUFB(order, v, v)
	}
	return vectors
}

// transpose turns sixteen rows of sixteen words into columns: first within each quarter of four rows, and then the quarters.
func transpose(rows []VecVirtual) []VecVirtual {
	mix := func(i, j int, low, high func(...Op)) {
		x, y := ZMM(), ZMM()
		low(rows[j], rows[i], x)
		high(rows[j], rows[i], y)
		rows[i], rows[j] = x, y
	}
	for i := 0; i < lanes; i += 4 {
		mix(i, i+1, VPUNPCKLDQ, VPUNPCKHDQ)
		mix(i+2, i+3, VPUNPCKLDQ, VPUNPCKHDQ)
		mix(i, i+2, VPUNPCKLQDQ, VPUNPCKHQDQ)
		mix(i+1, i+3, VPUNPCKLQDQ, VPUNPCKHQDQ)
		rows[i+1], rows[i+2] = rows[i+2], rows[i+1]
	}
	quarters := func(which U8) func(...Op) { return func(ops ...Op) { VSHUFI32X4(append([]Op{which}, ops...)...) } }
	even, odd := quarters(0x88), quarters(0xdd)
	for i := range 4 {
		mix(i, i+4, even, odd)
		mix(i+8, i+12, even, odd)
		mix(i, i+8, even, odd)
		mix(i+4, i+12, even, odd)
	}
	return rows
}

func table(name string, words []uint32) Mem {
	m := GLOBL(name, RODATA|NOPTR)
	for i, word := range words {
		DATA(4*i, U32(word))
	}
	return m
}

// rootsOfPrimes gives the first 32 bits of the fractions of the first primes' roots, which is how the standard defines its constants.
func rootsOfPrimes(degree int64, count int) (words []uint32) {
	for n := int64(2); len(words) < count; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(n), uint(32*degree)), int64(0)
		for bit := int64(1) << 40; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		words = append(words, uint32(root))
	}
	return words
}
