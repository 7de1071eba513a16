package consensus

import (
	"time"

	"tally/internal/consensus/policy"
)

// A large command on a narrow link holds up every message behind it, for longer than a fault takes to find. Its sender
// then seems silent, and its receiver deaf. So each voter times the long messages that reach it and tells its peers, and all of them wait that much longer.
type transit struct {
	usual   Timing // that of the Config
	own     policy.Transit
	longest time.Duration // here or at a peer
}

// Arriving says for how long a peer's message has been coming in steadily, which it may still be.
func (c *Core) Arriving(now Clock, took time.Duration) {
	c.transit.own.Note(c.transit.usual, took, now.Mono)
	c.tick(now)
}

// stretchTiming follows the longest transit that any voter has lately seen. A peer that is catching up is waited for by nobody.
func (c *Core) stretchTiming() {
	t := &c.transit
	longest := t.own.Left(t.usual, c.now.Mono)
	for seat := range c.peers {
		if told := c.peers[seat].status; told != nil && told.Transit > longest && told.Ready && c.fresh(seat) {
			longest = told.Transit
		}
	}
	if longest != t.longest {
		t.longest, c.cfg.Timing = longest, t.usual.Stretched(longest)
	}
}

func (c *Core) transitToTell() time.Duration {
	if !c.sixthRules {
		return 0
	}
	return c.transit.own.Left(c.transit.usual, c.now.Mono)
}
