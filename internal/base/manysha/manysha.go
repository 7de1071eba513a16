// Package manysha takes the SHA-256 of many messages at once.
//
// With AVX-512 it runs sixteen side by side, and gives a lane the next message as soon as its last has ended, so their lengths
// may differ. Without that, with the tag purego, in FIPS mode, or for too few messages, the standard library does the work.
package manysha

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
)

//go:generate go run -modfile=../../../tools/avo.mod generate.go -out lanes_amd64.s -pkg manysha

const (
	lanes    = 16
	allLanes = 1<<lanes - 1
	block    = sha256.BlockSize

	// roomBytes is the longest message that can be built in a lane.
	roomBytes = 31 * block
	// Go cannot interrupt assembly, so a lane takes no message that would keep it for over about 0.3 ms.
	mostBytes = 72 << 10
	// One step of all the lanes takes as long as the standard library does for blocksInStep blocks.
	blocksInStep = 6
)

// Hasher is a verify.Hasher, for one goroutine.
//
// A lane's message is its body, which is whole blocks that are read in place, and then its tail, which has the rest and the padding.
// Between calls some lane is idle.
type Hasher struct {
	nodes nodes

	done, body, total [lanes]uint32 // bytes; a lane is idle if it has done its total
	state             [8][lanes]uint32
	sums              [lanes][sha256.Size]byte
	rooms             [lanes][roomBytes + 2*block]byte // for the padding, and the block past it that an idle lane reads

	bodies, tails [lanes]*byte
	messages      [lanes][]byte
	results       [lanes]*[sha256.Size]byte
	busy          uint32 // a bit for each lane
}

var hashers = sync.Pool{New: func() any {
	h := new(Hasher)
	for i := range h.tails {
		h.tails[i] = &h.rooms[i][0]
	}
	return h
}}

// Get lends out a Hasher.
func Get() *Hasher { return hashers.Get().(*Hasher) }

// Done flushes the Hasher, and gives it back.
func (h *Hasher) Done() {
	h.Flush()
	clear(h.nodes.results[:]) // They would keep whole blocks of the log in memory.
	hashers.Put(h)
}

func (h *Hasher) idle() int { return bits.TrailingZeros32(^h.busy) % lanes }

// Room is an empty buffer, in which the very next message may be built.
func (h *Hasher) Room() []byte { return h.rooms[h.idle()][:0:roomBytes] }

// Add sets a sum by the end of the next Flush. Until then the message must not change.
func (h *Hasher) Add(sum *[sha256.Size]byte, message []byte) {
	if !haveLanes || len(message) > mostBytes {
		*sum = sha256.Sum256(message)
		return
	}
	i := h.idle()
	tail, body, rest := &h.rooms[i], 0, len(message)
	if rest > 0 && &message[0] != &tail[0] {
		body, h.bodies[i] = rest-rest%block, &message[0]
		rest = copy(tail[:], message[body:])
	}
	*(*[block]byte)(tail[rest:]) = [block]byte{0x80}
	end := (rest + 8 + block) &^ (block - 1)
	binary.BigEndian.PutUint64(tail[end-8:], 8*uint64(len(message)))
	h.done[i], h.body[i], h.total[i] = 0, uint32(body), uint32(body+end)
	h.messages[i], h.results[i] = message, sum
	if h.busy |= 1 << i; h.busy == allLanes {
		h.advance()
	}
}

// Flush sets every sum that was added.
func (h *Hasher) Flush() {
	h.nodes.flush()
	for h.worthLanes() {
		h.advance()
	}
	for h.busy != 0 {
		i := bits.TrailingZeros32(h.busy)
		h.sums[i], h.done[i] = sha256.Sum256(h.messages[i]), h.total[i]
		h.finish(i)
	}
}

// worthLanes reports whether the lanes would end their messages sooner than the standard library, which starts each afresh.
func (h *Hasher) worthLanes() bool {
	var longest, afresh uint32
	for busy := h.busy; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros32(busy)
		longest, afresh = max(longest, h.total[i]-h.done[i]), afresh+h.total[i]+block
	}
	return afresh > blocksInStep*longest
}

// advance ends at least one message.
func (h *Hasher) advance() {
	for ended := advance(&h.done, &h.body, &h.total, &h.bodies, &h.tails, &h.state, &h.sums); ended != 0; ended &= ended - 1 {
		h.finish(bits.TrailingZeros32(ended) % lanes)
	}
}

func (h *Hasher) finish(i int) {
	*h.results[i] = h.sums[i]
	h.bodies[i], h.messages[i], h.results[i] = nil, nil, nil // They would keep whole blocks of the log in memory.
	h.busy &^= 1 << i
}
