package replica

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"tally/internal/replica/rules"
	"tally/verify"
)

// maxChallenges bounds one tree, which goes on growing for as long as no nonce can be sent.
const maxChallenges = 1 << 16

// challenges is the tree that one nonce is made from: readers' challenges, and then a random leaf of the node's.
type challenges struct {
	levels [][]verify.Hash
	// index is that of the entry which held this very nonce, if seen is set. A later nonce passes it without that.
	index uint64
	seen  bool
}

func (c *challenges) add(leaf verify.Hash) (place int) {
	if c.levels == nil {
		c.levels = make([][]verify.Hash, 1)
	}
	c.levels[0] = append(c.levels[0], leaf)
	return len(c.levels[0]) - 1
}

func (c *challenges) size() int {
	if c.levels == nil {
		return 0
	}
	return len(c.levels[0])
}

func (c *challenges) nonce() rules.Nonce {
	var own verify.Hash
	_, _ = rand.Read(own[:]) // It never fails.
	// A snapshot of memory may draw again what its first life has sent through the log.
	binary.BigEndian.PutUint64(own[:], uint64(time.Now().UnixNano()))
	c.add(own)
	level := c.levels[0]
	for len(level) > 1 {
		above := make([]verify.Hash, (len(level)+1)/2)
		for i := range above {
			above[i] = verify.Parent(level, i)
		}
		c.levels, level = append(c.levels, above), above
	}
	return rules.Nonce(level[0][:])
}

func (c *challenges) path(place int) (path []verify.Hash) {
	for height, level := range c.levels {
		if sibling := place>>height ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// Challenge waits for a barrier that depends on a reader's challenge, and returns its index with the proof of that.
func (r *Replica) Challenge(ctx context.Context, challenge [verify.NonceSize]byte) (uint64, verify.BarrierProof, error) {
	for r.haltError() == nil {
		passed, tree, place := r.barriers.join(verify.LeafHash(challenge[:]))
		if place >= maxChallenges {
			return 0, verify.BarrierProof{}, fmt.Errorf("%w: its barriers do not come back through the log", ErrNotReady)
		}
		select {
		case <-passed:
		case <-ctx.Done():
			return 0, verify.BarrierProof{}, fmt.Errorf("the barrier has not come back through the log: %w", context.Cause(ctx))
		}
		if tree.seen {
			record, err := r.store.Record(tree.index)
			return tree.index, verify.BarrierProof{Entry: record.Entry, Place: uint64(place), Leaves: uint64(tree.size()), Path: tree.path(place)}, err
		}
	}
	return 0, verify.BarrierProof{}, r.haltError()
}
