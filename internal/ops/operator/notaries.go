package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/verify"
)

// notary is a voter's own word on its notary. It is nil if the voter has none, or does not answer.
func (n Node) notary() *tallyv1.NotaryLink { return n.Status.GetVoter().GetNotary() }

// notarysSilence says why a voter's notary does not answer, if it does not. One that is away answers, and only records no vote.
func (n Node) notarysSilence() string {
	if n.notary().GetAway() {
		return ""
	}
	return n.notary().GetProblem()
}

// notaryLacks says what keeps a voter's notary from being in order, as far as that voter has said.
func (n Node) notaryLacks() string {
	switch link := n.notary(); {
	case link == nil:
	case link.GetProblem() != "":
		return link.GetProblem()
	case link.GetNextAddress() != "":
		return fmt.Sprintf("%s keeps the notary at %s until the log lists its key under the one at %s", n.Name, link.GetAddress(), link.GetNextAddress())
	case !link.GetVouches():
		return "it vouches for no listed key of " + n.Name + " yet"
	case n.Status.GetNotaries()[n.Name] != link.GetAddress():
		return "the log does not list it yet"
	}
	return ""
}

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
		case voter.notarysSilence() != "":
			node.State = Unreachable
		}
		if node.Detail = voter.notaryLacks(); node.Detail != "" && node.State != Unreachable {
			node.State = Waiting
		}
		// Its voter's connection outlives its certificate, and its own alarms can no longer be read.
		if err := answers[address].err; errors.Is(err, pki.ErrExpired) && node.Detail == "" {
			node.Detail = "its certificate has expired"
			c.raise(node.Name, "credential_unusable", fmt.Sprintf("%s stops voting once its connection to this notary ends: %v", voter.Name, err),
				"Run tally credentials renew "+node.Name+", and copy credential.pem to this node. It needs no restart.")
		}
		c.Notaries = append(c.Notaries, node)
	}
}

// checkNotaries raises what no voter can see by itself. Each raises an alarm of its own for a notary that does not answer.
func (c *Cluster) checkNotaries() {
	if len(c.Notaries) == 0 && (c.rules() < verify.SixthRules || !c.needsNotaries()) {
		return
	}
	for _, notary := range c.Notaries {
		if outdated := outdatedNotary(notary.Status, c.rules()); outdated != "" {
			c.raise(notary.Name, "notary_outdated", outdated, "Restart this notary with the voters' build.")
		}
	}
	for _, voter := range c.Voters {
		remedy := fmt.Sprintf("Start a notary on another host in its region, then: tally notary replace %s --with ADDRESS", voter.Seat)
		own := slices.IndexFunc(c.Notaries, func(n Node) bool { return n.NotaryOf == voter.Name })
		if own < 0 {
			c.raise(voter.Name, "notary_missing", "this voter has no notary, so a power cut needs an operator, and a snapshot of it could fork the log", remedy)
		} else if first := c.notaryAt(c.Notaries[own].Address, c.Notaries[own].Name); first.NotaryOf != voter.Name {
			c.raise(voter.Name, "notary_shared", fmt.Sprintf("its notary serves %s too, so the log stops if that one process does", first.NotaryOf), remedy)
		} else if err := config.CheckNotary(c.Notaries[own].Address, voter.Address); err != nil {
			c.raise(voter.Name, "notary_on_voters_host", fmt.Sprintf("one snapshot could take this voter and its notary back together: %v", err), remedy)
		}
	}
}

// outdatedNotary says why a notary's build cannot serve under some rules, if it has answered and cannot.
func outdatedNotary(status *tallyv1.NodeStatus, rules uint64) string {
	switch notary := status.GetNotary(); {
	case notary == nil:
	case len(notary.GetId()) == 0 && rules >= verify.FifthRules:
		return fmt.Sprintf("its build %s keeps no certificate, so it cannot veto restored disks", status.GetVersion())
	case notary.GetNewestRules() < rules && rules >= verify.SixthRules:
		return fmt.Sprintf("its build %s records no vote under rules %d", status.GetVersion(), rules)
	}
	return ""
}

