package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/lab/scenario"
)

const (
	statusTimeout = 2 * time.Second
	// stragglers is how long a survey waits for the other voters once one with a seat has answered.
	stragglers = 15 * time.Millisecond
)

// Seats is the newest that any voter has said of the cluster.
type Seats struct {
	Holders [3]*Node
	Leader  scenario.Region
	// Term is the one that Leader leads.
	Term uint64
	// Size is the largest verified size of the log.
	Size uint64

	epoch, leaderEpoch uint64
}

// Status asks the node directly, past every fault of the lab's network.
func (n *Node) Status(ctx context.Context) (*tallyv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := n.cluster.operator.Status(ctx, n.Address)
	if err == nil {
		n.cluster.learn(status)
		n.cores.Store(new(status.GetVoter().GetCoresAvailable()))
	}
	return status, err
}

// Cores is how many a voter or spare last said that it could use, or zero.
func (n *Node) Cores() float64 { return *cmp.Or(n.cores.Load(), new(0.0)) }

// Serving fails unless the node has verified size entries and does its job: a seat's holder votes,
// a spare waits to be seated, and a learner answers reads.
func (n *Node) Serving(ctx context.Context, size uint64) error {
	status, err := n.Status(ctx)
	if err != nil {
		return err
	}
	voter := status.GetVoter()
	switch {
	case n.Role == Learner && status.GetNotReady() != "":
		return errors.New(status.GetNotReady())
	case n.cluster.SeatOf(n) != "" && (voter.GetState() != tallyv1.VoterState_VOTER_STATE_VOTING || !voter.GetProven()):
		return fmt.Errorf("it is in %s at size %d (proven: %t): %s", voter.GetState(), status.GetVerifiedIndex(), voter.GetProven(), voter.GetWaitingFor())
	case voter.GetNotary() != nil && n.cluster.SeatOf(n) != "" && !voter.GetNotary().GetVouches():
		return fmt.Errorf("its notary does not vouch for it: %s", voter.GetNotary().GetProblem())
	case status.GetVerifiedIndex() < size:
		return fmt.Errorf("it has verified only %d of %d entries", status.GetVerifiedIndex(), size)
	}
	return nil
}

func (c *Cluster) learn(status *tallyv1.NodeStatus) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.seats
	s.Size = max(s.Size, status.GetVerifiedIndex())
	var membership *tallyv1.Membership
	if all := status.GetMemberships(); len(all) > 0 {
		membership = all[len(all)-1]
	}
	epoch := membership.GetEpoch()
	if epoch > s.epoch {
		s.epoch = epoch
		for _, seat := range membership.GetSeats() {
			if i, holder := scenario.Region(seat.GetName()).Index(), c.named(seat.GetIdentity()); i >= 0 && holder != nil {
				s.Holders[i] = holder
			}
		}
	}
	voter := status.GetVoter()
	leader := scenario.Region(voter.GetLeader())
	if leader.Index() >= 0 && cmp.Or(cmp.Compare(epoch, s.leaderEpoch), cmp.Compare(voter.GetTerm(), s.Term)) >= 0 {
		s.Leader, s.leaderEpoch, s.Term = leader, epoch, voter.GetTerm()
	}
}

// Survey asks all voters for their status. It does not wait long for one that is paused.
func (c *Cluster) Survey(ctx context.Context) Seats {
	answers := make(chan *tallyv1.NodeStatus, len(c.Voters))
	for _, voter := range c.Voters {
		go func() {
			status, _ := voter.Status(ctx)
			answers <- status
		}()
	}
	var enough <-chan time.Time
	for range c.Voters {
		select {
		case status := <-answers:
			if enough == nil && status.GetVoter().GetSeat() != "" {
				enough = time.After(stragglers)
			}
		case <-enough:
			return c.Seats()
		}
	}
	return c.Seats()
}

// Seats returns what is known without asking.
func (c *Cluster) Seats() Seats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seats
}

// Holder is the node last known to hold a seat.
func (c *Cluster) Holder(seat scenario.Region) *Node { return c.Seats().Holders[seat.Index()] }

// SeatOf is the seat that a node was last known to hold, if any.
func (c *Cluster) SeatOf(n *Node) scenario.Region {
	for i, holder := range c.Seats().Holders {
		if holder == n {
			return scenario.Regions[i]
		}
	}
	return ""
}
