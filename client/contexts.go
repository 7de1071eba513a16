package client

// contexts spares the router its walk over all calls for those whose context has ended, while they share one that has not.
// A program with a long backlog usually has just one, and for a crowd of clients that walk misses the cache at every step.
type contexts struct {
	shared          <-chan struct{} // a context's Done
	sharing, others int             // the unfinished calls with that, and with any other
}

func (c *contexts) add(k *call) {
	done := k.ctx.Done()
	if c.sharing == 0 {
		c.shared = done
	}
	k.sharesContext = done == c.shared
	*c.countOf(k)++
}

func (c *contexts) remove(k *call) { *c.countOf(k)-- }

func (c *contexts) countOf(k *call) *int {
	if k.sharesContext {
		return &c.sharing
	}
	return &c.others
}

func (c *contexts) mayHaveEnded() bool {
	select {
	case <-c.shared:
		return true
	default:
		return c.others > 0
	}
}
