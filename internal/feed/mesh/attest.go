package mesh

import (
	"errors"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/stripe"
	"tally/verify"
)

const (
	// A voter tells the others its rows and results every rowsEvery, and its results alone every resultsEvery if they ask.
	// A row that changes twice in that time is hashed once, and neighbours share the nodes above them.
	// So a voter for which that takes over a rowsShare of the time waits up to twice as long.
	rowsEvery    = 16 * time.Millisecond
	rowsShare    = 4
	resultsEvery = 2 * time.Millisecond
	// attestedStripes is how many of a learner's parents send it attestations, so that two may fail.
	attestedStripes = 3
)

// Attester is the node's part in the voters' agreement on what the log's entries did.
type Attester interface {
	// Attests reports whether the rules in force have attestations. Earlier builds know none of their messages. It must not block.
	Attests() bool
	// HearAttestation takes one whose signatures have been checked.
	HearAttestation(verify.Attestation)

	// The rest is for a voter.

	// Endorse signs the results at a size that the log has reached, and perhaps the rows.
	Endorse(size uint64, rows bool) (verify.Statement, verify.Endorsement, bool)
	// AwaitsResults reports whether a client has lately had to wait for an attestation of results. It must not block.
	AwaitsResults() bool
	// HearVoter takes what Endorse gave to the voter that holds the endorsement's seat.
	HearVoter(s verify.Statement, by verify.Endorsement, rows bool)
	// Attestation is the newest for the learners, and NextAttested is closed when there may be another.
	Attestation() (verify.Attestation, bool)
	NextAttested() <-chan struct{}
}

// endorse tells the other voters what this one has made of the log, whenever that grows or a link to one opens.
func (s *sealer) endorse(rows bool, every time.Duration) {
	var told verify.Statement
	var opened uint64
	var began time.Duration
	retry := time.NewTimer(0)
	for s.ctx.Err() == nil {
		head, links := s.cfg.Log.Head(), s.opened.Load()
		var asked <-chan struct{}
		if !rows && !s.resultsWanted() {
			head.Next, asked = nil, s.askedForResults
		} else if head.Size != told.Size || links != opened {
			size, onBeat := head.Size, false
			if rows && links == opened {
				size, onBeat = s.awaitBeat(told.Size, began+2*every)
			}
			began = s.now()
			if statement, by, ok := s.cfg.Log.Endorse(size, rows); ok {
				told, opened = statement, links
				s.tellEndorsed(endorsed{rows, statement, by})
			}
			took := s.now() - began
			rest := min(max(every, rowsShare*took), 2*every)
			if onBeat { // So the next is not missed, and one that was late does not make all later ones so.
				rest -= every / 2
			}
			wait.Sleep(s.ctx, rest-took)
			if onBeat { // The log may have grown past the beat, and then stood still.
				continue
			}
		}
		retry.Reset(restTime)
		select {
		case <-head.Next:
		case <-asked:
		case <-retry.C:
		case <-s.ctx.Done():
		}
	}
}

// tellEndorsed uses the newest link with each voter, whichever end opened it. One that has restarted calls at once,
// while this one may be pausing between dials, or holding a link that is dead.
func (s *sealer) tellEndorsed(m endorsed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for place, seat := range s.history().Membership().Seats {
		if !m.Rows && !s.wantsResults(place) {
			continue
		}
		l := s.linkTo(seat.Address)
		if theirs := s.voterCallers[seat.Identity]; theirs != nil && theirs.ctx.Err() == nil && (l == nil || theirs.openedAt > l.openedAt) {
			l = theirs
		}
		if l != nil && l.voter() && l.name() == seat.Identity {
			l.send(m)
		}
	}
}

// greet takes note of a voter's lasting link, which shows itself by its first statement. Its others are for one question each.
// The caller holds mu.
func (s *sealer) greet(l *link) {
	if l.called == "" && s.voterCallers[l.name()] != l {
		s.voterCallers[l.name()] = l
		s.opened.Add(1)
	}
}

// hearEndorsed ignores a voter that has no seat, as far as this one knows.
func (s *sealer) hearEndorsed(l *link, m endorsed) error {
	if !l.voter() {
		return unexpected(m)
	}
	if seat, seated := s.history().Membership().SeatOf(l.name()); seated && seat == int(m.By.Seat) {
		s.cfg.Log.HearVoter(m.Statement, m.By, m.Rows)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.greet(l)
		if s.haste.Hear(s.now(), seat, m.Statement, s.cfg.Log.AwaitsResults() && s.asksForResults()) {
			l.send(awaitResults{})
		}
	}
	return nil
}

