package verify

import (
	"bytes"
	"fmt"
	"slices"
)

// NonceSize is the length of each nonce in a barrier entry, and of a reader's challenge.
const NonceSize = 16

// BarrierProof shows that an entry was made after a challenge was chosen. A node gathers its readers'
// challenges in a tree, and its nonce is the start of the root. So many readers add no more to the log than one.
type BarrierProof struct {
	Entry Entry
	// Place and Path put the challenge in the tree, which has Leaves leaves.
	Place, Leaves uint64
	Path          []Hash
}

// Check returns nil if the entry depends on the challenge. The caller checks that the entry is in the log.
func (p BarrierProof) Check(challenge [NonceSize]byte) error {
	root, ok := climb(LeafHash(challenge[:]), p.Place, p.Leaves-1, p.Path, nil)
	if ok && p.Place < p.Leaves && p.Entry.Kind == KindBarrier {
		for nonce := range slices.Chunk(p.Entry.Command, NonceSize) {
			if bytes.Equal(nonce, root[:NonceSize]) {
				return nil
			}
		}
	}
	return fmt.Errorf("the barrier is not this read's: it %w", ErrProof)
}
