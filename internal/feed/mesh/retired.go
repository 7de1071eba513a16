package mesh

import (
	"context"
	"slices"
	"time"

	"tally/internal/credentials/pki"
	"tally/verify"
)

// Whoever finds two discarded disks of one epoch can certify anything in it. So once a learner knows that an epoch is over,
// it takes that epoch's entries only with a proof that they lead to the newest, or from a voter of the newest (R11).

// Handovers are those that the node knows, from its log or from its peers.
func (n *Node) Handovers() []verify.Handover { return n.history().Handovers() }

// Hear takes handovers that the log may lack, and passes them on. It ignores them unless they prove themselves under those
// that it knows. They may then be of a second history, which an audit will show.
func (n *Node) Hear(handovers ...verify.Handover) {
	n.step(func(now time.Duration) {
		if next, err := n.history().Advance(handovers...); err == nil {
			n.heard.Store(next)
			n.noteLog(now)
		}
	})
}

// epochStart is the index at which the newest membership began. Only a learner that has come so far can prove the entries before it.
func (n *Node) epochStart() uint64 { return startOfNewest(n.history()) }

func startOfNewest(history *verify.History) uint64 {
	eras := history.Eras()
	return eras[len(eras)-1].Start
}

// Doubts reports whether a certificate that came with no proof, from the peer at an address, may be the work of retired keys.
func (n *Node) Doubts(c verify.Certificate, address string, peer pki.Identity) bool {
	history := n.history()
	return n.retired(history, c) && !seated(history, address, peer)
}

// retired is false for the certificate that handed over to the newest membership, and for an epoch that the log has left, which it refuses itself.
func (n *Node) retired(history *verify.History, c verify.Certificate) bool {
	return c.Epoch < history.Membership().Epoch && c.Epoch >= n.cfg.Log.Head().Trust.Era().Membership.Epoch && history.Check(c) != nil
}

// seated goes by the address too, since a readmitted voter's old disk has a credential in its name.
func seated(history *verify.History, address string, peer pki.Identity) bool {
	membership := history.Membership()
	seat, found := membership.SeatOf(peer.Name)
	return found && peer.Roles.Has(pki.Voter) && membership.Seats[seat].Address == address
}

// doubts is Doubts for a parcel that ends in a certificate.
func (l *learner) doubts(p *parcel) bool {
	history := l.history()
	if b := p.sealed; b != nil {
		seats := history.Membership().Seats
		vouched := !p.onTrust && slices.ContainsFunc(seats[:], func(s verify.Seat) bool { return s.Key == b.sealer })
		return !vouched && l.retired(history, p.Certificate)
	}
	k := p.fetched.link
	return l.Doubts(p.Certificate, k.called, k.conn.Peer) && history.CheckPrefix(p.Certificate, p.onward.Proof, p.onward.Certificate) != nil
}

// awaitProof asks the source of a range for the proof that did not come with it, as earlier releases send none unasked.
// The range counts as unanswered meanwhile. A link has only two audits a second answered, so each takes one of its own.
func (l *learner) awaitProof(p *parcel) {
	q := p.fetched
	ctx, cancel := context.WithTimeout(q.link.ctx, partTime)
	defer cancel()
	proved := false
	answered := l.exchange(ctx, q.link.called, []message{audit{p.end}}, func(m message) {
		if t, is := m.(auditReply); is && !proved {
			p.onward = t
			proved = !l.doubts(p)
		}
	})
	l.step(func(now time.Duration) {
		if (proved || answered) && !q.spilt {
			l.takeRange(now, p)
		} else {
			l.takeRefusal(now, q.link, refusal{q.serial})
		}
	})
}

// passOver drops a parcel that is in doubt, to be fetched again. Nobody is accused, since its source may be behind too. The caller holds mu.
func (l *learner) passOver(now time.Duration, p *parcel) {
	if p.onTrust { // Its seal speaks for it only once its chunks are known to be the seal's.
		l.exposeForgers(now, p)
		return
	}
	l.parcels = slices.DeleteFunc(l.parcels, func(other *parcel) bool { return other == p })
	switch q := p.fetched; {
	case q == nil:
		l.spoil(p.sealed)
	case q.epoch < l.history().Membership().Epoch: // Its source may not have known.
		l.policy.Drop(q.Range)
	default:
		l.policy.False(now, q.Range)
	}
}

// onward proves that a certificate of an earlier epoch leads to the log's end. It is nil for any other, or if there is no proof.
func (n *Node) onward(c verify.Certificate) message {
	newest := n.cfg.Log.Head().Certificate
	if c.Epoch >= n.history().Membership().Epoch || c.Size == 0 || c.Size > newest.Size {
		return nil
	}
	root, proof, err := n.cfg.Log.Prove(c.Size, newest.Size)
	if err != nil {
		return nil
	}
	return auditReply{newest, root, proof}
}
