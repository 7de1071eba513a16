package stripe

import (
	"bytes"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// Block is a whole payload, from which any of its chunks can be made. It is safe for concurrent use.
type Block struct {
	Seal
	data []byte // the payload, padded to whole chunks

	coding sync.Once
	hashed Set
	chunks [][]byte
	tree   []Digest // node i has the children 2i and 2i+1, and the leaves fill the second half
}

// Split codes a payload, which it keeps. It completes the seal but for the signature, which the caller sets.
func Split(s Seal, payload []byte) *Block {
	s.Length = uint32(len(payload))
	padding := s.chunkBytes()*int(s.Data) - len(payload)
	b := newBlock(s, append(payload, make([]byte, padding)...))
	b.coding.Do(b.code)
	b.Root = b.tree[1]
	return b
}

// Join rebuilds a block from at least Data different chunks of one seal, which Genuine has accepted.
func Join(chunks []*Chunk) *Block {
	s := chunks[0].Seal
	b, shards := newBlock(s, chunks[0].Bytes), make([][]byte, s.Total)
	for _, c := range chunks {
		shards[c.Index], b.tree[len(b.tree)/2+c.Index], b.hashed = c.Bytes, c.leaf, b.hashed|1<<c.Index
	}
	if s.Data == 1 {
		b.hashed = 1 << chunks[0].Index // Only that one is known to be the payload.
		return b
	}
	// Any chunk keeps the place of a missing one, so that the payload is written once and need not be zeroed first.
	pieces := make([][]byte, s.Data)
	for i := range pieces {
		pieces[i] = shards[i]
		if pieces[i] == nil {
			pieces[i] = chunks[0].Bytes
		}
	}
	b.data = bytes.Join(pieces, nil)
	for i := range pieces {
		if shards[i] == nil {
			shards[i] = b.dataChunk(i)[:0] // The library rebuilds into the room behind an empty slice.
		}
	}
	must(coderFor(s.Code).ReconstructData(shards))
	return b
}

func newBlock(s Seal, data []byte) *Block {
	return &Block{Seal: s, data: data, tree: make([]Digest, 2<<s.height())}
}

// Payload is what was split. Do not change it.
func (b *Block) Payload() []byte { return b.data[:b.Length:b.Length] }

// Chunk makes one chunk. It gives nil if the sealer's chunks were not those of one payload,
// since whoever passed such a chunk on would be taken for the liar.
func (b *Block) Chunk(index int) *Chunk {
	b.coding.Do(b.code)
	if b.tree[1] != b.Root {
		return nil
	}
	c := &Chunk{Seal: b.Seal, Index: index, Bytes: b.chunks[index], Path: make([]byte, 0, b.height()*len(Digest{}))}
	for at := len(b.tree)/2 + index; at > 1; at /= 2 {
		c.Path = append(c.Path, b.tree[at^1][:]...)
	}
	return c
}

func (b *Block) dataChunk(i int) []byte {
	size := b.chunkBytes()
	return b.data[i*size : (i+1)*size : (i+1)*size]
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
	if b.hashed == 0 {
		leaf = leafOf(b.data)
	} else {
		leaf = leaves[bits.TrailingZeros32(uint32(b.hashed))]
	}
	for i := range b.chunks {
		b.chunks[i], leaves[i] = b.data, leaf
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
	for i := range (b.Chunks() &^ b.hashed).Each {
		leaves[i] = leafOf(b.chunks[i])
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
