package stripe

import (
	"math/bits"
	"sync"
)

// remaker makes single chunks of a block that was rebuilt. A relay whose own chunk was not among the first needs just that one,
// and the paths of the others have nearly all of its path. Those paths may be false, so only the seal's root decides.
type remaker struct {
	mu     sync.Mutex
	paths  [Count][]byte // that came with chunks
	heard  Set           // those chunks
	parity [Count][]byte // that has been made
	made   [Count]*Chunk
}

// remake gives nil unless it finds the chunk that the seal names.
func (b *Block) remake(index int) *Chunk {
	r := b.remaker
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.made[index] == nil {
		c := &Chunk{Seal: b.Seal, Index: index, Bytes: b.remakeBytes(index), Path: b.pathOf(index, b.remakeNode)}
		if c.Genuine() {
			r.made[index] = c
		}
	}
	return r.made[index]
}

func (b *Block) remakeBytes(index int) []byte {
	if !b.Parity(index) {
		return b.dataChunk(index)
	}
	if b.remaker.parity[index] == nil {
		shards, required := make([][]byte, b.Total), make([]bool, b.Total)
		for i := range int(b.Data) {
			shards[i] = b.dataChunk(i)
		}
		required[index] = true
		must(coderFor(b.Code).ReconstructSome(shards, required))
		b.remaker.parity[index] = shards[index]
	}
	return b.remaker.parity[index]
}

// remakeNode takes a node from the path of a chunk under its sibling, if one has come.
func (b *Block) remakeNode(at int) Digest {
	leaves, height := len(b.tree)/2, b.height()+1-bits.Len(uint(at))
	beside := Set(1<<(1<<height)-1) << ((at^1)<<height - leaves)
	for chunk := range (beside & b.remaker.heard).Each {
		return Digest(b.remaker.paths[chunk][height*len(Digest{}):])
	}
	switch index := at - leaves; {
	case height > 0:
		return nodeOf(b.remakeNode(2*at), b.remakeNode(2*at+1))
	case index >= int(b.Total):
		return Digest{}
	case b.remaker.made[index] != nil:
		return b.remaker.made[index].leaf
	default:
		return leafOf(b.remakeBytes(index))
	}
}
