package consensus

import (
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// An unattended start needs the word of a voter that has lost its disk (R17). If seats have changed hands or addresses since the end
// of its log, it could give that only once it had copied the rest. So it takes its place in a membership that a peer has proved.
// Until its log is there it only says how it stands, and stands aside: it records, proposes and asks for nothing.

// Foresee takes a verified membership, which the log may not have reached.
func (c *Core) Foresee(m verify.Membership) {
	c.guard.Foresee(m)
	seat, seated := m.SeatOf(c.cfg.Identity)
	lost := seated && c.guard.Lost() && !c.proven() && !c.holdsKey(m.Seats[seat].Key)
	if lost && c.guard.HasNotary() && m.Epoch > c.members.Epoch && c.base.cluster == c.cluster && !sameHolders(m, c.members) {
		c.takeMembership(&link{cluster: c.cluster, members: m})
		c.progress.lagging = true
	}
}

// foresees reports that the membership is ahead of the log.
func (c *Core) foresees() bool { return c.base.members.Epoch < c.members.Epoch }

// passMembership follows one that lies before the foreseen one. If it lists this process's key, another has replaced that since.
// The disk erases a replaced key (R8), so to ask for it again would seat a voter that cannot sign.
func (c *Core) passMembership(m verify.Membership) {
	c.remember(m)
	c.displaced = c.displaced || rollback.Lists(m, c.key)
}

func sameHolders(m, n verify.Membership) bool {
	for i, seat := range m.Seats {
		if seat.Identity != n.Seats[i].Identity || seat.Address != n.Seats[i].Address {
			return false
		}
	}
	return true
}
