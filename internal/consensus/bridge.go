package consensus

import (
	"crypto/sha256"
	"slices"
	"time"

	"tally/internal/consensus/position"
	"tally/verify"
)

// A vote needs the log's end and its recent ids, and none of its entries. So while the log stands for want of a voter that is far behind,
// a peer gives it just those: a bridge. It votes from there at once, and its commits wait until the feed has filled the gap (R19).

const (
	idsInPart = 1 << 16
	// A voter that lacks more ids copies the log until it does not, since a bridge is held in memory and journaled whole.
	maxBridgeParts = 64
)

// NeedBridge asks for a bridge from a log of so many entries.
type NeedBridge struct{ From uint64 }

// Bridge is one part of what takes a core from a log of From entries to a certificate. It is a message and a journal record.
type Bridge struct {
	From        uint64
	Certificate verify.Certificate
	Order       []byte
	Peaks       []verify.Hash // of the Merkle tree
	Part, Parts uint8
	IDs         []LoggedID // those in between that are still remembered
}

// LoggedID is a client's id, and where the log has it.
type LoggedID struct {
	ID    verify.ID
	Index uint64
}

// bridges are those that this voter is getting, and has crossed.
type bridges struct {
	coming   []*Bridge            // the first parts of one
	replayed [][]*Bridge          // whole ones from the journal, until the log has reached their starts
	gaps     []verify.Certificate // the ends of those that the log has not yet passed
	askedAt  time.Duration
	full     bool // see [Core.NoteFull]
}

// HasGap reports that the log lacks entries before the slots that this voter votes in.
func (c *Core) HasGap() bool { return len(c.bridges.gaps) > 0 }

// NoteFull says whether no more commits may wait. The caller must keep running a core that HasGap,
// since the gap's only source may need a certificate from it. That core then stops voting by itself.
func (c *Core) NoteFull(full bool) { c.bridges.full = full }

// askForBridge goes to a peer that is furthest on, and stands still.
func (c *Core) askForBridge() {
	if !c.progress.following || !c.mayCross() || c.since(c.bridges.askedAt) < c.cfg.Timing.Patience {
		return
	}
	for seat := range c.peers {
		p := &c.peers[seat]
		ahead := c.base.order.next.Before(p.status.Certified) && !p.status.Certified.Before(c.progress.furthest)
		if seat != c.me && ahead && c.fresh(seat) && p.statusAt-p.movedAt > c.cfg.Timing.Lagging() {
			c.bridges.askedAt = c.now.Mono
			c.send(c.members.Seats[seat].Identity, NeedBridge{c.base.tail.Size})
			return
		}
	}
}

// mayCross leaves out a voter that may have lost data, which must hold the log before it is readmitted.
func (c *Core) mayCross() bool {
	return c.sixthRules && c.voting() && c.proven() && !c.foresees() && c.guard.Superseded() == nil
}

// sendBridge answers only while the log waits for the asker, since voting takes time from its copying.
// The other two must hold all that the asker passes over, so neither may have a gap, and this voter's end must be durable.
func (c *Core) sendBridge(seat int, m NeedBridge) {
	if !c.voting() || seat == c.me || c.proof.Cluster != c.cluster || c.proof.Epoch != c.members.Epoch || m.From > c.proof.Size {
		return
	}
	p, other, timing := &c.peers[seat], third(c.me, seat), c.cfg.Timing
	wait := timing.Stuck()
	if s := c.statusOf(other); s == nil || s.Key != c.members.Seats[other].Key {
		wait = timing.Fresh()
	}
	if c.since(c.progress.at) < wait || c.since(p.bridgedAt) < timing.Keep || c.HasGap() || c.peers[other].mayLack != (Position{}) {
		return
	}
	p.bridgedAt = c.now.Mono
	ids, all := c.window.between(m.From, c.proof.Size, maxBridgeParts*idsInPart)
	if !all {
		return
	}
	p.mayLack = c.base.order.next
	part := Bridge{From: m.From, Certificate: c.proof, Order: c.base.order.encode(), Peaks: c.base.frontier.Peaks(), Parts: uint8(max(1, (len(ids)+idsInPart-1)/idsInPart))}
	for ; part.Part < part.Parts; part.Part++ {
		n := min(len(ids), idsInPart)
		part.IDs, ids = ids[:n], ids[n:]
		c.promise(c.members.Seats[seat].Identity, new(part))
	}
}

