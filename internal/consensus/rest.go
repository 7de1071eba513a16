package consensus

import "time"

// rest lets an idle cluster exchange its Status messages less often, since they are nearly all that it costs.
// Every voter sees the same batches and terms, so all three rest and wake together, with no word about it.
type rest struct {
	allowed  bool
	activeAt time.Duration
	wokeAt   time.Duration
}

// AllowRest says that no voter runs the second release, which would take a resting peer for a slow one.
func (c *Core) AllowRest(allowed bool) { c.rest.allowed = allowed }

// stir notes a batch, a new term, or a peer that needs attention.
func (c *Core) stir() {
	if c.mayRest() {
		c.rest.wokeAt = c.now.Mono
	}
	c.rest.activeAt = c.now.Mono
}

// mayRest is true well before anybody rests, since the others may have been idle for longer than this voter.
func (c *Core) mayRest() bool {
	return c.rest.allowed && c.since(c.rest.activeAt) > c.cfg.Timing.Settle/2
}

// statusPace is the time between two Status messages.
func (c *Core) statusPace() time.Duration {
	if c.rest.allowed && c.since(max(c.rest.activeAt, c.term.startedAt)) > c.cfg.Timing.Settle {
		return c.cfg.Timing.RestingStatus()
	}
	return c.cfg.Timing.Status
}

// restSlack is how much of a peer's silence may be rest. That lasts until the peer can have answered the news of a wake.
func (c *Core) restSlack() time.Duration {
	if c.mayRest() || c.rest.wokeAt > 0 && c.since(c.rest.wokeAt) < c.cfg.Timing.Fresh() {
		return c.cfg.Timing.RestingStatus()
	}
	return 0
}
