package voter

import (
	"fmt"
	"slices"

	"tally/internal/consensus"
	"tally/internal/consensus/rollback"
	"tally/internal/storage/store"
	"tally/verify"
)

// Finding is what a voter's disk says of a witness's certificate.
type Finding int

// The findings.
const (
	Unaccounted Finding = iota // the disk did not hold that slot by itself
	Accounted
	Differs // the log holds other entries there
)

// Examination is what an operator needs to know of a voter before it issues a permit.
type Examination struct {
	consensus.Disk
	Epoch     verify.Epoch
	Certified verify.Tail
	Cause     rollback.Cause     // why it started unproven
	Elsewhere bool               // its last mark may still be on another host
	Keys      []verify.PublicKey // all that the disk holds
	Notary    NotaryStatus
	Findings  []Finding // one for each certificate
}

// Examine holds certificates against the disk. One that exposes a loss of data is recorded as that.
func (v *Voter) Examine(certificates []verify.Certificate) (Examination, error) {
	s := v.session.Load()
	if s == nil {
		return Examination{}, fmt.Errorf("%w: it cannot start voting until the other two have certified an entry", ErrUnavailable)
	}
	e := Examination{Cause: s.cause, Keys: v.keys.public(), Findings: make([]Finding, len(certificates))}
	for _, c := range certificates {
		s.meet(c)
	}
	s.step(func(consensus.Clock) {
		e.Disk, e.Epoch, e.Certified = s.core.Disk(), s.core.Membership().Epoch, s.core.Report().Certified
		for i, c := range certificates {
			if s.core.Accounts(c.Tail) {
				e.Findings[i] = Accounted
			}
		}
	})
	e.Notary = v.Status().Notary
	e.Elsewhere = v.home.elsewhere.Load() && !e.Proven
	size := v.cfg.Replica.View().Size
	for i, c := range certificates {
		if c.Size == 0 || c.Size > size || c.Size < s.store.First() {
			continue
		}
		root, err := s.store.Root(store.EntryTree, 0, c.Size)
		if err != nil {
			return e, err
		}
		if root != c.Root {
			e.Findings[i] = Differs
		}
	}
	return e, nil
}

// Resume takes an operator's permit. A false one can fork the log.
func (v *Voter) Resume(permit consensus.Permit) error {
	return v.ask(func(c *consensus.Core) error { return c.Resume(permit) })
}

// Hear takes a witness's certificate, which the caller has verified. One that exposes a loss of data is recorded as that.
// So is the handover that ended this voter's epoch, since later certificates may bear none of the keys that it knows.
func (v *Voter) Hear(c verify.Certificate, history *verify.History) {
	s := v.session.Load()
	if s == nil {
		return
	}
	s.hear(c)
	own := v.cfg.Replica.Trust().History().Membership().Epoch
	for _, h := range history.Handovers() {
		if h.Certificate.Epoch == own {
			s.hear(h.Certificate)
		}
	}
}

// meet journals the loss that a certificate exposes, if it does and is valid.
func (s *session) meet(c verify.Certificate) {
	s.mu.Lock()
	exposes := s.core.Exposes(c)
	s.mu.Unlock()
	if exposes && s.voter.cfg.Replica.Trust().History().CheckSignatures(c) == nil {
		s.hear(c)
	}
}

func (s *session) hear(c verify.Certificate) {
	var exposes bool
	s.step(func(consensus.Clock) {
		exposes = s.core.Exposes(c)
		s.core.Meet(c)
	})
	if exposes {
		s.voter.cfg.Logger.Warn("a certificate bears this voter's signature on a slot that its disk never held, so that disk has lost data", "size", c.Size)
	}
}

func (s *session) disk() consensus.Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Disk()
}

// unprovenCondition says what an unproven voter waits for. Only two proven voters can readmit it without an operator.
func unprovenCondition(r consensus.Report, cause rollback.Cause) condition {
	c := condition{"voter_unproven", "this voter needs a new generation from both other voters", "Bring back both other voters. They readmit this one by themselves."}
	if cause != "" {
		c.detail = fmt.Sprintf("%s, because %s; waiting for %s", c.detail, cause, unfit(r))
	}
	if r.Veto != (verify.Tail{}) {
		c.detail = fmt.Sprintf("%s; a notary, a learner or the archive holds a certificate for %d entries that no voter's disk held, so the voters do not go on", c.detail, r.Veto.Size)
		c.action = "The voters have gone back together. Put back the current disks, or found a successor cluster with `tally successor`."
		return c
	}
	if mayStartUnattended(r) {
		c.action = "Bring back both other voters and their notaries. The three then go on by themselves."
		if r.Seats[r.Seat].Vouched {
			c.action += " If one cannot come back, and the other is running, run `tally resume --never-restored --without SEAT`."
		}
		return c
	}
	const word = "you are certain that two of the voters' disks were never restored, and that no copy of them has run"
	for i, seat := range r.Seats {
		if i != r.Seat && seat.Heard && !seat.Proven {
			c.action = "Two voters are unproven, so they cannot readmit each other. If " + word + ", run `tally resume --never-restored`."
			return c
		}
	}
	if !r.Seats[r.Seat].Lost {
		c.action += " If one cannot come back, and " + word + ", run `tally resume --never-restored --without SEAT`."
	}
	return c
}

// mayStartUnattended reports that nothing that this voter has heard rules out R17.
func mayStartUnattended(r consensus.Report) bool {
	return !slices.ContainsFunc(r.Seats[:], func(seat consensus.SeatReport) bool { return seat.Heard && !seat.Vouched })
}
