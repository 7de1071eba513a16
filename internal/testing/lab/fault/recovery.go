package fault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// awaitRecovery notes when the seats that an event hit on this machine are all voting again.
// The judge works out the recovery of learners from what their readers saw.
func (p *player) awaitRecovery(ctx context.Context, e *play) {
	if len(e.record.Seats) == 0 {
		return
	}
	for _, seat := range e.record.Seats {
		if err := p.awaitVoting(ctx, scenario.Region(seat)); err != nil {
			p.fail("seat %s did not recover from %s: %v", seat, e.Event, err)
			return
		}
	}
	p.note(func() { e.record.Recovered = new(p.now()) })
}

// awaitVoting waits until a seat's holder votes, and has all the entries that the log has now.
func (p *player) awaitVoting(ctx context.Context, seat scenario.Region) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	size := max(p.Survey(ctx).Size, p.progress.Highest())
	surveyed := time.Now()
	return cluster.Poll(ctx, pollEvery, func() error {
		if time.Since(surveyed) > time.Second { // the seat may have gone to another node
			p.Survey(ctx)
			surveyed = time.Now()
		}
		holder := p.Holder(seat)
		if holder.Crashed() && p.load.Err() != nil {
			defer giveUp()
		}
		if err := holder.Serving(ctx, size); err != nil {
			return fmt.Errorf("%s: %w", holder.Name, err)
		}
		if p.Holder(seat) != holder {
			return errors.New("the seat has just changed hands")
		}
		return nil
	})
}

// checkVoters is the last word on recovery: with every fault over, all three seats vote.
func (p *player) checkVoters(ctx context.Context) {
	if !p.HasClients() || len(p.failures) > 0 {
		return
	}
	for _, seat := range scenario.Regions {
		if err := p.awaitVoting(ctx, seat); err != nil {
			p.fail("seat %s does not vote after the load: %v", seat, err)
		}
	}
}

// awaitNewKey returns what waits until a seat votes under another key than now. A voter takes a moment to learn that its notary has lost its data.
func (p *player) awaitNewKey(ctx context.Context, seat scenario.Region) (await func()) {
	listed := func() (uint64, error) {
		status, err := p.Holder(seat).Status(ctx)
		if err != nil {
			return 0, err
		}
		memberships := status.GetMemberships()
		return memberships[len(memberships)-1].GetSeats()[seat.Index()].GetGeneration(), nil
	}
	before, _ := listed() // A holder that is down finds out before it votes again.
	return func() {
		_ = cluster.Poll(ctx, pollEvery, func() error { // The judge reports a generation that never changes.
			if now, err := listed(); err != nil || now == before {
				return errors.New("the seat has its old key")
			}
			return nil
		})
		_ = p.awaitVoting(ctx, seat) // awaitRecovery reports it
	}
}
