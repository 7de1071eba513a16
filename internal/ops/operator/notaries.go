package operator

import (
	"cmp"
	"fmt"
	"slices"

	"tally/internal/api/gen/tallyv1"
)

// notary is a voter's own word on its notary. It is nil if the voter has none, or does not answer.
func (n Node) notary() *tallyv1.NotaryLink { return n.Status.GetVoter().GetNotary() }

// listNotaries takes each address from its voter, or from the log if that voter does not answer.
func (c *Cluster) listNotaries(guide *tallyv1.NodeStatus, answers map[string]answer) {
	for _, voter := range c.Voters {
		link := voter.notary()
		address := cmp.Or(link.GetAddress(), guide.GetNotaries()[voter.Name])
		if address == "" {
			continue
		}
		node := Node{Name: cmp.Or(link.GetName(), address), Address: address, NotaryOf: voter.Name, State: Reported}
		switch status := answers[address].status; {
		case status.GetNotary() != nil:
			node.Name, node.State, node.Version, node.Status = status.GetName(), Serving, status.GetVersion(), status
		case link.GetProblem() != "":
			node.State = Unreachable
		}
		if node.Detail = link.GetProblem(); node.Detail == "" && link != nil && !link.GetVouches() {
			node.Detail = "it does not vouch for " + voter.Name + " until the other two voters have admitted a new key"
		}
		if node.Detail != "" && node.State != Unreachable {
			node.State = Waiting
		}
		c.Notaries = append(c.Notaries, node)
	}
}

// checkNotaries raises what no voter can see by itself. Each raises an alarm of its own for a notary that does not answer.
func (c *Cluster) checkNotaries() {
	if len(c.Notaries) == 0 {
		return
	}
	for _, voter := range c.Voters {
		remedy := fmt.Sprintf("Start a notary on another host in its region, then: tally notary replace %s --with ADDRESS", voter.Seat)
		own := slices.IndexFunc(c.Notaries, func(n Node) bool { return n.NotaryOf == voter.Name })
		if own < 0 {
			c.raise(voter.Name, "notary_missing", "other voters have notaries and this one has none, so a power cut needs an operator, and a snapshot of it could fork the log", remedy)
		} else if first := c.notaryAt(c.Notaries[own].Address, c.Notaries[own].Name); first.NotaryOf != voter.Name {
			c.raise(voter.Name, "notary_shared", fmt.Sprintf("its notary serves %s too, so the log stops if that one process does", first.NotaryOf), remedy)
		}
	}
}

// notaryAt returns the first of the seated voters' notaries that has an address or a name, or the zero Node.
func (c *Cluster) notaryAt(address, name string) Node {
	for _, notary := range c.Notaries {
		if notary.Address == address || notary.Name == name {
			return notary
		}
	}
	return Node{}
}