// asksForResults is false while a voter may be of a build that neither asks nor understands being asked.
func (s *sealer) asksForResults() bool { return s.cfg.Log.Rules() >= verify.SixthRules }

func (s *sealer) hearAwaitResults(l *link, m awaitResults) error {
	if !l.voter() {
		return unexpected(m)
	}
	if seat, seated := s.history().Membership().SeatOf(l.name()); seated {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.haste.Asked(s.now(), seat)
		wait.Nudge(s.askedForResults)
	}
	return nil
}

// wantsResults needs mu.
func (s *sealer) wantsResults(seat int) bool {
	return !s.asksForResults() || s.haste.Wants(s.now(), seat)
}

func (s *sealer) resultsWanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for seat := range verify.Seats {
		if s.wantsResults(seat) {
			return true
		}
	}
	return false
}

// publish sends the learners an attestation for about each rowsEvery or each block, whichever is longer, while this voter seals and any of them asks.
func (s *sealer) publish() {
	retry := time.NewTimer(0)
	for s.ctx.Err() == nil {
		next := s.cfg.Log.NextAttested()
		s.mu.Lock()
		wanted := s.sealing && len(s.attestees) > 0
		last, _ := s.turn.Last()
		period := max(rowsEvery, last.Period, s.rest*4/3)
		s.mu.Unlock()
		if began := s.now(); !wanted {
			next = nil
		} else if a, ok := s.cfg.Log.Attestation(); ok && s.relay(a) {
			// A little less than the other voters' pace, so that the next is sent as it arrives.
			wait.Sleep(s.ctx, period*3/4-(s.now()-began))
			continue
		}
		retry.Reset(restTime)
		select {
		case <-next:
		case <-s.attesting:
		case <-retry.C:
		case <-s.ctx.Done():
		}
	}
}

// isNews reports whether an attestation is later than the last that this node has relayed.
func (n *Node) isNews(a verify.Attestation) bool {
	last := n.attestation.Load()
	return last == nil || a.After(last.Statement)
}

// relay has the writers of the children that ask for attestations send one, unless it is no news. A slow child gets only the newest.
func (n *Node) relay(a verify.Attestation) (news bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.isNews(a) {
		return false
	}
	n.attestation.Store(&attestation{a})
	for l := range n.attestees {
		wait.Nudge(l.wake)
	}
	return true
}

// setAttestee needs mu.
func (n *Node) setAttestee(l *link, wanted bool) {
	l.attestee.Store(wanted)
	if !wanted {
		delete(n.attestees, l)
		return
	}
	n.attestees[l] = struct{}{}
	wait.Nudge(l.wake)
	wait.Nudge(n.attesting)
}

// takeAttestation passes one on before the log has reached it, as a chunk is.
func (l *learner) takeAttestation(m attestation) error {
	if !l.isNews(m.Attestation) {
		return nil
	}
	switch err := l.history().CheckAttestation(m.Attestation); {
	case errors.Is(err, verify.ErrOldEpoch), errors.Is(err, verify.ErrUnknownEpoch):
	case err != nil:
		return forged(err)
	case l.relay(m.Attestation):
		l.cfg.Log.HearAttestation(m.Attestation)
	}
	return nil
}

// askForAttestations asks the voters that feed this learner, its lifeline, and the sources of a few stripes.
// One of those is its own, whose tree leads to the voters, and a sparse forest uses them all. The caller holds mu.
func (l *learner) askForAttestations(c *call) {
	k := c.link
	if k == nil {
		return
	}
	var stripes stripe.Set
	for i := range attestedStripes {
		stripes |= 1 << ((l.position.Home + 4*i) % stripe.Count)
	}
	s := c.subscription
	usual := !l.position.Listed || k.voter() || k.called == l.policy.Status().Lifeline
	for i, source := range l.position.Sources {
		usual = usual || stripes.Has(i) && source.Parent == k.called
	}
	wanted := l.attests && (s.Stripes&stripes != 0 || s.Watch && usual || s.Stripes != 0 && k.voter())
	if wanted != k.attestor {
		k.attestor = wanted
		k.send(attend(wanted))
	}
}

// reviewAttestors follows a change of the rules or of the learner's place. The caller holds mu.
func (l *learner) reviewAttestors() {
	l.attests = l.cfg.Log.Attests()
	for _, c := range l.calls {
		l.askForAttestations(c)
	}
}
