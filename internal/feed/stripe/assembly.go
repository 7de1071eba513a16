package stripe

import "slices"

// Assembly gathers one block's chunks, each straight into its place in the payload.
type Assembly struct {
	block  *Block
	chunks []*Chunk // by index
}

// NewAssembly has room for the payload of a seal.
func NewAssembly(s Seal) *Assembly {
	return &Assembly{newBlock(s, make([]byte, s.chunkBytes()*int(s.Data))), make([]*Chunk, s.Total)}
}

// Add returns its own copy of a chunk of that seal, or nil if it has one. It must get no more than Data of them.
// If it is given one that Genuine has not accepted, the payload may be false.
func (a *Assembly) Add(c *Chunk) *Chunk {
	if a.chunks[c.Index] != nil {
		return nil
	}
	b, own := a.block, *c
	own.Path = slices.Clone(c.Path)
	switch {
	case b.Data == 1:
		own.Bytes = append(b.dataChunk(0)[:0], c.Bytes...)
	case b.Parity(c.Index):
		own.Bytes = slices.Clone(c.Bytes)
	default:
		own.Bytes = append(b.dataChunk(c.Index)[:0], c.Bytes...)
	}
	if c.genuine {
		b.tree[len(b.tree)/2+c.Index], b.hashed = c.leaf, b.hashed|1<<c.Index
	}
	a.chunks[c.Index] = &own
	return &own
}

// Join rebuilds the block, once Data chunks have been added.
func (a *Assembly) Join() *Block {
	b := a.block
	if b.Data == 1 {
		return b
	}
	shards := make([][]byte, b.Total)
	b.remaker = new(remaker)
	for i, c := range a.chunks {
		if c != nil {
			shards[i], b.remaker.paths[i], b.remaker.heard = c.Bytes, c.Path, b.remaker.heard|1<<i
		} else if !b.Parity(i) {
			shards[i] = b.dataChunk(i)[:0] // The library rebuilds into the room behind an empty slice.
		}
	}
	must(coderFor(b.Code).ReconstructData(shards))
	return b
}
