package fault

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// targets is what an event's target came to.
type targets struct {
	seats    []scenario.Region
	learners []*cluster.Node
	notaries bool // the seats stand for their notaries, and not their holders
}

func (t targets) String() string {
	if len(t.learners) > 4 {
		return fmt.Sprintf(" (%d learners)", len(t.learners))
	} else if len(t.seats) == 0 {
		return fmt.Sprint(" ", cluster.Names(t.learners))
	}
	return fmt.Sprint(" ", t.seats)
}

func byLeader(t scenario.Target) bool {
	return t.Kind == scenario.Fastest || t.Kind == scenario.Follower
}

// headStart is how long before an event its target is resolved.
func (p *player) headStart(t scenario.Target) time.Duration {
	switch {
	case p.Layout.Machines <= 1:
		return 0
	case byLeader(t):
		return firstLook
	}
	return lookahead
}

func (p *player) resolve(ctx context.Context, e *play) targets {
	switch {
	case len(e.Between) > 0:
		if e.Do == scenario.Stall {
			p.Survey(ctx) // a swap may have changed who holds the seats
		}
		return targets{seats: e.Between}
	case e.Target.Kind == scenario.NoTarget:
		return targets{}
	case e.Target.Kind == scenario.Notary:
		return targets{seats: []scenario.Region{e.Target.Region}, notaries: true}
	case e.Target.Kind == scenario.Notaries:
		return targets{seats: scenario.Regions[:], notaries: true}
	case e.Target.Kind == scenario.LearnerShare:
		return targets{learners: p.share(e)}
	case e.Target.Kind == scenario.Relays:
		return targets{learners: p.relays(ctx)}
	case !p.watchesVoters() && e.Do != scenario.Isolate && e.Do != scenario.Slow:
		return targets{} // it does not concern this machine, and a thousand such must not ask the voters
	}
	leader := 0
	if byLeader(e.Target) {
		leader = p.leader(ctx, p.start.Add(e.At.D()))
	} else if len(p.Voters) > len(p.Seats().Holders) {
		p.Survey(ctx)
	}
	switch e.Target.Kind {
	case scenario.Voters:
		return targets{seats: scenario.Regions[:]}
	case scenario.Fastest:
		return targets{seats: []scenario.Region{scenario.Regions[leader]}}
	case scenario.Follower:
		return targets{seats: []scenario.Region{scenario.Regions[(leader+1+p.random(e.number, "").IntN(2))%3]}}
	default:
		return targets{seats: []scenario.Region{e.Target.Region}}
	}
}

// leader returns the seat that leads for an event. Machines cannot confer, so each also looks a little earlier, and goes
// by that if its last look finds no leader or ends late, when it may already show another machine's fault.
func (p *player) leader(ctx context.Context, due time.Time) int {
	leader := p.Survey(ctx).Leader.Index()
	if p.Layout.Machines > 1 {
		wait.Sleep(ctx, time.Until(due)-lookahead)
		if last := p.Survey(ctx).Leader.Index(); last >= 0 && (leader < 0 || time.Now().Before(due)) {
			leader = last
		}
	}
	return max(leader, 0)
}

// watchesVoters reports whether this machine has the clients, a voter or a spare.
func (p *player) watchesVoters() bool { return p.HasClients() || len(cluster.Local(p.Voters)) > 0 }

// share draws anew for each event, except that events with one backup's name get the same learners.
func (p *player) share(e *play) []*cluster.Node {
	random := p.random(e.number, "")
	if e.Name != "" {
		random = p.random(0, e.Name)
	}
	learners := slices.Clone(p.Learners)
	random.Shuffle(len(learners), func(i, j int) { learners[i], learners[j] = learners[j], learners[i] })
	return learners[:max(1, int(math.Round(e.Target.Percent*float64(len(learners))/100)))]
}

// relays are this machine's learners that have children, and the learners that feed this machine's.
func (p *player) relays(ctx context.Context) []*cluster.Node {
	var relayAt sync.Map
	var asking sync.WaitGroup
	for _, learner := range cluster.Local(p.Learners) {
		asking.Go(func() {
			status, _ := learner.Status(ctx) // one that is down relays nothing
			relayAt.Store(status.GetFeed().GetParent(), true)
			if len(status.GetFeed().GetChildren()) > 0 {
				relayAt.Store(learner.Address, true)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(slices.Clone(p.Learners), func(n *cluster.Node) bool {
		_, relays := relayAt.Load(n.Address)
		return !relays
	})
}

// holders returns the nodes that the targets stand for now.
func (p *player) holders(t targets) []*cluster.Node {
	nodes := slices.Clone(t.learners)
	for _, seat := range t.seats {
		nodes = append(nodes, p.nodeOf(t, seat))
	}
	return nodes
}

func (p *player) nodeOf(t targets, seat scenario.Region) *cluster.Node {
	if t.notaries {
		return p.Notaries[seat.Index()]
	}
	return p.Holder(seat)
}

// hit lists a node in the event's record, if it is this machine's. A voter or notary goes by its seat.
func (p *player) hit(e *play, node *cluster.Node, seat scenario.Region) {
	p.note(func() {
		if node.IsLocal() && seat == "" {
			e.record.Learners = append(e.record.Learners, node.Name)
		} else if node.IsLocal() {
			e.record.Seats = append(e.record.Seats, string(seat))
		}
	})
}
