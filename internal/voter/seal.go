package voter

import (
	"time"

	"tally/internal/consensus"
	"tally/internal/hashing"
	"tally/verify"
)

// tend makes a batch if one is due, and runs the core in any case.
func (s *session) tend() {
	s.sealing.Lock()
	s.sealIfDue()
}

// sealIfDue is tend for a caller that has taken sealing, which it releases. The hashing stays outside the core's lock.
func (s *session) sealIfDue() {
	ready, windowFull := s.voter.intake.ready(time.Since(s.voter.started))
	if !ready {
		s.sealing.Unlock()
		s.post(func(consensus.Clock) {})
		return
	}
	defer s.sealing.Unlock()
	s.submit(s.voter.sealSearched(s.voter.intake.take()), windowFull)
}

// submit gives the core a batch. It needs sealing.
func (s *session) submit(b sealed, windowFull bool) {
	if windowFull {
		s.mu.Lock()
		refused := b.judge(func(i int) error { return s.roomFor(b.run, i) })
		s.mu.Unlock()
		b.leaveOut(refused)
	}
	lost := s.lostBatches.Load()
	b.refuseFollowers()
	unnumbered, taken := consensus.NewBatch(b.run, b.sum), false
	s.step(func(now consensus.Clock) {
		if b.run.Len() == 0 || s.lostBatches.Load() != lost { // Its commands may be behind one that was lost since.
			return
		}
		if batch := s.core.Submit(now, unnumbered); batch != nil {
			s.batches[batch], taken = b.parcel, true
			s.timeline.sealed(batch, s.voter.trip(b.parcel))
		}
	})
	if !taken {
		s.voter.intake.fail(b.parcel, ErrUnavailable)
	}
}

func (s *session) roomFor(run verify.Run, i int) error {
	if run.Kind(i).FromClient() && s.core.NeedsRoom(run.ID(i)) {
		return ErrWindowFull
	}
	return nil
}

// sealed is a batch in the making.
type sealed struct {
	parcel
	run  verify.Run
	sum  consensus.Checksum
	sums []uint64 // the senders', for each entry of run
}

// seal hashes entries, and leaves out those that do not match their senders' checksums.
func (b *sealed) seal(raw []byte, sums []uint64) {
	var err error
	b.sum, b.sums = consensus.ChecksumOf(raw), sums
	b.run, err = hashing.ParseRun(raw)
	if err != nil || b.run.Len() != len(sums) {
		// Every entry was checked as it came in, so a length has changed since.
		b.run = verify.Run{}
		return
	}
	b.leaveOut(b.judge(func(i int) error {
		if Checksum(b.run.Leaf(i)) != sums[i] {
			return ErrChecksum
		}
		return nil
	}))
}

// judge returns the verdict on each entry of the run, or nil if all may stay.
func (b *sealed) judge(verdict func(i int) error) (refused []error) {
	for i := range b.run.Len() {
		if err := verdict(i); err != nil {
			if refused == nil {
				refused = make([]error, b.run.Len())
			}
			refused[i] = err
		}
	}
	return refused
}

// leaveOut makes the run again without the refused entries.
func (b *sealed) leaveOut(refused []error) {
	if refused == nil {
		return
	}
	if b.refused == nil {
		b.refused = make([]error, len(refused))
	}
	var raw []byte
	var sums []uint64
	i := 0
	for place, earlier := range b.refused {
		if earlier != nil {
			continue
		}
		b.refused[place] = refused[i]
		if refused[i] == nil {
			raw, sums = append(raw, b.run.Raw(i)...), append(sums, b.sums[i])
		}
		i++
	}
	b.seal(raw, sums)
}
