package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/node/config"
	"tally/verify"
)

// Notarized describes a voter that votes under a notary.
type Notarized struct {
	Seat    string `json:"seat"`
	Voter   string `json:"voter"`
	Notary  string `json:"notary"`
	Address string `json:"address"`
	// WaitsFor names the seats whose notaries keep the log standing, if this one has only moved.
	WaitsFor []string `json:"waits_for,omitempty"`
}

// ReplaceNotary has a seat's voter use the notary at an address, and waits until it votes under a key that this notary
// vouches for. After any failure it is safe to run again.
func (o *Operator) ReplaceNotary(ctx context.Context, seat, address string) (done Notarized, _ error) {
	syncs, moved := syncWatch{}, false
	err := Await(ctx, func() error {
		cluster, err := o.SurveyVoters(ctx)
		if err != nil {
			return unlessSilent(err)
		}
		voter, err := cluster.holderOf(seat)
		if err != nil {
			return unlessSilent(err)
		}
		if link := voter.notary(); voter.calls(address) && link.GetNextAddress() == "" {
			if done = (Notarized{seat, voter.Name, link.GetName(), address, cluster.standsForOthers(voter, moved)}); len(done.WaitsFor) > 0 {
				return nil
			}
			return checkNotarized(voter)
		}
		if link := voter.notary(); link.GetNextAddress() == address && link.GetProblem() == "" {
			return checkNotarized(voter)
		}
		if err := o.checkNotary(ctx, cluster, voter, address); err != nil {
			return unlessSilent(err)
		}
		// One that waits for its notary copies no log.
		if voter.notary() == nil && cluster.rules() > voter.Status.GetState().GetRules() {
			return fmt.Errorf("%w: %s has yet to reach the upgrade in the log", ErrUnreachable, voter.Name)
		}
		// The voter pauses as it takes its next key. If its notary is silent, it gives up the present one at once.
		others := slices.DeleteFunc(slices.Clone(cluster.Voters), func(n Node) bool { return n.Seat == seat })
		moved = o.onlyMoved(ctx, voter, address)
		if err := syncs.check(others...); err != nil && !standsForNotary(voter, others) && !moved {
			return fmt.Errorf("%w: nothing was changed, since both other voters must be voting, and %w\n"+
				"If the log stands, and all three voters run, name another notary for each that is lost for good: tally resume --never-restored --notary SEAT=ADDRESS", ErrUnreachable, err)
		}
		return unlessSilent(o.appoint(ctx, voter, &tallyv1.AppointNotaryRequest{Address: address}))
	})
	return done, err
}

// standsForNotary reports that the log stands for want of this voter's notary, and that all three go on by themselves once it has another (R17).
func standsForNotary(voter Node, others []Node) bool {
	return voter.notary().GetProblem() != "" &&
		slices.ContainsFunc(others, func(n Node) bool { return !n.Status.GetVoter().GetProven() }) &&
		!slices.ContainsFunc(others, func(n Node) bool { return !n.notary().GetAssured() || n.notary().GetProblem() != "" })
}

// onlyMoved reports whether the notary at an address is the one that a voter's key is bound to, and no longer answers where it was.
// The voter then keeps that key.
func (o *Operator) onlyMoved(ctx context.Context, voter Node, address string) bool {
	status, _ := o.Status(ctx, address) // One that does not answer has no id.
	id := status.GetNotary().GetId()
	return len(id) > 0 && slices.Equal(id, voter.notary().GetBoundTo()) && voter.notary().GetProblem() != ""
}

// standsForOthers returns the seats whose silent notaries keep the log standing, if a voter's own has taken up its record.
// A voter has no key to show until it has met a peer. That says nothing of a new notary, under which it has yet to be readmitted.
func (c *Cluster) standsForOthers(voter Node, moved bool) (seats []string) {
	link := voter.notary()
	sound := link.GetVouches() || moved && link.GetRequests() > 0 && len(voter.Status.GetVoter().GetKey()) == 0
	able := c.countVoters(func(n Node) bool { return n.Status.GetVoter().GetProven() && n.notary().GetProblem() == "" })
	if !sound || link.GetProblem() != "" || able >= 2 {
		return nil
	}
	for _, other := range c.Voters {
		if other.notary().GetProblem() != "" {
			seats = append(seats, other.Seat)
		}
	}
	return seats
}

// rules are the newest that any voter has in force.
func (c *Cluster) rules() (rules uint64) {
	for _, voter := range c.Voters {
		rules = max(rules, voter.Status.GetState().GetRules())
	}
	return rules
}

// holderOf returns the voter of a seat, which must have answered.
func (c *Cluster) holderOf(seat string) (Node, error) {
	i := slices.IndexFunc(c.Voters, func(n Node) bool { return n.Seat == seat })
	switch {
	case i < 0:
		return Node{}, fmt.Errorf("there is no seat %q", seat)
	case c.Voters[i].Status == nil:
		return Node{}, fmt.Errorf("%w: voter %s must be running: %s", ErrUnreachable, c.Voters[i].Name, c.Voters[i].Detail)
	}
	return c.Voters[i], nil
}

// checkNotarized fails, for now, until a voter votes under its notary, and the log lists that.
func checkNotarized(voter Node) error {
	if lack := cmp.Or(voter.notaryLacks(), voter.Detail); lack != "" {
		return fmt.Errorf("%w: %s does not vote under its notary yet: %s", ErrUnreachable, voter.Name, lack)
	}
	return nil
}

