package replica

import (
	"time"

	"tally/verify"
)

// claimResend is how long a state hash may go unseen before it is logged again.
const claimResend = 500 * time.Millisecond

// A hash of a large state costs every learner more, so checkpoints come one interval later
// for each bytesPerStretch of it.
const (
	bytesPerStretch = 100 << 20
	maxStretch      = 10
)

// seatDuty is what a seated voter logs for the state machine: checkpoints, and its hash at each.
type seatDuty struct {
	checkpointAt time.Time
	claimedAt    map[verify.Claim]time.Time
}

func (d *seatDuty) perform(r *Replica, s *instance) {
	membership := r.Trust().History().Membership()
	seat, seated := membership.SeatOf(r.cfg.Name)
	if !seated {
		return
	}
	stretch := min(1+s.bytes.Load()/bytesPerStretch, maxStretch)
	// Each seat waits longer than the one before, so that normally only one logs the checkpoint.
	wait := r.cfg.CheckpointEvery * time.Duration(stretch*int64(4+seat)) / 4
	if s.unhashed.Load() && min(time.Since(d.checkpointAt), time.Since(*s.checkpointAt.Load())) >= wait &&
		r.cfg.Log(verify.KindCheckpoint, nil) == nil {
		d.checkpointAt = time.Now()
	}

	s.mu.Lock()
	owed := s.agreement.Owed(membership.Seats[seat].Name)
	s.mu.Unlock()
	claimedAt := make(map[verify.Claim]time.Time, len(owed))
	for _, claim := range owed {
		claimedAt[claim] = d.claimedAt[claim]
		if time.Since(claimedAt[claim]) >= claimResend && r.cfg.Log(verify.KindStateHash, claim.Append(nil)) == nil {
			claimedAt[claim] = time.Now()
		}
	}
	d.claimedAt = claimedAt
}
