package consensus

import "tally/internal/notary"

// This file is the voter's side of tickets.go in package notary.

func (c *Core) takesTickets() bool { return c.sixthRules && c.guard.HasNotary() }

// linkAt returns the link of the nth draft that waits, or for 0 of the last that was granted.
func (d *drafts) linkAt(n int) notary.Link {
	if n == 0 {
		return d.granted.Last
	}
	return d.queue[n-1].link
}

// requestTicket asks for each new draft at once, and each ticket covers the earlier ones. An idle voter asks too,
// so that it has a new lane before its next command comes, if its notary has begun another life.
func (c *Core) requestTicket() {
	if !c.takesTickets() || !c.voting() {
		return
	}
	d, n, patience := &c.drafts, 0, c.cfg.Timing.Fresh()
	if c.notaryLife != 0 {
		n = min(len(d.queue), notary.MaxChain-1)
	}
	if n > 0 || c.notaryLife == 0 {
		patience = c.cfg.Timing.Silence
	}
	if d.granted.Count+uint64(n) <= d.asked && c.since(d.askedAt) < patience {
		return
	}
	if c.draftWait() >= patience && c.syncInHand() == 0 {
		c.awaitNextSync() // Its peers judge a voter by its syncs, so those must show a silent notary.
	}
	d.asked, d.askedAt = d.granted.Count+uint64(n), c.now.Mono
	c.out.Ticket = &notary.Ticket{Life: c.notaryLife, Lane: uint64(c.boot), From: d.granted.Count, Chain: make([]notary.Link, n+1)}
	for i := range c.out.Ticket.Chain {
		c.out.Ticket.Chain[i] = d.linkAt(i)
	}
}

// Granted takes the notary's answer to any Ticket of this core.
func (c *Core) Granted(now Clock, g notary.Grant) {
	c.tick(now)
	d := &c.drafts
	switch n := g.Count - d.granted.Count; {
	case g.Lane != uint64(c.boot) || !c.voting():
	case g.Life != c.notaryLife:
		c.notaryLife = g.Life
		c.closeLane()
	case g.From <= g.Count && g.Count < d.granted.Count: // A later answer has overtaken this one.
	case n > uint64(len(d.queue)) || d.linkAt(int(n)) != g.Last: // Another life has used this lane, or the notary's memory has gone back.
		c.closeLane()
		c.awaitNextSync() // The record tells whether a vote is lost too.
	default:
		c.issueOldest(int(n))
		d.granted = g.ChainEnd
	}
}
