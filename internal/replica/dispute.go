package replica

import (
	"fmt"
	"time"

	"tally/verify"
)

const alarmDisputed = "state_disputed"

// dispute is a checkpoint for which seats have logged different hashes, and no two the same. Nobody knows whose state is right.
type dispute struct {
	size  uint64
	since time.Time
	// lasting is set once the third seat has failed to settle it, by a hash of its own or by silence.
	lasting bool
}

func (d *dispute) err() error {
	return fmt.Errorf("%w: the voters' states differ at index %d, and no two agree", ErrNotReady, d.size)
}

// noteDispute follows the agreement. It needs s.mu.
func (s *instance) noteDispute() {
	size, hashes := s.agreement.Disputed()
	switch old := s.dispute.Load(); {
	case hashes == 0:
		s.dispute.Store(nil)
		if old != nil {
			s.r.cfg.Alarms.Clear(alarmDisputed)
		}
	case hashes == verify.Seats:
		s.raiseDispute(size)
	case old == nil || !old.lasting && old.size != size:
		s.dispute.Store(&dispute{size: size, since: time.Now()})
	}
}

// judgeDispute gives up waiting for the third seat.
func (s *instance) judgeDispute(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.dispute.Load(); d != nil && !d.lasting && time.Since(d.since) > patience {
		s.raiseDispute(d.size)
	}
}

func (s *instance) raiseDispute(size uint64) {
	s.dispute.Store(&dispute{size: size, lasting: true})
	s.r.cfg.Alarms.Raise(alarmDisputed, fmt.Sprintf("the voters logged different state hashes at index %d, and no two agree; reads and commands are refused", size),
		"If a voter is down, start it. Otherwise choose the voter whose state is right, and give that state to the others with `tally state adopt`; see docs/state-machines.md.")
}

// CheckCommands says why a voter should take no command now, if there is a reason. None could be given a result.
func (r *Replica) CheckCommands() error {
	if s := r.state.Load(); s != nil {
		if d := s.dispute.Load(); d != nil && d.lasting {
			return d.err()
		}
	}
	return nil
}
