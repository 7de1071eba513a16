package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/feed/roster"
)

// Relay is the standing of a learner that feeds others.
const Relay = "relay"

// roster is what the voters know of each learner, by name. Of their rows it keeps the one with the latest report.
func (c *Cluster) roster() map[string]*tallyv1.Follower {
	rows := map[string]*tallyv1.Follower{}
	for _, voter := range c.Voters {
		for _, f := range followers(voter.Status) {
			if kept := rows[f.GetName()]; kept == nil || f.GetSilentMs() < kept.GetSilentMs() {
				rows[f.GetName()] = f
			}
		}
	}
	return rows
}

// checkLearners adds what the voters know to what each learner has said, and raises the alarms that follow.
func (c *Cluster) checkLearners() {
	rows := c.roster()
	for i := range c.Learners {
		learner := &c.Learners[i]
		row := rows[learner.Name]
		learner.Standing = row.GetStanding()
		if learner.Standing == Relay {
			learner.Stripe = int(row.GetStripe()) + 1
		}
		if silent := time.Duration(row.GetSilentMs()) * time.Millisecond; learner.State == Reported && silent > 0 {
			learner.State = Unreachable
			learner.Detail = fmt.Sprintf("it does not answer at %s, and has not reported for %s", learner.Address, silent.Round(time.Second))
		}
		if learner.State == Unreachable {
			c.raiseUnreachable(*learner, "learner_unreachable", "Start it. If it is gone for good: tally forget "+learner.Name+", and take it out of the connection settings.")
		}
		if accusers := row.GetAccusers(); len(accusers) > 0 {
			c.raise(learner.Name, "learner_lies", "it has passed on something false, according to "+strings.Join(accusers[:min(len(accusers), 5)], ", "),
				"Nothing false was stored. Check its host, and revoke its credential if that was broken into. A lone accuser may be the liar.")
		}
	}
}

// narrowTo leaves out the learners that are not named, if any node is.
func (c *Cluster) narrowTo(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(slices.Concat(c.Voters, c.Unseated, c.Notaries, c.Learners), func(n Node) bool { return n.Name == name }) {
			return fmt.Errorf("no node called %q answers or is known to the voters", name)
		}
	}
	left := map[string]bool{}
	for _, learner := range c.Learners {
		left[learner.Name] = len(names) > 0 && !slices.Contains(names, learner.Name)
	}
	c.Learners = slices.DeleteFunc(c.Learners, func(n Node) bool { return left[n.Name] })
	c.Alarms = slices.DeleteFunc(c.Alarms, func(a Alarm) bool { return left[a.Node] })
	c.LackTrust = slices.DeleteFunc(c.LackTrust, func(name string) bool { return left[name] })
	return nil
}

// reportTrip allows for a report's time on the wire, which its age leaves out.
const reportTrip = 250 * time.Millisecond

// answerers are the learners that have answered during a wait, by name.
type answerers map[string]bool

// check fails if one of them is now known only by its report, which does not say whether it works.
// The wait's last survey is cut short by the deadline, and would otherwise pass a learner that has failed all the others.
func (a answerers) check(learners []Node) (failure error) {
	for _, learner := range learners {
		if learner.Status != nil {
			a[learner.Name] = true
		} else if a[learner.Name] {
			failure = fmt.Errorf("%s no longer answers at %s", learner.Name, learner.Address)
		}
	}
	return failure
}

// checkReports fails if a learner that does not answer has made no report within a time. An older one may be its last.
func (c *Cluster) checkReports(within time.Duration) error {
	fresh := map[string]bool{}
	for _, voter := range c.Voters {
		for _, f := range followers(voter.Status) {
			age := time.Duration(f.GetReportAgeMs()) * time.Millisecond
			if f.ReportAgeMs == nil { // An earlier build tells only of a report that is overdue.
				age = max(roster.Silence, time.Duration(f.GetSilentMs())*time.Millisecond)
			}
			fresh[f.GetName()] = fresh[f.GetName()] || age >= 0 && age+reportTrip < within
		}
	}
	for _, learner := range c.Learners {
		if learner.State == Reported && !fresh[learner.Name] {
			return fmt.Errorf("%s does not answer at %s, and has not reported since this wait began", learner.Name, learner.Address)
		}
	}
	return nil
}

// ForgetLearner takes a learner out of the roster, and returns the index at which it did.
func (o *Operator) ForgetLearner(ctx context.Context, name string) (uint64, error) {
	cluster, err := o.SurveyVoters(ctx)
	if err != nil {
		return 0, err
	}
	return o.askSeats(cluster.Voters, func(service tallyv1connect.StateServiceClient) (uint64, error) {
		response, err := service.ForgetLearner(ctx, &tallyv1.ForgetLearnerRequest{Name: name})
		return response.GetIndex(), err
	})
}
