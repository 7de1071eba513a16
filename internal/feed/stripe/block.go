package stripe

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"tally/internal/base/manysha"
)

// Block is a whole payload, from which any of its chunks can be made. It is safe for concurrent use.
type Block struct {
	Seal
	data [][]byte // the pieces of the payload, padded to whole chunks

	remaker *remaker // if it was rebuilt from several chunks

	coding sync.Once
	hashed Set
	chunks [][]byte
	tree   []Digest // node i has the children 2i and 2i+1, and the leaves fill the second half
}

// Split codes a payload that comes in pieces, which it keeps. It completes the seal but for the signature, which the caller sets.
func Split(s Seal, payload ...[]byte) *Block {
	s.Length = 0
	for _, piece := range payload {
		s.Length += uint32(len(piece))
	}
	padding := make([]byte, s.chunkBytes()*int(s.Data)-int(s.Length))
	b := newBlock(s, append(slices.Clip(payload), padding)...)
	b.coding.Do(b.code)
	b.Root = b.tree[1]
	return b
}

func newBlock(s Seal, data ...[]byte) *Block {
	return &Block{Seal: s, data: data, tree: make([]Digest, 2<<s.height())}
}

// Payload is what was split. Do not change it.
func (b *Block) Payload() []byte { return b.slice(0, int(b.Length)) }

// slice copies only what does not lie in one piece.
func (b *Block) slice(from, length int) (joined []byte) {
	for _, piece := range b.data {
		skipped := min(from, len(piece))
		from, piece = from-skipped, piece[skipped:]
		if len(joined) == 0 && len(piece) >= length {
			return piece[:length:length]
		}
		joined = append(joined, piece[:min(len(piece), length-len(joined))]...)
	}
	return joined
}

// Chunk makes one chunk, which must not be changed. It gives nil if the payload does not lead to the chunk that was sealed,
// since whoever passed such a chunk on would be taken for the liar.
func (b *Block) Chunk(index int) *Chunk {
	if b.remaker != nil {
		if c := b.remake(index); c != nil {
			return c
		}
	}
	b.coding.Do(b.code)
	if b.tree[1] != b.Root {
		return nil
	}
	return &Chunk{Seal: b.Seal, Index: index, Bytes: b.chunks[index], Path: b.pathOf(index, func(at int) Digest { return b.tree[at] })}
}

func (b *Block) pathOf(index int, node func(at int) Digest) []byte {
	path := make([]byte, 0, b.height()*len(Digest{}))
	for at := len(b.tree)/2 + index; at > 1; at /= 2 {
		beside := node(at ^ 1)
		path = append(path, beside[:]...)
	}
	return path
}

func (b *Block) dataChunk(i int) []byte {
	return b.slice(i*b.chunkBytes(), b.chunkBytes())
}

// code makes the parity and the tree. Most learners never need either.
func (b *Block) code() {
	b.chunks = make([][]byte, b.Total)
	if leaves := b.tree[len(b.tree)/2:][:b.Total]; b.Data == 1 {
		b.repeat(leaves)
	} else {
		b.encode(leaves)
	}
	for at := len(b.tree)/2 - 1; at > 0; at-- {
		b.tree[at] = nodeOf(b.tree[2*at], b.tree[2*at+1])
	}
}

// repeat codes a block that travels whole: each chunk is the payload itself, and so all have one leaf.
func (b *Block) repeat(leaves []Digest) {
	var leaf Digest
	payload := b.Payload()
	if b.hashed == 0 {
		leaf = leafOf(payload)
	} else {
		leaf = leaves[bits.TrailingZeros32(uint32(b.hashed))]
	}
	for i := range b.chunks {
		b.chunks[i], leaves[i] = payload, leaf
	}
}

func (b *Block) encode(leaves []Digest) {
	for i := range b.chunks {
		if b.Parity(i) {
			b.chunks[i] = make([]byte, b.chunkBytes())
		} else {
			b.chunks[i] = b.dataChunk(i)
		}
	}
	must(coderFor(b.Code).Encode(b.chunks))
	h, sums, unhashed := manysha.Get(), new([Count][sha256.Size]byte), b.Chunks()&^b.hashed
	for i := range unhashed.Each {
		h.Add(&sums[i], b.chunks[i])
	}
	h.Done()
	for i := range unhashed.Each {
		leaves[i] = Digest(sums[i][:])
	}
}

var coders sync.Map // by Code, without its Offset

func coderFor(c Code) reedsolomon.Encoder {
	c.Offset = 0
	if coder, ok := coders.Load(c); ok {
		return coder.(reedsolomon.Encoder)
	}
	// A block takes microseconds, so more goroutines would only add wake-ups. The cache would hold thousands of matrices.
	coder, err := reedsolomon.New(int(c.Data), int(c.Total-c.Data), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	must(err)
	coders.Store(c, coder)
	return coder
}

// must is for the library's errors, all of which are about the number or sizes of shards. The decoder has checked those.
func must(err error) {
	if err != nil {
		panic("stripe: " + err.Error())
	}
}
