package fault

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tally/internal/testing/lab/cluster"
)

// replace gives each seat in turn to one of its spares. The spare's machine makes the request.
// Machines cannot confer, so where there is a choice the operator's machine makes both that and the request.
func (p *player) replace(ctx context.Context, e *play) {
	var all []*cluster.Node
	for _, node := range p.Voters {
		if node.Role == cluster.Spare && node.Event == e.number {
			all = append(all, node)
		}
	}
	p.began(e)
	each := max(p.Scenario.Spares, 1)
	for i, seat := range e.seats {
		spares := all[i*each:][:each]
		for _, spare := range spares {
			p.Network.Place(spare.Host, seat)
		}
		if each == 1 && !spares[0].IsLocal() || each > 1 && !p.HasOperator() {
			continue
		}
		// They were asked when the target was picked. A try of the wrong one could outlast a hold.
		slices.SortStableFunc(spares, func(x, y *cluster.Node) int { return cmp.Compare(y.Cores(), x.Cores()) })
		seated, err := p.offer(ctx, e, spares, func(spare *cluster.Node) (uint64, error) { return spare.TakeSeat(ctx, seat) })
		if !errors.Is(err, cluster.ErrUnfit) {
			p.note(func() { e.record.Seats = append(e.record.Seats, string(seat)) })
		}
		if err != nil {
			p.fail("%s: %v", e.Event, err)
			return
		}
		p.say("%s holds seat %s from index %d", seated.Name, seat, *e.record.Index)
	}
	p.ended(e)
	p.awaitRecovery(ctx, e)
}

// offer has the first spare that is not unfit take a seat. If all are, it returns the last refusal.
func (p *player) offer(ctx context.Context, e *play, spares []*cluster.Node, take func(*cluster.Node) (index uint64, _ error)) (seated *cluster.Node, err error) {
	for _, seated = range spares {
		// The command also refuses a change that would lose the quorum; an operator would try that again.
		err = p.insist(ctx, e, func() error {
			index, err := take(seated)
			if err == nil {
				p.note(func() { e.record.Index = &index })
			}
			return err
		})
		if !errors.Is(err, cluster.ErrUnfit) {
			break
		}
	}
	return seated, err
}
