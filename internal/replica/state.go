package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/replica/prefetch"
	"tally/internal/replica/rules"
	"tally/machine"
	"tally/verify"
)

// instance is one machine with its checkpoints. A rebuild or a fetched snapshot replaces all of it,
// so that work still under way for the old machine cannot touch the new one.
type instance struct {
	r         *Replica
	machine   machine.Machine
	lookahead prefetch.Lookahead

	// Guarded by Replica.writing. What apply finds waits here until its entries are stored.
	passed      []barrier
	checkpoints []uint64
	frozen      *frozen
	frozenAt    time.Time
	votes       []vote
	unreported  int64 // work; an atomic addition for each entry would wait for the machine's writes

	retired      atomic.Bool
	hashing      atomic.Bool
	work         atomic.Int64              // since the last snapshot, by entryWork
	bytes        atomic.Int64              // of the machine at the last checkpoint
	deferred     atomic.Uint64             // one more than a checkpoint that is not frozen yet, and that no command has followed
	unhashed     atomic.Bool               // there are clients' entries after the last checkpoint
	checkpointAt atomic.Pointer[time.Time] // when that was applied

	mu        sync.Mutex
	agreement rules.Agreement
	agreed    *verify.StateProof // the newest that matched, with no certificate or proofs yet
	awaited   uint64             // the checkpoint whose snapshot waits to be written
	verdicts  chan rules.Verdict // takes it the first verdict from there on
}

type frozen struct {
	size     uint64
	snapshot machine.Snapshot
	work     int64
}

type vote struct {
	size uint64
	rules.Vote
}

// entryWork estimates what an entry costs to replay and to retain, in bytes.
func entryWork(e verify.Entry) int64 { return int64(max(1024, len(e.Command)+len(e.Attachment))) }

func (s *instance) applyBlock(b verify.Block) [][]byte {
	results := make([][]byte, 0, b.Len())
	for _, run := range b.Runs {
		command := func(i int) (verify.Kind, []byte) { return run.Kind(i), run.Command(i) }
		for i := range s.lookahead.Over(s.machine, run.Len(), command) {
			results = append(results, s.apply(b.First+uint64(len(results)), run.Entry(i)))
		}
	}
	return results
}

// apply returns the entry's result, which is empty unless it is a command.
func (s *instance) apply(index uint64, e verify.Entry) (result []byte) {
	s.unreported += entryWork(e)
	switch e.Kind {
	case verify.KindCommand:
		result = s.machine.Apply(index, e.Submitter, e.Command)
		if s.deferred.Load() != 0 {
			s.deferred.Store(0)
		}
	case verify.KindBarrier:
		s.passed = append(s.passed, s.r.barriers.take(e.Command)...)
	case verify.KindCheckpoint:
		s.checkpoint(index)
	case verify.KindStateHash:
		if claim, err := verify.ParseClaim(e.Command); err == nil {
			s.votes = append(s.votes, vote{claim.Size, rules.Vote{ID: e.ID, Seat: e.Submitter, Index: index, Hash: claim.Hash}})
		}
	case verify.KindOpaque, verify.KindMembership:
	}
	if e.Kind.FromClient() && !s.unhashed.Load() {
		s.unhashed.Store(true)
	}
	return result[:min(len(result), machine.MaxResult)]
}

func (s *instance) checkpoint(index uint64) {
	s.unhashed.Store(false)
	s.checkpointAt.Store(new(time.Now()))
	s.checkpoints = append(s.checkpoints, index)
	s.deferred.Store(index + 1)
	// Checkpoints come this close together only to a node that is catching up, and a frozen state slows its commands.
	if time.Since(s.frozenAt) >= s.r.cfg.CheckpointEvery/2 {
		s.freeze()
	}
}

// freeze takes the deferred checkpoint's snapshot, unless the last hash is still being taken. So a node
// that is catching up passes over checkpoints, which loses nothing: a later hash commits to all that an earlier one does.
func (s *instance) freeze() {
	if s.deferred.Load() != 0 && s.hashing.CompareAndSwap(false, true) {
		s.frozen = &frozen{s.deferred.Swap(0) - 1, s.machine.Snapshot(), s.reportWork()}
		s.frozenAt = time.Now()
		s.bytes.Store(s.frozen.snapshot.Size())
	}
}

func (s *instance) reportWork() int64 {
	total := s.work.Add(s.unreported)
	s.unreported = 0
	return total
}

// freezeLate hashes a checkpoint that came at a busy time, if the machine is still as it was there.
// In an idle log no later one would come, and the last results would stay unproved.
func (s *instance) freezeLate() {
	if s.deferred.Load() == 0 || s.hashing.Load() {
		return
	}
	s.r.writing.Lock()
	defer s.r.writing.Unlock()
	s.r.reading.Lock()
	defer s.r.reading.Unlock()
	if !s.retired.Load() && s.r.haltError() == nil {
		s.freeze()
		s.stored()
	}
}

func (s *instance) takePassed() []barrier {
	passed := s.passed
	s.passed = nil
	return passed
}

// stored acts on the checkpoint and the claims among the entries applied since the last call.
func (s *instance) stored() {
	s.reportWork()
	if s.frozen == nil && len(s.checkpoints) == 0 && len(s.votes) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, size := range s.checkpoints {
		s.agreement.Checkpoint(size)
	}
	if f := s.frozen; f != nil {
		s.r.background.Go(func() { s.hash(f) })
	}
	for _, v := range s.votes {
		// A claim counts only after its checkpoint, as it does for History.CheckState.
		if v.Index > v.size {
			s.settle(s.agreement.Vote(v.size, v.Vote))
		}
	}
	s.reportDispute()
	s.frozen, s.checkpoints, s.votes = nil, s.checkpoints[:0], s.votes[:0]
}

// retire takes the state out of service.
func (s *instance) retire() {
	s.retired.Store(true)
	s.r.state.CompareAndSwap(s, nil)
	s.r.nudge()
}
