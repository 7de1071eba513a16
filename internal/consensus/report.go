package consensus

import (
	"time"

	"tally/internal/recovery/rollback"
	"tally/verify"
)

// State is what a voter is doing.
type State string

// The states of a voter.
const (
	StateVoting     State = "voting"
	StateCatchingUp State = "catching-up"
	StateUnproven   State = "unproven"  // it is current, and waits for a new generation
	StateCandidate  State = "candidate" // it follows the log, and has never held a seat
	StateRetired    State = "retired"
	StateDisplaced  State = "displaced" // another process was admitted to its seat
	StateStopped    State = "stopped"   // two voters lost data
)

// Counts are totals since the process started.
type Counts struct {
	Certificates, Terms, Hedges, SlowDecisions uint64
	SecondCopies                               uint64 // of batches, passed on or sent again
}

// SeatReport is what a voter knows of one seat's holder.
type SeatReport struct {
	Heard, Proven, Current, Lost bool
	HasNotary, Vouched           bool // as in Status
	Assured                      bool // as in rollback.Guard
	RoundTrip, SyncTime          time.Duration
	ClockAhead                   time.Duration // of this voter's clock
	ClockDoubt                   time.Duration // the most by which that may be wrong
}

// Report is a voter's view, for operators.
type Report struct {
	State      State
	Membership verify.Membership
	Seat       int              // -1 if it holds none
	Leader     int              // or NoLeader
	Key        verify.PublicKey // zero until the mark names it, since a swap may ask for it
	Admitted   bool             // its lane is in the term
	Marked     bool             // as in rollback.Guard
	Term       verify.Term
	Certified  verify.Tail
	Veto       verify.Tail // a witness's, that lies beyond all three disks and so forbids an unattended start; or zero
	Superseded verify.Tail // a witness's, of a later epoch; or zero
	Loss       rollback.Loss
	Unattested bool          // the notaries vouch for all three disks, and no learner has borne them out
	Quiet      time.Duration // since the last certificate
	Latency    time.Duration // from batch to certificate, smoothed
	CutEvery   time.Duration // under load
	Delay      time.Duration // by which its host holds it up
	Falters    bool          // see [policy.Steadiness]
	IDs        int
	Clock      ClockReport
	Seats      [seats]SeatReport
	Counts
}

// Membership is the one that certifies the next slot.
func (c *Core) Membership() verify.Membership { return c.members }

// Leader is the seat that leads the present term, or NoLeader.
func (c *Core) Leader() int { return c.term.plan.Leader }

// Retired reports whether this voter's identity has been swapped out.
func (c *Core) Retired() bool {
	return !c.displaced && !c.seated() && c.used[c.cfg.Identity] && c.base.cluster == c.cluster
}

// Report describes the voter as it is now.
func (c *Core) Report() Report {
	r := Report{
		Membership: c.members, Seat: c.me, Leader: c.term.plan.Leader, Admitted: c.admitted(), Term: c.term.number,
		Certified: c.base.tail, Quiet: c.since(c.progress.at), Latency: c.progress.latency, IDs: c.window.size, Counts: c.counts,
		Clock: c.clockReport(), Loss: c.guard.WeighLoss(), CutEvery: c.paced().Cut,
	}
	if c.seated() {
		r.Delay, r.Falters = c.delayOf(c.me), c.pauses.own.Falters(c.now.Mono)
	}
	if c.journal.started() {
		r.Key = c.key
	}
	if c.voting() && c.guard.HasNotary() {
		if veto := c.guard.Veto(); veto != nil {
			r.Veto = veto.Tail
		}
		r.Unattested = c.guard.AwaitsLearner()
	}
	if later := c.guard.Superseded(); later != nil {
		r.Superseded = later.Tail
	}
	lost := 0
	for i := range r.Seats {
		s := c.statusOf(i)
		if s == nil || !c.seated() {
			continue
		}
		seat := SeatReport{Heard: true, Proven: s.Key == c.members.Seats[i].Key, Current: s.Ready, Lost: s.Lost, HasNotary: s.HasNotary, Vouched: s.Vouched, SyncTime: c.syncTime()}
		seat.Assured = s.Assured || seat.Proven && s.Vouched && !s.Lost
		if i == c.me {
			r.Marked = c.guard.Marked()
		} else {
			seat.RoundTrip, seat.SyncTime = c.roundTrip(c.me, i), s.SyncTime
			seat.ClockAhead, seat.ClockDoubt = c.clockAhead(&c.peers[i])
		}
		r.Seats[i], lost = seat, lost+count(s.Lost && !seat.Proven)
	}
	r.State = c.state(lost)
	return r
}

func (c *Core) state(lost int) State {
	switch {
	case c.Outgrown():
		return StateCatchingUp
	case c.displaced:
		return StateDisplaced
	case c.Retired():
		return StateRetired
	case !c.seated():
		return StateCandidate
	case lost >= 2:
		return StateStopped
	case c.progress.lagging && c.progress.heard:
		return StateCatchingUp
	case !c.proven():
		return StateUnproven
	}
	return StateVoting
}
