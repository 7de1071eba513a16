package consensus

import "time"

// A vote needs nothing of the state machine, so a voter that applies slowly can stay in the quorum. But a result is confirmed
// only once two voters have applied it, so the log must not run away from the second quickest for long.

// applying is how this voter's caller keeps up with its commits.
type applying struct {
	behind   bool
	sparedAt time.Duration // when both peers last kept up
}

// NoteApplying says whether far more of this voter's commits wait to be applied than of another's.
func (c *Core) NoteApplying(behind bool) {
	c.applying.behind = behind
	if keepingUp, _ := c.peersApplying(); keepingUp == seats-1 {
		c.applying.sparedAt = c.now.Mono
	}
}

func (c *Core) peersApplying() (keepingUp, behind int) {
	for seat := range seats {
		if s := c.peers[seat].status; c.seated() && seat != c.me && c.fresh(seat) {
			keepingUp, behind = keepingUp+count(s.Ready && !s.ApplyingBehind), behind+count(s.ApplyingBehind)
		}
	}
	return keepingUp, behind
}

// MayOutrunApplying reports that more commits may wait than do now. Otherwise the caller must run the core no faster than it applies them.
// Before rules 6 no peer could say that it is behind too.
func (c *Core) MayOutrunApplying() bool {
	_, behind := c.peersApplying()
	return c.sixthRules && behind == 0 && c.since(c.applying.sparedAt) < c.cfg.Timing.Outage()
}

// Outpaced reports that a peer would give a client its receipt far sooner.
func (c *Core) Outpaced() bool {
	keepingUp, _ := c.peersApplying()
	return c.applying.behind && keepingUp > 0
}
