package fault

import (
	"context"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/scenario"
)

// disturbLinks carries out isolate, cut and slow.
func (p *player) disturbLinks(ctx context.Context, e *play) {
	lift := p.Network.Impose(network.Fault{Links: p.linksOf(e), Delay: e.Delay.D(), Drop: e.Do != scenario.Slow})
	p.lasts(e, p.began(e))
	lift()
	p.ended(e)
	p.awaitRecovery(ctx, e)
}

func (p *player) stall(ctx context.Context, e *play) {
	ends := p.holders(e.targets)
	for _, node := range ends {
		p.hit(e, node, p.SeatOf(node))
	}
	lift := p.Network.Stall(ends[0].Host, ends[1].Host)
	p.lasts(e, p.began(e))
	lift()
	p.ended(e)
	p.awaitRecovery(ctx, e)
}

// linksOf picks the links that an event acts on, and notes the nodes at their ends.
// A region is cut off or slowed as one: its clients still reach its voter.
func (p *player) linksOf(e *play) func(from, to *network.Host) bool {
	picked := map[*network.Host]bool{}
	for _, node := range p.holders(e.targets) {
		picked[node.Host] = true
		p.hit(e, node, p.SeatOf(node))
	}
	return func(from, to *network.Host) bool {
		x, y := from.Region(), to.Region()
		switch {
		case len(e.Between) > 0:
			return x == e.Between[0] && y == e.Between[1] || !e.OneWay && y == e.Between[0] && x == e.Between[1]
		case e.Target.Kind == scenario.RegionMembers:
			return (x == e.Target.Region) != (y == e.Target.Region)
		default:
			return picked[from] || picked[to]
		}
	}
}

// downClients cuts off a region's clients while a fault keeps its voter down, since they are part of the target.
func (p *player) downClients(e *play) (lift func()) {
	if e.Target.Kind != scenario.RegionMembers {
		return func() {}
	}
	clients := p.Clients(e.Target.Region)
	return p.Network.Impose(network.Fault{Drop: true, Links: func(from, to *network.Host) bool { return from == clients || to == clients }})
}

func (p *player) hold(_ context.Context, e *play) {
	lift := p.Network.Impose(network.Fault{Links: p.linksOf(e), Drop: true})
	began, from := p.began(e), p.progress.Highest()
	// A learner may be a little ahead of the receipts, and all must end up far enough behind.
	ahead := func() uint64 {
		for _, learner := range cluster.Local(e.learners) {
			from = max(from, p.progress.Verified(learner.Name))
		}
		return from
	}
	until := p.Scenario.Duration.D()
	if e.For > 0 {
		until = began + e.For.D()
	}
	if p.Layout.Machines > 1 {
		wait.Sleep(p.load, min(until, whenOffered(p.Scenario, e.At.D(), e.Behind))-p.now())
	} else {
		for p.load.Err() == nil && p.now() < until && (p.progress.Highest() < from+e.Behind || p.progress.Highest() < ahead()+e.Behind) {
			wait.Sleep(p.load, time.Millisecond)
		}
	}
	from, to := ahead(), p.progress.Highest()
	lift()
	p.ended(e)
	p.say("release the held learners")
	p.note(func() { e.record.HeldFrom, e.record.HeldTo = &from, new(max(from, to)) })
}

// whenOffered is when the load will surely have offered count more commands than at the given time.
// A machine whose learner is cut off cannot see the log grow, so across machines a hold ends then.
func whenOffered(sc *scenario.Scenario, from time.Duration, count uint64) time.Duration {
	const slack = 1.02 // for chance, and for commands in flight
	left, steps := float64(count)*slack, sc.Load.Rate
	for i, step := range steps {
		begin, end := max(from, step.At.D()), sc.Duration.D()
		if i+1 < len(steps) {
			end = steps[i+1].At.D()
		}
		offered := max(end-begin, 0).Seconds() * step.PerSecond
		if offered >= left {
			return begin + time.Duration(left/step.PerSecond*float64(time.Second))
		}
		left -= offered
	}
	return sc.Duration.D()
}
