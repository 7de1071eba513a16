package fault

import (
	"context"
	"os"

	"tally/internal/testing/lab/hog"
)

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