// gather returns all the parts of a bridge with its last.
func (b *bridges) gather(m *Bridge) (whole []*Bridge) {
	if m.Part == 0 {
		b.coming = nil
	} else if int(m.Part) != len(b.coming) || m.From != b.coming[0].From || m.Certificate != b.coming[0].Certificate || m.Parts != b.coming[0].Parts {
		return nil
	}
	if b.coming = append(b.coming, m); len(b.coming) == int(m.Parts) {
		whole, b.coming = b.coming, nil
	}
	return whole
}

// takeBridge refuses a certificate that this voter has signed. It has those slots in its journal, and the third voter may lack them.
func (c *Core) takeBridge(m *Bridge) {
	c.bridges.askedAt = c.now.Mono
	parts := c.bridges.gather(m)
	if parts == nil || !c.mayCross() || slices.ContainsFunc(m.Certificate.Signatures[:], func(s verify.Signature) bool { return int(s.Seat) == c.me }) {
		return
	}
	if end := c.farEnd(m); end != nil {
		for _, part := range parts {
			c.write(part)
		}
		c.cross(parts, end)
	}
}

// farEnd returns nil unless a bridge leads on from the base, within its epoch, to a tree and an order that its certificate names.
func (c *Core) farEnd(m *Bridge) *link {
	tail := m.Certificate.Tail
	frontier, err := verify.NewFrontier(tail.Size, m.Peaks)
	if err != nil || frontier.Root() != tail.Root || sha256.Sum256(m.Order) != tail.Chain {
		return nil
	}
	order, err := parseOrder(m.Order)
	if err != nil || tail.Cluster != c.base.cluster || tail.Epoch != c.base.members.Epoch || position.Of(tail).Before(c.base.order.next) ||
		m.From > c.base.tail.Size || tail.Size < c.base.tail.Size {
		return nil
	}
	return &link{tail: tail, order: order, frontier: frontier, cluster: c.base.cluster, members: c.base.members}
}

func (c *Core) cross(parts []*Bridge, end *link) {
	c.truncate(0)
	for _, part := range parts {
		for _, known := range part.IDs {
			c.window.add(known.ID, known.Index)
		}
	}
	cert := parts[0].Certificate
	c.bridges.gaps = append(c.bridges.gaps, cert)
	c.counts.Bridges++
	c.skipTo(end, cert, Commit{Gap: &cert.Tail})
}

// crossAgain takes the journal's next bridge once the replay has reached it, and reports whether it has.
func (c *Core) crossAgain() bool {
	for b := &c.bridges; len(b.replayed) > 0 && b.replayed[0][0].From <= c.base.tail.Size; {
		parts := b.replayed[0]
		b.replayed = b.replayed[1:]
		if end := c.farEnd(parts[0]); end != nil {
			c.cross(parts, end)
			c.journalBatches(c.valuesOfTerm()...) // They are there already, and their lanes must know that they are named.
			return true
		}
	}
	return false
}

// beyondBridge returns the slot after a bridge that the journal has from a slot on, or else that slot.
func (c *Core) beyondBridge(at Position) Position {
	for _, parts := range c.bridges.replayed {
		if order, err := parseOrder(parts[0].Order); err == nil && at.Before(order.next) {
			return order.next
		}
	}
	return at
}

// closeGaps follows each block that the feed has given to the log.
func (c *Core) closeGaps(stored verify.Tail) {
	c.bridges.gaps = slices.DeleteFunc(c.bridges.gaps, func(end verify.Certificate) bool { return !end.After(stored) })
}