// awaitLeases gives notaries that have just been upgraded the moment that their roll calls take. Those need the new build on every voter and notary.
func (o *Operator) awaitLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	_ = Await(ctx, func() error { // The caller names any that still waits.
		c, _ := o.SurveyVoters(ctx)
		if c.countVoters(func(n Node) bool { return n.Status.GetState().GetNewestRules() >= verify.SixthRules }) < verify.Seats {
			return nil
		}
		var waits error
		for _, notary := range c.Notaries {
			status, _ := o.Status(ctx, notary.Address) // One that does not answer has no rules.
			if status.GetNotary().GetNewestRules() < verify.SixthRules {
				return nil
			} else if status.GetNotary().GetAwaits() != "" {
				waits = ErrUnreachable
			}
		}
		return waits
	})
}

// cannotServe says why a notary is not known to record votes once some rules are in force, if it is not.
func (n Node) cannotServe(rules uint64) string {
	if n.Status == nil {
		return "it does not answer"
	}
	if awaits := n.Status.GetNotary().GetAwaits(); awaits != "" && rules >= verify.SixthRules {
		return "it must first hear from both other seats: " + awaits
	}
	return outdatedNotary(n.Status, rules)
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

// resumesItself reports whether unproven voters need no operator: all three answer, and all are vouched for or two are assured.
// One that still waits for its notary, or has yet to learn of its seat, may yet be vouched for.
func (c *Cluster) resumesItself() bool {
	vouched := c.countVoters(func(n Node) bool {
		return n.notary().GetVouches() || n.notary().GetProblem() != "" || len(n.Status.GetVoter().GetKey()) == 0 || n.Status.GetVoter().GetSeat() == ""
	})
	assured := c.countVoters(func(n Node) bool { return n.notary().GetAssured() })
	return !slices.ContainsFunc(c.Voters, func(n Node) bool { return n.notary() == nil }) && (vouched == len(c.Voters) || assured >= 2)
}

// hearNotaries returns the certificates that the notaries keep, by their own word and by their voters'.
// One of a later epoch has no handovers to prove it. It can only veto, and notaries do not lie.
func (o *Operator) hearNotaries(ctx context.Context, c Cluster) (witnesses []Witness) {
	add := func(name string, raw []byte) {
		if certificate, err := verify.ParseCertificate(raw); err == nil {
			witnesses = append(witnesses, Witness{Name: name, Certificate: &certificate})
		}
	}
	for _, notary := range c.Notaries {
		status := notary.Status
		if notary.State == Reported { // A survey reaches a notary only by way of its voter.
			status, _ = o.Status(ctx, notary.Address) // One that is down has nothing to show.
		}
		add(status.GetName(), status.GetNotary().GetCertificate())
	}
	for _, voter := range c.Voters {
		add(voter.notary().GetName(), voter.notary().GetCertificate())
	}
	return witnesses
}

// calls reports whether a voter takes the notary at an address for its own. One that has succeeded another there must be appointed.
func (n Node) calls(address string) bool {
	return n.notary().GetAddress() == address && !n.notary().GetStranger()
}

// OrphanedNotaries returns the addresses that the log lists only for voters which have lost their seats, and at which nobody answers.
// If there may be any, it fails, for now, unless all three voters say which notaries they use.
func (o *Operator) OrphanedNotaries(ctx context.Context) ([]string, error) {
	cluster, _ := o.SurveyVoters(ctx) // It then has no voters.
	addresses, err := cluster.unusedNotaries()
	if err != nil {
		return nil, err
	}
	answers := o.crawl(ctx, addresses, func(*tallyv1.NodeStatus) []string { return nil })
	maps.DeleteFunc(answers, func(_ string, a answer) bool { return a.status != nil || ctx.Err() != nil })
	return slices.Sorted(maps.Keys(answers)), nil
}

func (c *Cluster) unusedNotaries() (addresses []string, _ error) {
	var used []string
	for _, voter := range c.Voters {
		listed := voter.Status.GetNotaries()
		for _, seated := range c.Voters {
			used = append(used, listed[seated.Name])
		}
		used = append(used, voter.notary().GetAddress(), voter.notary().GetNextAddress())
		addresses = slices.AppendSeq(addresses, maps.Values(listed))
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(used, address) })
	if silent := slices.IndexFunc(c.Voters, func(n Node) bool { return n.Status == nil }); silent >= 0 && len(addresses) > 0 {
		return nil, fmt.Errorf("%w from voter %s, which may have taken one of those notaries", ErrUnreachable, c.Voters[silent].Name)
	}
	return addresses, nil
}
