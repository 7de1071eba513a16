package stripe

import (
	"crypto/sha256"
	"math/bits"

	"tally/internal/base/wire"
)

// Digest is half a SHA-256. A relay needs a second preimage to cheat, for which 128 bits are plenty,
// and whole hashes would add a percent to every chunk on a narrow link.
type Digest [16]byte

// Chunk is one stripe's share of a block, with all that is needed to check it.
type Chunk struct {
	Seal
	Index int
	Path  []byte // the digests beside the way from its leaf to the seal's root
	Bytes []byte

	leaf    Digest // set by Genuine
	genuine bool
}

// Genuine reports whether the chunk is the one that its seal names. It does not check the seal.
func (c *Chunk) Genuine() bool {
	c.leaf = leafOf(c.Bytes)
	at := c.leaf
	for height := range c.height() {
		if beside := Digest(c.Path[height*len(at):]); c.Index>>height&1 == 0 {
			at = nodeOf(at, beside)
		} else {
			at = nodeOf(beside, at)
		}
	}
	c.genuine = at == c.Root
	return c.genuine
}

// Append appends the chunk's encoding.
func (c *Chunk) Append(w *wire.Writer) {
	c.Seal.Append(w)
	w.U8(uint8(c.Index))
	w.Raw(c.Path)
	w.Raw(c.Bytes)
}

// ReadChunk decodes what Append wrote. The chunk shares the reader's memory.
func ReadChunk(r *wire.Reader) *Chunk {
	c := &Chunk{Seal: ReadSeal(r)}
	if r.Err() == nil {
		c.Index = int(r.Below(c.Total))
		c.Path = r.Raw(c.height() * len(Digest{}))
		c.Bytes = r.Raw(c.chunkBytes())
	}
	return c
}

// height is that of the tree over the chunks. The seal fixes it, so a leaf cannot pass for a node.
func (c Code) height() int { return bits.Len8(c.Total - 1) }

func leafOf(chunk []byte) Digest {
	sum := sha256.Sum256(chunk)
	return Digest(sum[:])
}

func nodeOf(left, right Digest) Digest {
	var both [2 * len(left)]byte
	copy(both[copy(both[:], left[:]):], right[:])
	return leafOf(both[:])
}
