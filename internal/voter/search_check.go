package voter

import (
	"context"

	"tally/internal/consensus"
	"tally/internal/references"
	"tally/verify"
)

// These bound the batches whose searches are being checked late. A further one is dropped, and the core asks for it again.
const (
	maxLateChecks = 256
	maxLateBytes  = 2 * MaxBacklog
)

// undecidedBatch is one whose search could not be repeated at once.
type undecidedBatch struct {
	*consensus.Batch
	from string
}

// batchKey tells copies of one batch from other batches.
type batchKey struct {
	boot   consensus.Boot
	number uint64
	sum    consensus.Checksum
}

func (b undecidedBatch) key() batchKey { return batchKey{b.Boot, b.Number, b.Sum} }

// searchPasses reports whether the core may have a message now. It gets a batch only once two voters have made its search,
// and votes for no batch that it lacks (R1). One of any two signers is not the maker, so that holds for every search in the log.
func (v *Voter) searchPasses(from string, m consensus.Message) bool {
	b, isBatch := m.(*consensus.Batch)
	if !isBatch || v.cfg.Searcher == nil || b.Run.Len() == 0 || b.Run.Kind(0) != verify.KindSearch || b.Spoiled() {
		return true
	}
	verdict := v.cfg.Searcher.Check(b.Run.Entry(0))
	if verdict == references.Undecided {
		select {
		case v.undecided <- undecidedBatch{b, from}:
		default:
		}
	}
	return verdict == references.Passed
}

// keepChecking finishes the checks that would have held up a link. To the core such a batch has only been long on its way.
func (s *session) keepChecking(ctx context.Context) error {
	underWay, bytes, ended := map[batchKey]bool{}, 0, make(chan undecidedBatch, maxLateChecks)
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-ended:
			delete(underWay, b.key())
			bytes -= len(b.Run.Bytes())
		case b := <-s.voter.undecided:
			if underWay[b.key()] || len(underWay) == maxLateChecks || bytes > maxLateBytes {
				continue
			}
			underWay[b.key()], bytes = true, bytes+len(b.Run.Bytes())
			go func() { // The session's end does not wait for a disk that hangs.
				if s.voter.cfg.Searcher.CheckLate(ctx, b.Run.Entry(0)) == references.Passed {
					s.step(func(now consensus.Clock) { s.core.Receive(now, b.from, b.Batch) })
				}
				ended <- b
			}()
		}
	}
}
