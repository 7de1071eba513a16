package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/transport"
	"tally/internal/storage/store"
	"tally/verify"
)

// The states of a Node.
const (
	Voting      = "voting"
	Waiting     = "waiting"
	Candidate   = "candidate"
	Retired     = "retired"
	Serving     = "serving"  // a learner or notary that is ready
	Reported    = "reported" // a learner or notary that is known only by what the voters say
	Unreachable = "unreachable"
)

// Cluster is one look at every node that could be found.
type Cluster struct {
	ID            verify.ClusterID `json:"cluster"`
	Epoch         uint64           `json:"epoch"`
	Leader        string           `json:"leader"`
	VerifiedIndex uint64           `json:"verified_index"`
	Voters        []Node           `json:"voters"`   // one for each seat
	Unseated      []Node           `json:"unseated"` // candidates and retired voters
	Notaries      []Node           `json:"notaries"` // those of the seated voters
	Learners      []Node           `json:"learners"`
	Alarms        []Alarm          `json:"alarms"`
	// LackTrust names the nodes that are not known to have the newest revocations and CAs.
	LackTrust []string `json:"lack_trust"`

	Memberships []*tallyv1.Membership `json:"-"` // the newest ones, oldest first

	comingRules uint64 // those of an upgrade that is about to be finished
}

// Node is one voter, learner or notary.
type Node struct {
	Name          string             `json:"name"`
	Address       string             `json:"address"`
	Seat          string             `json:"seat,omitempty"`
	NotaryOf      string             `json:"notary_of,omitempty"` // the voter that a notary serves
	Generation    *uint64            `json:"generation,omitempty"`
	State         string             `json:"state"`
	Detail        string             `json:"detail,omitempty"` // what it waits for, or why it is unreachable
	Version       string             `json:"version,omitempty"`
	VerifiedIndex uint64             `json:"verified_index"`
	Behind        uint64             `json:"behind_entries"`
	StalenessMS   int64              `json:"staleness_ms"`
	RoundTripsMS  map[string]float64 `json:"round_trips_ms,omitempty"` // by seat, for links that are up
	Slow          *Slow              `json:"slow,omitempty"`
	Parent        string             `json:"parent,omitempty"` // the name of the node that feeds it its home stripe
	Children      int                `json:"children"`
	Thin          bool               `json:"thin,omitempty"`
	Sealing       bool               `json:"sealing,omitempty"`  // this voter seals the learners' blocks
	Standing      string             `json:"standing,omitempty"` // a learner's, in the roster
	Stripe        int                `json:"stripe,omitempty"`   // the one that it relays, from 1
	LateStripes   int                `json:"late_stripes,omitempty"`

	Status *tallyv1.NodeStatus `json:"-"` // nil if unreachable

	refuses bool // it runs, and has refused this machine's credential
}

// promisedMS is the p99 from which a voter's commands count as [Slow].
const promisedMS = 50

// Slow describes a voter's commands of the last ten seconds, if their p99 is over the promised one.
type Slow struct {
	P99MS          float64 `json:"p99_ms"`
	Stage          string  `json:"largest_stage"`
	StageP99MS     float64 `json:"largest_stage_p99_ms"`
	ProcessorP99MS float64 `json:"processor_p99_ms"`
}

// Alarm is a node's alarm, or one that only shows from outside.
type Alarm struct {
	Node   string `json:"node"` // empty for the whole cluster
	Code   string `json:"code"`
	Detail string `json:"detail"`
	Action string `json:"action"`
}

// Survey finds the current voters and asks each learner that they know of. It fails only if no node answers.
func (o *Operator) Survey(ctx context.Context) (Cluster, error) {
	return o.describe(o.crawl(ctx, slices.Concat(o.voters, o.learners), neighbours))
}

