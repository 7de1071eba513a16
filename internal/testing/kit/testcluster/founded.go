package testcluster

import (
	"fmt"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// AwaitFounded waits until the first voters and learners are ready, and each of them holds what a new cluster logs about
// itself: every voter's notary, and every learner's row in the roster. Those entries follow readiness by up to a second, and a
// test that stops a node in between would meet another cluster than the one that it means. All of those nodes must be running.
func (c *Cluster) AwaitFounded() {
	c.t.Helper()
	for _, n := range slices.Concat(c.Voters, c.Notaries, c.Learners) {
		n.AwaitReady()
	}
	c.awaitAttendance()
	c.Await(func() error { return c.checkFounded(c.Voters[0].Status()) })
	var size uint64
	for _, n := range c.Voters {
		size = max(size, n.Status().GetVerifiedIndex())
	}
	for _, n := range slices.Concat(c.Voters, c.Learners) {
		c.Await(func() error {
			if verified := n.Status().GetVerifiedIndex(); verified < size {
				return fmt.Errorf("%s has verified %d of the cluster's first %d entries", n.Name, verified, size)
			}
			return nil
		})
	}
}

func (c *Cluster) checkFounded(voter *tallyv1.NodeStatus) error {
	for _, n := range c.Voters {
		if n.firstNotary != nil && voter.GetNotaries()[n.Name] == "" {
			return fmt.Errorf("the log does not list the notary of %s", n.Name)
		}
	}
	for _, n := range c.Learners {
		listed := func(f *tallyv1.Follower) bool { return f.GetName() == n.Name && f.GetStanding() != "unlisted" }
		if c.Genesis.BirthRules() > verify.FirstRules && !slices.ContainsFunc(voter.GetFeed().GetDescendants(), listed) {
			return fmt.Errorf("the roster does not list %s", n.Name)
		}
	}
	return nil
}
