package fault

import (
	"context"
	"errors"
	"sync"
	"time"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// loss is a loss of data by one voter or its notary. Its channel closes when the seat has recovered, or never will.
type loss struct {
	seat scenario.Region
	over chan struct{}
}

// blow is an event's effect on one node: a learner, a notary, or whoever holds a seat when it lands.
type blow struct {
	*play
	seat    scenario.Region
	node    *cluster.Node
	loss    *loss
	waitFor []<-chan struct{}
	backup  *backup
}

// prepareOnNodes handles the actions that are done to processes and their disks.
func (p *player) prepareOnNodes(e *play) func(context.Context) {
	var blows []*blow
	for i, node := range p.holders(e.targets) {
		b := &blow{play: e, node: node}
		if len(e.seats) > 0 {
			b.seat = e.seats[i]
		} else if !node.IsLocal() {
			continue
		}
		p.queueLoss(b)
		p.check(e, p.planBackup(b))
		blows = append(blows, b)
	}
	return func(ctx context.Context) {
		var landing sync.WaitGroup
		for _, b := range blows {
			landing.Go(func() { p.land(ctx, b) })
		}
		landing.Wait()
		p.began(e) // even if there was nothing to hit
		p.awaitRecovery(ctx, e)
	}
}

func (p *player) queueLoss(b *blow) {
	if !b.Do.LosesData() || b.seat == "" {
		return
	}
	for _, earlier := range p.losses {
		if earlier.seat != b.seat {
			b.waitFor = append(b.waitFor, earlier.over)
		}
	}
	b.loss = &loss{b.seat, make(chan struct{})}
	p.losses = append(p.losses, b.loss)
}

func (p *player) land(ctx context.Context, b *blow) {
	if b.loss != nil {
		defer close(b.loss.over)
	}
	if p.awaitTurn(ctx, b); ctx.Err() != nil {
		p.fail("%s never happened, since what it waited for did not finish", b.Event)
		return
	}
	p.hit(b.play, b.node, b.seat)
	if b.loss != nil {
		p.bereft.add(b.seat, 1)
		defer p.bereft.add(b.seat, -1)
	}
	if b.loss != nil && b.notaries {
		p.reset.add(b.seat, 1)
		defer p.reset.add(b.seat, -1)
		defer p.awaitNewKey(ctx, b.seat)()
	}
	began := p.began(b.play)
	switch {
	case b.Do.Restarts() || b.Do == scenario.Pause:
		p.takeDown(ctx, b, began)
	case !b.node.IsLocal():
	case b.Do == scenario.Backup:
		p.backUp(ctx, b)
	case b.Do == scenario.Lie:
		p.check(b.play, b.node.Lie(1, p.random(b.number, b.node.Name).Uint64()))
		p.lasts(b.play, began)
		p.check(b.play, b.node.Lie(-1, 0))
	case b.Do == scenario.Withhold:
		p.withholdFrom(b, began)
	case b.Do == scenario.SlowDisk:
		p.check(b.play, b.node.SlowDisk(b.Delay.D()))
		p.lasts(b.play, began)
		p.check(b.play, b.node.SlowDisk(-b.Delay.D()))
	}
	p.ended(b.play)
	if b.loss != nil || b.Do == scenario.PowerCut && b.seat != "" {
		p.awaitRestart(ctx, b.node, began)
		p.shaken.add(b.seat, 1)
	}
	if b.loss != nil {
		_ = p.awaitVoting(ctx, b.seat) // awaitRecovery reports it
	}
}

// awaitTurn waits for other voters' recoveries, and for the backup that the blow needs.
func (p *player) awaitTurn(ctx context.Context, b *blow) {
	due, waited := p.now(), false
	for _, over := range b.waitFor {
		select {
		case <-over:
			continue
		default:
			waited = true
		}
		select {
		case <-over:
		case <-ctx.Done():
		}
	}
	if !waited {
		return
	}
	p.note(func() { b.record.Delayed = max(b.record.Delayed, p.now()-due) })
	if b.seat != "" {
		b.node = p.nodeOf(b.targets, b.seat)
	}
}

func (p *player) takeDown(ctx context.Context, b *blow, began time.Duration) {
	defer p.downClients(b.play)()
	switch {
	case !b.node.IsLocal():
		p.lasts(b.play, began)
		return
	case b.Do == scenario.Pause:
		defer b.node.Pause()()
		p.lasts(b.play, began)
		return
	case b.Do.LosesData():
		b.node.Stop()
	default:
		b.node.Kill()
	}
	p.check(b.play, p.harm(ctx, b))
	p.lasts(b.play, began)
	p.check(b.play, b.node.Restart())
}

// harm does to the disk of a node that is down whatever the action does.
func (p *player) harm(ctx context.Context, b *blow) error {
	random := p.random(b.number, b.node.Name)
	switch b.Do {
	case scenario.PowerCut:
		lost, err := b.node.LosePower(random)
		p.say("%s lost %d unsynced bytes and %d changes of name", b.node.Name, lost.Bytes, lost.Names)
		return err
	case scenario.Corrupt:
		files, err := b.node.Corrupt(random)
		p.say("%s has flipped bytes in %v", b.node.Name, files)
		return err
	case scenario.Wipe:
		return b.node.Wipe(ctx)
	case scenario.Restore, scenario.Rollback:
		return p.goBack(ctx, b)
	default:
		return nil
	}
}

// awaitRestart waits for a voter on another machine to be a process that began after the given time.
func (p *player) awaitRestart(ctx context.Context, node *cluster.Node, after time.Duration) {
	if node.IsLocal() {
		return
	}
	_ = cluster.Poll(ctx, retryWait, func() error {
		status, err := node.Status(ctx)
		if err == nil && time.UnixMilli(status.GetStartedMs()).Before(p.start.Add(after-lookahead)) {
			return errors.New("not restarted yet")
		}
		return err
	})
}