// SurveyVoters is Survey without the walk. It also starts from any addresses given.
// The learners only lead it to the voters, so it asks none if it finds those at work.
func (o *Operator) SurveyVoters(ctx context.Context, also ...string) (Cluster, error) {
	return o.describe(o.crawl(ctx, slices.Concat(o.voters, also), voterAddresses, o.learners...))
}

func (o *Operator) describe(answers map[string]answer) (Cluster, error) {
	c := Cluster{ID: o.genesis.ID(), Unseated: []Node{}, Notaries: []Node{}, Learners: []Node{}, Alarms: []Alarm{}, LackTrust: []string{}}
	guide := bestInformed(answers)
	if guide == nil {
		return c, o.whyNoAnswer(answers)
	}
	membership := newestMembership(guide)
	c.Epoch, c.VerifiedIndex, c.Memberships = membership.GetEpoch(), guide.GetVerifiedIndex(), guide.GetMemberships()
	c.Leader = guide.GetVoter().GetLeader()

	listed := map[string]bool{}
	for _, seat := range membership.GetSeats() {
		c.Voters = append(c.Voters, c.seated(seat, answers))
		listed[seat.GetIdentity()] = true
	}
	c.listNotaries(guide, answers)
	for _, node := range c.others(answers, o.learners) {
		if listed[node.Name] {
			continue
		}
		listed[node.Name] = true
		if node.Status.GetVoter() != nil {
			c.Unseated = append(c.Unseated, node)
		} else {
			c.Learners = append(c.Learners, node)
		}
	}
	slices.SortFunc(c.Learners, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	c.collectAlarms()
	return c, nil
}

// bestInformed picks the answer with the newest membership and the longest log. A learner's counts only
// if no voter answered: voters do not lie.
func bestInformed(answers map[string]answer) (best *tallyv1.NodeStatus) {
	rank := func(s *tallyv1.NodeStatus) []uint64 {
		isVoter := uint64(0)
		if s.GetVoter() != nil {
			isVoter = 1
		}
		return []uint64{isVoter, newestMembership(s).GetEpoch(), s.GetVoter().GetTerm(), s.GetVerifiedIndex()}
	}
	for _, a := range answers {
		if newestMembership(a.status) != nil && (best == nil || slices.Compare(rank(a.status), rank(best)) > 0) {
			best = a.status
		}
	}
	return best
}

// whyNoAnswer prefers a refusal, which says more than silence does.
func (o *Operator) whyNoAnswer(answers map[string]answer) error {
	silent := []error{errors.New("no node could be reached; check that they run, or add a current address to the connection settings")}
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		err := answers[address].err
		if err != nil && !errors.Is(err, ErrUnreachable) {
			return err
		}
		silent = append(silent, err)
	}
	return errors.Join(silent...)
}

func (c *Cluster) seated(seat *tallyv1.Seat, answers map[string]answer) Node {
	address := seat.GetAddress()
	for other, a := range answers { // it may have moved
		if a.status.GetName() == seat.GetIdentity() && answers[address].status.GetName() != seat.GetIdentity() {
			address = other
		}
	}
	a := answers[address]
	if a.status != nil && a.status.GetName() != seat.GetIdentity() {
		a = answer{err: fmt.Errorf("%s answers at this address instead", a.status.GetName())}
	}
	node := c.node(address, a, answers)
	node.Name, node.Seat, node.Generation = seat.GetIdentity(), seat.GetName(), new(seat.GetGeneration())
	return node
}

// others lists the nodes that answered, then those known only to the voters, then the expected learners
// of which nothing is known.
func (c *Cluster) others(answers map[string]answer, expected []string) []Node {
	var answered, silent []Node
	isFed := map[string]bool{}
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		a := answers[address]
		if a.status == nil || a.status.GetNotary() != nil {
			continue
		}
		answered = append(answered, c.node(address, a, answers))
		for _, f := range followers(a.status) {
			isFed[f.GetAddress()] = true
			silent = append(silent, Node{
				Name: f.GetName(), Address: f.GetAddress(), State: Reported, Parent: f.GetParent(), Thin: f.GetThin(),
				VerifiedIndex: f.GetVerifiedIndex(), Behind: c.behind(f.GetVerifiedIndex()), StalenessMS: f.GetStalenessMs(),
				refuses: errors.Is(answers[f.GetAddress()].err, transport.ErrCredential),
			})
		}
	}
	for _, address := range expected {
		if a := answers[address]; a.status == nil && !isFed[address] {
			silent = append(silent, c.node(address, a, answers))
		}
	}
	return append(answered, silent...)
}

