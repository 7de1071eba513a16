package voter

import (
	"fmt"
	"slices"
	"time"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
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
	e, waits := v.unstarted.examine(certificates, v.cfg.Replica.Trust().History())
	if s := v.session.Load(); s != nil {
		e = s.examine(certificates)
	} else if !waits {
		return e, fmt.Errorf("%w: it cannot start voting until it has a state, and after a snapshot until the other two have certified an entry", ErrUnavailable)
	}
	e.Keys, e.Notary, e.Elsewhere = v.keys.public(), v.Status().Notary, e.Elsewhere && !e.Proven
	log, size := v.cfg.Replica.Store(), v.cfg.Replica.View().Size
	for i, c := range certificates {
		if c.Size == 0 || c.Size > size || c.Size < log.First() {
			continue
		}
		root, err := log.Root(store.EntryTree, 0, c.Size)
		if err != nil {
			return e, err
		}
		if root != c.Root {
			e.Findings[i] = Differs
		}
	}
	return e, nil
}

func (s *session) examine(certificates []verify.Certificate) Examination {
	for _, c := range certificates {
		s.meet(c)
	}
	e := Examination{Findings: make([]Finding, len(certificates))} // for a session that has just ended
	s.step(func(consensus.Clock) { e = examineCore(s.core, certificates) })
	e.Cause, e.Elsewhere = s.cause, s.voter.home.elsewhere.Load()
	return e
}

func examineCore(core *consensus.Core, certificates []verify.Certificate) Examination {
	e := Examination{Disk: core.Disk(), Epoch: core.Membership().Epoch, Certified: core.Report().Certified, Findings: make([]Finding, len(certificates))}
	for i, c := range certificates {
		if core.Accounts(c.Tail) {
			e.Findings[i] = Accounted
		}
	}
	return e
}

// NotarysCertificate is the newest that was shown at the address of any of this process's notaries, or zero.
func (v *Voter) NotarysCertificate() verify.Certificate { return v.notary.certified() }

// Heed takes a notary's certificate that this voter cannot verify. It vetoes, and records no loss.
func (v *Voter) Heed(c verify.Certificate) {
	if s := v.session.Load(); s != nil {
		s.step(func(consensus.Clock) { s.core.Heed(c) })
	}
}

// Attend takes what learners have shown so far. A new core knows none of it, so the caller repeats itself.
func (v *Voter) Attend(a rollback.Attendance) {
	if s := v.session.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.core.Attend(a)
	}
}

// Foresee takes a verified membership, which the log may not have reached.
func (v *Voter) Foresee(m verify.Membership) {
	if s := v.session.Load(); s != nil {
		s.step(func(consensus.Clock) { s.core.Foresee(m) })
	}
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

// meet journals the loss that a certificate exposes, if it does and is valid. It reports false if the session may have ended before it could.
func (s *session) meet(c verify.Certificate) (recorded bool) {
	s.mu.Lock()
	exposes := s.core.Exposes(c)
	s.mu.Unlock()
	if !exposes || s.voter.cfg.Replica.Trust().History().CheckSignatures(c) != nil {
		return true
	}
	s.hear(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.over()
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

const putBack = "Put back the current disks, or found a successor cluster with `tally successor`."

// supersededCondition is that of a proven voter to which a witness has shown a later epoch.
func supersededCondition(r consensus.Report) condition {
	return condition{"no_quorum", fmt.Sprintf("a notary, a learner or the archive holds a certificate of epoch %d, for %d entries, so this voter takes no part in epoch %d",
		r.Superseded.Epoch, r.Superseded.Size, r.Membership.Epoch), "Let it reach a voter that has that epoch. If none has, the voters have gone back together. " + putBack}
}

// unattestedCondition is that of any voter, proven or not, whose start waits for a learner.
func unattestedCondition(r consensus.Report) condition {
	return condition{"witness_needed", fmt.Sprintf("only the notaries vouch for the voters' disks, and they might have been restored with them, "+
		"so the log waits for a learner that had followed it to within %v of its end, at %s", rollback.NearEnd, time.UnixMilli(r.Certified.Time).UTC().Format(time.RFC3339)),
		"Start a learner that was current then, and let it reach all three voters. The log then goes on by itself. " +
			"If there is none, and " + operatorsWord + ", run `tally resume --never-restored --no-witnesses`."}
}

const operatorsWord = "you are certain that two of the voters' disks were never restored, and that no copy of them has run"

var openLosses = map[rollback.Loss]string{
	rollback.LossUncovered:  "its notary has recorded votes of its lost disk that neither other disk holds",
	rollback.LossUnrecorded: "its notary does not know how far its lost disk had voted",
}

// unprovenCondition says what an unproven voter waits for. Only two proven voters can readmit it without an operator.
func unprovenCondition(r consensus.Report, cause rollback.Cause) condition {
	c := condition{"voter_unproven", "this voter needs a new generation from both other voters", "Bring back both other voters. They readmit this one by themselves."}
	if cause != "" {
		c.detail = fmt.Sprintf("%s, because %s; waiting for %s", c.detail, cause, unfit(r))
	}
	if r.Veto != (verify.Tail{}) {
		c.detail = fmt.Sprintf("%s; a notary, a learner or the archive holds a certificate for %d entries that no voter's disk held, so the voters do not go on", c.detail, r.Veto.Size)
		c.action = "The voters have gone back together. " + putBack
		return c
	}
	if why := openLosses[r.Loss]; why != "" {
		c.detail += "; " + why + ", so the voters do not go on by themselves"
	}
	if own := r.Seats[r.Seat]; own.HasNotary && !own.Vouched && !own.Lost {
		c.detail += "; its notary has no record of its listed key"
	}
	if mayStartUnattended(r) {
		c.action = "Bring back both other voters and their notaries. The three then go on by themselves."
		if own := r.Seats[r.Seat]; own.Vouched && !own.Lost {
			c.action += " If one cannot come back, and the other is running, run `tally resume --never-restored --without SEAT`."
		}
		return c
	}
	for i, seat := range r.Seats {
		if i != r.Seat && seat.Heard && !seat.Proven {
			c.action = "Two voters are unproven, so they cannot readmit each other. If " + operatorsWord + ", run `tally resume --never-restored`."
			return c
		}
	}
	if !r.Seats[r.Seat].Lost {
		c.action += " If one cannot come back, and " + operatorsWord + ", run `tally resume --never-restored --without SEAT`."
	}
	return c
}

// mayStartUnattended reports that nothing that this voter has heard rules out R17.
func mayStartUnattended(r consensus.Report) bool {
	unassured := slices.DeleteFunc(slices.Clone(r.Seats[:]), func(seat consensus.SeatReport) bool { return !seat.Heard || seat.Assured })
	return len(unassured) == 1 && unassured[0].HasNotary && !slices.ContainsFunc(r.Seats[:], func(seat consensus.SeatReport) bool { return !seat.Heard }) ||
		!slices.ContainsFunc(unassured, func(seat consensus.SeatReport) bool { return !seat.Vouched })
}
