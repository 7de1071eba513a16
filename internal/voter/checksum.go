package voter

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// A command is never without a checksum, and each takes over before the last is checked:
//
//   - its sender's, a part of its leaf, until the batch is hashed (seal.go);
//   - the batch's, which is checked whenever the batch is received, sent again, journaled or applied;
//   - the store's, from the journal on.
//
// A voter that finds a changed batch ends its session, as if it had crashed. The next one has the batch from
// the disk or from a peer. If nobody holds it, no quorum has voted for it, and its clients send their commands again.
var errSpoiled = errors.New("a batch has changed in this voter's memory")

// Checksum is the first eight bytes of an entry's leaf hash. Every voter computes the leaf anyway.
func Checksum(leaf verify.Hash) uint64 { return binary.BigEndian.Uint64(leaf[:]) }

// completed returns a checksum for each entry.
func completed(sums []uint64, entries []verify.Entry) []uint64 {
	if len(sums) == len(entries) && !slices.Contains(sums, 0) {
		return sums
	}
	all := make([]uint64, len(entries))
	copy(all, sums)
	for i, sum := range all {
		if sum == 0 {
			all[i] = Checksum(entries[i].Leaf())
		}
	}
	return all
}

// intact checks the batches that an output would put on the disk, or send again. Their receivers check first copies.
// The store checks what it copies too, but by then it can only stop the node, which costs the voter its key.
func intact(out consensus.Output) bool {
	for _, r := range out.Records {
		if b, ok := r.(*consensus.Batch); ok && b.Spoiled() {
			return false
		}
	}
	return !slices.ContainsFunc(out.Resent, (*consensus.Batch).Spoiled)
}

// spoilageMemory is how long the alarm stays after a batch was found changed, so that a monitor cannot miss it.
const spoilageMemory = 10 * time.Minute

// spoilage is when a batch was last found changed.
type spoilage struct{ at atomic.Pointer[time.Time] }

func (s *spoilage) note() { s.at.Store(new(time.Now())) }

func (s *spoilage) lately() bool {
	at := s.at.Load()
	return at != nil && time.Since(*at) < spoilageMemory
}