func (c *Cluster) behind(index uint64) uint64 { return c.VerifiedIndex - min(index, c.VerifiedIndex) }

func (c *Cluster) node(address string, a answer, answers map[string]answer) Node {
	s := a.status
	if s == nil {
		return Node{Name: address, Address: address, State: Unreachable, Detail: fmt.Sprint(cmp.Or(a.err, ErrUnreachable)), refuses: errors.Is(a.err, transport.ErrCredential)}
	}
	parent := s.GetFeed().GetParent()
	node := Node{
		Name: s.GetName(), Address: address, State: Serving, Detail: s.GetNotReady(), Version: s.GetVersion(),
		VerifiedIndex: s.GetVerifiedIndex(), Behind: c.behind(s.GetVerifiedIndex()),
		Parent: cmp.Or(answers[parent].status.GetName(), parent), Children: len(s.GetFeed().GetChildren()), Thin: s.GetFeed().GetThin(),
		Sealing: s.GetFeed().GetSealing(), LateStripes: int(s.GetFeed().GetLateStripes()), Status: s,
	}
	if s.GetLogTimeMs() > 0 {
		node.StalenessMS = max(0, s.GetClockMs()-s.GetLogTimeMs())
	}
	if node.Detail != "" {
		node.State = Waiting
	}
	if voter := s.GetVoter(); voter != nil {
		node.State = strings.ToLower(strings.TrimPrefix(voter.GetState().String(), "VOTER_STATE_"))
		if r := voter.GetRecent(); r.GetP99Ms() > promisedMS {
			node.Slow = &Slow{r.GetP99Ms(), r.GetLargestStage(), r.GetLargestStageP99Ms(), r.GetProcessorP99Ms()}
		}
		node.RoundTripsMS = map[string]float64{}
		for _, link := range voter.GetLinks() {
			if link.GetUp() {
				node.RoundTripsMS[link.GetSeat()] = link.GetRoundTripMs()
			}
		}
	}
	return node
}

// AwaitSettled waits until any two voters could carry the log, every learner that is expected or found serves, and all of
// them have the same revocations and CAs. If it is given the names of some nodes, it waits for no other learner.
func (o *Operator) AwaitSettled(ctx context.Context, only ...string) error {
	began, voters, heard := time.Now(), newCarriers(), answerers{}
	return Await(ctx, func() error {
		waited := time.Since(began)
		c, err := o.Survey(ctx)
		if err != nil {
			return unlessSilent(err)
		}
		if err := c.narrowTo(only); err != nil {
			return err
		}
		carrying, answering := voters.check(c.Voters), heard.check(c.Learners)
		for _, node := range slices.Concat(c.Voters, c.Notaries, c.Learners) {
			if node.Detail != "" {
				return fmt.Errorf("%s is %s: %s", node.Name, node.State, node.Detail)
			}
		}
		for _, a := range c.Alarms {
			if a.Code == store.AlarmStuck {
				return fmt.Errorf("%s: %s", a.Node, a.Detail)
			}
		}
		if len(c.LackTrust) > 0 {
			return errors.New("these nodes' revocations or CAs differ from the newest: " + someOf(c.LackTrust))
		}
		if err := cmp.Or(carrying, answering, c.checkReports(waited)); err != nil {
			return err
		}
		return o.checkLastCopies(ctx, c.Voters)
	})
}
