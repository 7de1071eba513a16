package replica

import (
	"sync"

	"tally/internal/base/cacheline"
	"tally/internal/replica/prefetch"
	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	// Outcomes go to the store at every multiple of earlyEvery, which is where its tiles end.
	earlyEvery = 256
	// With under leastAfter entries left to apply, the block would only wait for that.
	leastAfter = 96
	// headBytes of an entry hold its submitter and a usual command.
	headBytes = 96
	// One entry's head is asked for at each step, well before the machine is shown it. Asked for together, they would fill the processor's queue and hold it up.
	headsAhead = prefetch.Shown + 16
)

var spareOutcomes = sync.Pool{New: func() any { return new(state.Outcomes) }}

// applyBlock returns the outcomes that it has not given early, as they are stored. They are good until the next block.
func (s *instance) applyBlock(b verify.Block, early store.Early) (_ [][]byte, err error) {
	defer s.applier.RescueSteps(&err)
	for _, stored := range s.outcomes {
		spareOutcomes.Put(stored)
	}
	s.outcomes = s.outcomes[:0]
	index, end, outcomes := b.First, b.First+b.Len(), s.moreOutcomes()
	var e verify.Entry
	for n := range b.Runs {
		run := &b.Runs[n]
		for i := range min(headsAhead, run.Len()) {
			fetchHead(run, i)
		}
		command := func(i int) (verify.Kind, []byte) { return run.Kind(i), run.Command(i) }
		for i := range s.lookahead.Over(s.applier.Machine(), run.Len(), command) {
			if i+headsAhead < run.Len() {
				fetchHead(run, i+headsAhead)
			}
			leaf := s.decoder.Decode(&e, run, i)
			s.r.watch.busy.Store(index + 1)
			if err := s.applier.Step(outcomes, index, &e, leaf); err != nil {
				return nil, err
			}
			if err := s.applied(index, &e); err != nil {
				return nil, err
			}
			if index++; index%earlyEvery == 0 && end-index >= leastAfter {
				early(outcomes.Take)
				outcomes = s.moreOutcomes()
			}
		}
	}
	if err := s.applier.AskDue(); err != nil {
		return nil, err
	}
	s.changes.Share(end)
	return outcomes.Take(), nil
}

func fetchHead(run *verify.Run, i int) {
	raw := run.Raw(i)
	cacheline.FetchAll(raw[:min(len(raw), headBytes)])
}

func (s *instance) moreOutcomes() *state.Outcomes {
	s.outcomes = append(s.outcomes, spareOutcomes.Get().(*state.Outcomes))
	return s.outcomes[len(s.outcomes)-1]
}

// apply takes one entry by itself.
func (s *instance) apply(index uint64, e verify.Entry, leaf verify.Hash) ([]byte, error) {
	s.r.watch.busy.Store(index + 1)
	outcome, err := s.applier.Apply(index, e, leaf)
	if err != nil {
		return nil, err
	}
	return outcome, s.applied(index, &e)
}

// applied does what an entry asks of the replica itself.
func (s *instance) applied(index uint64, e *verify.Entry) error {
	s.unreported += entryWork(e)
	switch e.Kind {
	case verify.KindCommand, verify.KindFacts, verify.KindSearch:
		if s.deferred.Load() != 0 {
			s.deferred.Store(0)
		}
	case verify.KindRun:
		s.claimed()
	case verify.KindBarrier:
		s.passed = append(s.passed, s.r.barriers.take(index, e.Command)...)
	case verify.KindCheckpoint:
		return s.checkpoint(index)
	case verify.KindStateHash:
		if v, ok := voteIn(index, *e); ok {
			s.votes = append(s.votes, v)
		}
		return nil
	default:
	}
	if !s.unhashed.Load() && (e.Kind.FromClient() || s.applier.Facts().Switched()) {
		s.unhashed.Store(true)
	}
	return nil
}
