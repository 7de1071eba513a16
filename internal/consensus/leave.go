package consensus

// Leave has this voter give up the lead and take no more commands, since it is about to be stopped.
// It still votes. Left says when it can stop without anyone having to notice and take over.
func (c *Core) Leave() { c.leaving = true }

// Left reports that no client and no peer waits for this voter, or that no peer could take its place.
func (c *Core) Left() bool {
	if !c.voting() || c.bestLeader(c.term.plan, c.members, c.me) == NoLeader {
		return true
	}
	for seat, p := range c.peers {
		if seat != c.me && c.fresh(seat) && p.status.Certified.Term < c.term.number {
			return false // it may yet need this voter's signature to start the term
		}
	}
	return c.term.plan.Leader != c.me && len(c.pending) == 0 && len(c.drafts.queue) == 0
}

// ready reports that this voter may take commands and lead.
func (c *Core) ready() bool { return !c.progress.lagging && !c.leaving }
