package operator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/internal/net/transport"
)

// clockFarOut is more than an answer can have been on its way.
const clockFarOut = time.Minute

func (a answer) refused() bool { return errors.Is(a.err, transport.ErrCredential) }

// checkClocks finds the wrong clocks that the voters cannot: those of other nodes, and those so far out that no certificate is valid by them.
func (c *Cluster) checkClocks() {
	voters := slices.DeleteFunc(slices.Clone(c.Voters), func(n Node) bool { return n.Status == nil })
	for _, node := range slices.Concat(c.Voters, c.Unseated, c.Notaries, c.Learners) {
		near := func(voter Node) bool { return (node.clockAhead - voter.clockAhead).Abs() < clockFarOut }
		switch {
		case node.refuses:
			c.raise(node.Name, "clock_or_ca_wrong", "it runs, and refuses a certificate that other nodes accept, so its clock is days or more out, or it lacks the newest CAs and keys",
				"Check the date on its host, and set it. It then rejoins by itself. If the date is right, its log has the cause: let it catch up, or copy the current ca.pem to it.")
		case node.Seat == "" && node.Status.GetClockMs() != 0 && len(voters) >= 2 && !slices.ContainsFunc(voters, near):
			c.raise(node.Name, "clock_wrong", fmt.Sprintf("its clock shows %s, which is %v from the voters'",
				time.UnixMilli(node.Status.GetClockMs()).UTC().Format(time.RFC3339), (node.clockAhead-voters[0].clockAhead).Abs().Round(time.Second)),
				"Set its clock. It judges by that how stale its answers are, and whether certificates are valid.")
		}
	}
}
