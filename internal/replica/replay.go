package replica

import (
	"bytes"
	"context"
	"errors"

	"tally/internal/base/pipeline"
	"tally/internal/replica/rules"
	"tally/internal/storage/store"
	"tally/verify"
)

// How a replay ends at the newest agreed state, if it has given other results than are stored. Either way it has changed none.
var (
	errResultsDiffer = errors.New("the replay gives the agreed state, so the stored results are wrong")
	errMismatch      = errors.New("the replay does not give the agreed state")
)

// maxCorrections bounds the results that a replay holds before it rewrites them.
const maxCorrections = 1 << 18

// replay applies stored entries. It hashes no checkpoint before the newest whose hash counts, and never passes over
// that one. It corrects the stored results from the first that differs; but before that checkpoint they are
// proved, so there it does that only once an earlier replay has ended in errResultsDiffer.
func (s *instance) replay(from, to uint64, mayCorrect bool) error {
	target, votes, err := s.r.newestCounted(from, to)
	if err != nil {
		return err
	}
	s.firstHashed = target
	var corrected [][]byte
	var own *verify.Frontier // of the results, from the first difference that may not be corrected
	return s.readAhead(from, to, func(index uint64, record hashedRecord) error {
		if own != nil && index == target {
			return s.judgeResults(*own, votes)
		}
		result, err := s.apply(index, record.Entry, record.leaf)
		s.r.watch.busy.Store(0)
		switch {
		case err != nil:
			return err
		case own != nil:
			own.Push(verify.OutcomeLeaf(result))
		case len(corrected) == 0 && bytes.Equal(result, record.Result):
		case index >= target || mayCorrect:
			corrected = append(corrected, result)
		default:
			trees, err := s.r.store.Anchor(index)
			if err != nil {
				return err
			}
			own = new(trees.Results.Clone())
			own.Push(verify.OutcomeLeaf(result))
		}
		if n := uint64(len(corrected)); n > 0 && (n == maxCorrections || s.frozen != nil || index+1 == to) {
			if err := s.r.store.ReplaceResults(index+1-n, corrected); err != nil {
				return err
			}
			corrected = nil
		}
		s.stored()
		return nil
	})
}

// judgeResults compares the machine, which stands at a checkpoint, and the results that it gave with the hash that counts there.
func (s *instance) judgeResults(results verify.Frontier, votes [2]rules.Vote) error {
	trees, err := s.r.store.Anchor(results.Size())
	if err != nil {
		return err
	}
	frozen := s.r.watch.call(stateCall, "Snapshot", 1)
	c, err := s.applier.Freeze(results.Size())
	if frozen(); err != nil {
		return err
	}
	defer c.Release()
	v := rules.Verdict{Votes: votes}
	if _, v.Own, err = s.describeWith(trees.Entries, results, c); err != nil {
		return err
	}
	if v.Match() {
		return errResultsDiffer
	}
	s.reject(v)
	return errMismatch
}

// newestCounted finds the last checkpoint in a stretch of the stored log whose hash counts, or else gives from.
// It reads from the end, and so usually only the last second or two.
func (r *Replica) newestCounted(from, to uint64) (size uint64, votes [2]rules.Vote, _ error) {
	var checkpoints []uint64
	var claims []vote
	for step := uint64(4096); to > from; step *= 2 {
		start := to - min(step, to-from)
		var earlier []uint64
		var earlierClaims []vote
		err := r.store.Records(start, to, func(index uint64, record store.Record) error {
			if record.Entry.Kind == verify.KindCheckpoint {
				earlier = append(earlier, index)
			} else if v, ok := voteIn(index, record.Entry); ok {
				earlierClaims = append(earlierClaims, v)
			}
			return nil
		})
		if err != nil {
			return 0, votes, err
		}
		checkpoints, claims, to = append(earlier, checkpoints...), append(earlierClaims, claims...), start
		var agreement rules.Agreement
		next := checkpoints
		for _, v := range claims {
			for ; len(next) > 0 && next[0] < v.Index; next = next[1:] {
				agreement.Checkpoint(next[0])
			}
			agreement.Vote(v.size, v.Vote)
		}
		if size, votes, found := agreement.Counted(); found {
			return size, votes, nil
		}
	}
	return from, votes, nil
}

// readAheadWork is how much readAhead passes on at a time, by entryWork.
const readAheadWork = 4 << 20

// readAhead is the store's Records with the reading on a goroutine of its own. It costs about as much as applying does.
func (s *instance) readAhead(from, to uint64, yield func(uint64, hashedRecord) error) error {
	index := from
	for batch, err := range pipeline.Ahead(context.Background(), s.batches(from, to)) {
		if err != nil {
			return err
		}
		command := func(i int) (verify.Kind, []byte) { return batch[i].Entry.Kind, batch[i].Entry.Command }
		s.r.watch.busy.Store(index + 1) // for Prefetch
		for i := range s.lookahead.Over(s.applier.Machine(), len(batch), command) {
			s.r.watch.busy.Store(0)
			if s.r.life.Err() != nil {
				return errClosing
			}
			if err := yield(index, batch[i]); err != nil {
				return err
			}
			index++
			s.r.watch.busy.Store(index + 1)
		}
		s.r.watch.busy.Store(0)
	}
	return nil
}

type hashedRecord struct {
	store.Record
	leaf verify.Hash
}

var errUnwanted = errors.New("the replay has ended")

func (s *instance) batches(from, to uint64) pipeline.Job[[]hashedRecord] {
	return func(yield func([]hashedRecord, error) bool) {
		var batch []hashedRecord
		var work int64
		err := s.r.store.Records(from, to, func(index uint64, record store.Record) error {
			leaf, err := s.r.leafOf(index, &record.Entry)
			if err != nil {
				return err
			}
			batch = append(batch, hashedRecord{record, leaf})
			work += entryWork(&record.Entry)
			if work < readAheadWork && index+1 < to {
				return nil
			}
			if !yield(batch, nil) {
				return errUnwanted
			}
			batch, work = make([]hashedRecord, 0, len(batch)), 0
			return nil
		})
		if err != nil && !errors.Is(err, errUnwanted) {
			yield(nil, err)
		}
	}
}

// leafOf takes a leaf from the store's index, if the entry is in the store. To look up one from the archive costs far more than to hash it.
func (r *Replica) leafOf(index uint64, e *verify.Entry) (verify.Hash, error) {
	if index < r.store.First() {
		return e.Leaf(), nil
	}
	return r.store.Leaf(index)
}
