package fault

import (
	"context"
	"os"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/hog"
)

// withhold takes turns on every processor of this machine.
func (p *player) withhold(ctx context.Context, e *play) {
	ctx, lift := context.WithCancel(ctx)
	go func() {
		p.lasts(e, p.began(e))
		lift()
	}()
	host, _ := os.Hostname() // only so that machines take different turns
	p.check(e, hog.Withhold(ctx, e.Event, p.random(e.number, host)))
	p.ended(e)
}

// withholdFrom stops one node in turns, with its packets, as the host of its machine would.
func (p *player) withholdFrom(b *blow, began time.Duration) {
	ctx, lift := context.WithCancel(p.load)
	defer lift()
	if b.For > 0 {
		defer time.AfterFunc(began+b.For.D()-p.now(), lift).Stop()
	}
	for begin, end := range hog.TurnsOf(b.Event).From(time.Now(), p.random(b.number, b.node.Name)) {
		if !wait.Sleep(ctx, time.Until(begin)) || ctx.Err() != nil {
			return
		}
		p.Network.HoldUp(b.node.Host, end)
		resume := b.node.Pause()
		wait.Sleep(ctx, time.Until(end))
		resume()
	}
}
