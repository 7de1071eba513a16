package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/frame/protoframe"
	"tally/verify"
)

// Versions are the rules of the log, and the version of its state machine.
type Versions struct {
	Rules   uint64 `json:"rules"`
	Machine uint64 `json:"machine_version"`
}

func (v Versions) String() string {
	return fmt.Sprintf("rules %d, state machine version %d", v.Rules, v.Machine)
}

func (v Versions) lacks(wanted Versions) bool {
	return v.Rules < wanted.Rules || v.Machine < wanted.Machine
}

func (v Versions) join(rules, machine uint64) Versions {
	return Versions{max(v.Rules, rules), max(v.Machine, machine)}
}

// firstVersions are the versions of a node that reports none.
var firstVersions = Versions{verify.FirstRules, 1}

// Laggard is a node that would stop at an upgrade, or of which that is not known.
type Laggard struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
	Reason  string `json:"reason"`

	needed bool // it cannot be left behind
}

// Upgrade is where a cluster stands between two builds.
type Upgrade struct {
	InForce Versions `json:"in_force"`
	// Newest is what the newest build among the seats can run.
	Newest   Versions  `json:"newest"`
	Learners int       `json:"learners"`
	Laggards []Laggard `json:"laggards"`

	cluster Cluster
}

// Finished reports whether nothing newer could be put in force. A silent voter's build may be newer.
func (u Upgrade) Finished() bool {
	return !u.InForce.lacks(u.Newest) && !slices.ContainsFunc(u.cluster.Voters, func(n Node) bool { return n.Status == nil })
}

// PlanUpgrade calls the roll, and finds the nodes that could not follow the newest seat's build.
func (o *Operator) PlanUpgrade(ctx context.Context) (Upgrade, error) {
	o.awaitLeases(ctx)
	roll, err := o.CallRoll(ctx)
	if err != nil {
		return Upgrade{}, err
	}
	u := Upgrade{InForce: firstVersions, Newest: firstVersions, Learners: len(roll.Witnesses), cluster: roll.Cluster}
	for _, voter := range u.cluster.Voters {
		s := voter.Status.GetState()
		u.InForce, u.Newest = u.InForce.join(s.GetRules(), s.GetMachineVersion()), u.Newest.join(s.GetNewestRules(), s.GetNewestMachineVersion())
	}
	for _, voter := range u.cluster.Voters {
		u.examine(voter.Name, voter.Address, voter.Status, true)
	}
	for _, notary := range u.cluster.Notaries {
		if notary.Status == nil { // A survey gives up early on one of which its voter complains, as of an old build that refuses a call.
			notary.Status, _ = o.Status(ctx, notary.Address) // One that is down is listed as that.
		}
		if reason := notary.cannotServe(u.Newest.Rules); reason != "" && u.Newest.Rules >= verify.FifthRules {
			u.Laggards = append(u.Laggards, Laggard{Name: notary.Name, Address: notary.Address, Reason: reason, needed: notary.Status != nil})
		}
	}
	for _, candidate := range roll.Cluster.Unseated {
		if candidate.State == Candidate {
			u.examine(candidate.Name, candidate.Address, candidate.Status, false)
		}
	}
	for _, learner := range roll.Witnesses {
		u.examine(learner.Name, learner.Address, learner.Status, false)
	}
	return u, nil
}

func (u *Upgrade) examine(name, address string, status *tallyv1.NodeStatus, seated bool) {
	laggard := Laggard{Name: name, Address: address, Voter: seated, needed: seated}
	switch newest := firstVersions.join(status.GetState().GetNewestRules(), status.GetState().GetNewestMachineVersion()); {
	case status == nil:
		laggard.Reason = "it does not answer"
	case newest.lacks(u.Newest):
		laggard.Reason = fmt.Sprintf("its build %s has %v", status.GetVersion(), newest)
	case seated && status.GetNotReady() != "":
		laggard.Reason = "it is not ready: " + status.GetNotReady()
	default:
		return
	}
	u.Laggards = append(u.Laggards, laggard)
}

// ErrLaggards means that an upgrade was not finished, because some nodes would stop at it.
var ErrLaggards = errors.New("not every node can follow")

// Blocked reports whether a node stands in the way. Any may be left behind but a seat, or a notary that is known to be old.
func (u Upgrade) Blocked(leaveLearners bool) bool {
	return slices.ContainsFunc(u.Laggards, func(l Laggard) bool { return l.needed || !leaveLearners })
}

// FinishUpgrade puts the newest versions in force for good, and returns the index at which it did.
func (o *Operator) FinishUpgrade(ctx context.Context, u Upgrade) (uint64, error) {
	if u.Blocked(true) {
		return 0, ErrLaggards
	}
	return o.askSeats(u.cluster.Voters, func(service tallyv1connect.StateServiceClient) (uint64, error) {
		response, err := service.Upgrade(ctx, &tallyv1.UpgradeRequest{Rules: u.Newest.Rules, MachineVersion: u.Newest.Machine})
		return response.GetIndex(), err
	})
}

// SetBounds changes limits of the state machine, and returns the index at which it did.
func (o *Operator) SetBounds(ctx context.Context, bounds map[string]uint64) (uint64, error) {
	cluster, err := o.SurveyVoters(ctx)
	if err != nil {
		return 0, err
	}
	return o.askSeats(cluster.Voters, func(service tallyv1connect.StateServiceClient) (uint64, error) {
		response, err := service.SetBounds(ctx, &tallyv1.SetBoundsRequest{Bounds: bounds})
		return response.GetIndex(), err
	})
}

// Bounds returns the limits in force at the voter that is furthest on.
func (o *Operator) Bounds(ctx context.Context) (map[string]uint64, error) {
	cluster, err := o.SurveyVoters(ctx)
	var newest *tallyv1.NodeStatus
	for _, voter := range cluster.Voters {
		if voter.Status.GetVerifiedIndex() > newest.GetVerifiedIndex() {
			newest = voter.Status
		}
	}
	bounds := map[string]uint64{}
	maps.Copy(bounds, newest.GetState().GetBounds())
	return bounds, err
}

// askSeats makes a call that is harmless to repeat at each voting seat in turn, until one answers.
func (o *Operator) askSeats(voters []Node, call func(tallyv1connect.StateServiceClient) (uint64, error)) (uint64, error) {
	failure := fmt.Errorf("%w: no voter is voting", ErrUnreachable)
	for _, voter := range voters {
		if voter.State != Voting {
			continue
		}
		index, err := call(tallyv1connect.NewStateServiceClient(connect.NewClient(connecthttp.NewTransport(o.http, "https://"+voter.Address, protoframe.CheckingAnswers()))))
		if err == nil {
			return index, nil
		}
		failure = explain(voter.Address, err)
		if !errors.Is(failure, ErrUnreachable) {
			break
		}
	}
	return 0, failure
}