// checkNotary refuses an address at which no notary runs, or one that cannot be this voter's.
func (o *Operator) checkNotary(ctx context.Context, cluster Cluster, voter Node, address string) error {
	if err := config.CheckNotary(address, voter.Address); err != nil {
		return err
	}
	status, err := o.Status(ctx, address)
	switch {
	case err != nil:
		return fmt.Errorf("the notary must be running (tally notary --config ...): %w", err)
	case status.GetNotary() == nil:
		return fmt.Errorf("%s at %s is no notary; make one with: tally credentials issue NAME --role notary --address HOST:PORT", status.GetName(), address)
	}
	if outdated := outdatedNotary(status, max(cluster.rules(), cluster.comingRules)); outdated != "" {
		return fmt.Errorf("upgrade %s first: %s", status.GetName(), outdated)
	}
	taken := cluster.notaryAt(address, status.GetName())
	for _, other := range cluster.Voters {
		if other.notary().GetNextAddress() == address {
			taken.NotaryOf = other.Name
		}
	}
	if slices.ContainsFunc(cluster.Voters, func(n Node) bool { return n.Name == taken.NotaryOf && n.Seat != voter.Seat }) {
		return fmt.Errorf("%s is the notary of %s already, and each voter needs its own", status.GetName(), taken.NotaryOf)
	}
	return nil
}

// errAppointed has the caller look again.
var errAppointed = fmt.Errorf("%w: the voter has been given its notary, and has yet to take a key under it", ErrUnreachable)

// appoint never returns nil, since only a later look shows what came of it.
func (o *Operator) appoint(ctx context.Context, voter Node, request *tallyv1.AppointNotaryRequest) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	if _, err := service(o.http, voter.Address).AppointNotary(ctx, request); err != nil {
		return explain(voter.Address, err)
	}
	return errAppointed
}

// needsNotaries is [config.NeedNotaries] for the voters, and for any further addresses.
func (c *Cluster) needsNotaries(more ...string) bool {
	return config.NeedNotaries(more...) || slices.ContainsFunc(c.Voters, func(n Node) bool { return config.NeedNotaries(n.Address) })
}

// TakesNotariesFirst is false for a cluster whose rules in force have no notaries. It takes them straight after the upgrade.
func (u Upgrade) TakesNotariesFirst() bool { return u.InForce.Rules >= verify.FourthRules }

// CheckNotaries refuses notaries, given by seat, unless each runs and every voter would have one. A cluster on loopback may go without.
func (o *Operator) CheckNotaries(ctx context.Context, u Upgrade, notaries map[string]string) error {
	if len(notaries) == 0 {
		if u.cluster.needsNotaries() && u.cluster.countVoters(func(n Node) bool { return n.Status != nil && n.notary() == nil }) > 0 {
			return config.ErrNeedNotaries
		}
		return nil
	}
	for _, voter := range u.cluster.Voters {
		if notaries[voter.Seat] == "" && voter.notary() == nil {
			return fmt.Errorf("seat %s has no notary, and every seat needs one if any has", voter.Seat)
		}
	}
	u.cluster.comingRules = u.Newest.Rules
	return o.checkEach(ctx, u.cluster, notaries)
}

func (o *Operator) checkEach(ctx context.Context, cluster Cluster, notaries map[string]string) error {
	if addresses := slices.Sorted(maps.Values(notaries)); len(slices.Compact(addresses)) < len(notaries) {
		return errors.New("one notary is named for two seats, and each voter needs its own")
	}
	for _, seat := range slices.Sorted(maps.Keys(notaries)) {
		voter, err := cluster.holderOf(seat)
		if err == nil {
			err = o.checkNotary(ctx, cluster, voter, notaries[seat])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// InstallNotaries is ReplaceNotary for one seat after another, so that two voters vote throughout.
func (o *Operator) InstallNotaries(ctx context.Context, notaries map[string]string) error {
	for _, seat := range slices.Sorted(maps.Keys(notaries)) {
		if _, err := o.ReplaceNotary(ctx, seat, notaries[seat]); err != nil {
			return err
		}
	}
	return nil
}

// notarizeCandidate fails, for now, until a candidate has a key under a notary, if the cluster has notaries.
func (o *Operator) notarizeCandidate(ctx context.Context, r Replacement, v swapView) error {
	required := v.cluster.rules() >= verify.SixthRules && v.cluster.needsNotaries(r.Address)
	if v.done() || r.Notary == "" && len(v.cluster.Notaries) == 0 && !required {
		return nil
	}
	candidate := Node{Name: v.candidate.GetName(), Address: r.Address, Seat: r.Seat, Status: v.candidate}
	link := candidate.notary()
	address := cmp.Or(r.Notary, link.GetAddress())
	for _, notary := range v.cluster.Notaries {
		if notary.NotaryOf == v.holder.Name {
			address = cmp.Or(address, notary.Address)
		}
	}
	const advice = "start a notary near the candidate, and name it with --notary"
	if address == "" && required {
		return finalError{fmt.Errorf("%w; %s", config.ErrNeedNotaries, advice)}
	}
	if address == "" {
		return finalError{errors.New("the other voters have notaries, and the candidate has none; " + advice)}
	}
	if err := o.checkNotary(ctx, v.cluster, candidate, address); err != nil {
		return unlessSilent(fmt.Errorf("%w\nTo use another, %s", err, advice))
	}
	if !candidate.calls(address) {
		return unlessSilent(o.appoint(ctx, candidate, &tallyv1.AppointNotaryRequest{Address: address}))
	}
	if !link.GetVouches() {
		return fmt.Errorf("%w: %s has no key under its notary yet: %s", ErrUnreachable, candidate.Name, cmp.Or(link.GetProblem(), "read its log"))
	}
	return nil
}
