package mesh

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/transport"
)

const (
	// A link is cut once TCP has timed out on it, and it has brought nothing for cutSilence. By then the voters count its head as silent.
	cutSilence = headSilence + knockTime
	// A learner knocks every knockTime at first, and later so that it wastes a sixteenth of the outage, or mostPause.
	knockTime = 100 * time.Millisecond
)

// errRevived ends a link that is dialled again at once.
var errRevived = errors.New("the path to it is back")

// revive shortens the end of an outage. TCP doubles its wait with each timeout, at both ends, so a connection may stay
// silent for as long again as the path was down. A learner that is starved therefore knocks with new connections.
// When one gets through, it replaces all that were cut.
func (l *learner) revive() {
	for wait.For(l.ctx, l.starving) {
		l.awaitPaths()
	}
}

// awaitPaths returns when the learner is fed again, and has no link left that is cut.
func (l *learner) awaitPaths() {
	ctx, cancel := context.WithCancel(l.ctx)
	var knocks sync.WaitGroup
	defer knocks.Wait()
	defer cancel()
	cut, opened := map[*link]bool{}, make(chan struct{}, 1)
	pause := time.NewTimer(knockTime)
	for began := time.Now(); ; pause.Reset(min(mostPause, max(knockTime, time.Since(began)/16))) {
		back := false
		select {
		case <-opened:
			back = true
		case <-pause.C:
		case <-ctx.Done():
			return
		}
		starved := l.findCut(cut)
		for k := range cut {
			// If this end's own resending has got through, the other end's may still be waiting.
			if back || !k.conn.Sending().TimedOut {
				k.end(errRevived)
				delete(cut, k)
			}
		}
		if links := slices.Collect(maps.Keys(cut)); len(links) > 0 {
			knocks.Go(func() { l.knock(ctx, links[rand.N(len(links))].called, opened) })
		} else if !starved {
			return
		}
	}
}

// findCut brings a set of links that are cut up to date.
func (l *learner) findCut(cut map[*link]bool) (starved bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	silent := func(k *link) bool { return k.ctx.Err() == nil && l.now()-time.Duration(k.readAt.Load()) > cutSilence }
	maps.DeleteFunc(cut, func(k *link, _ bool) bool { return !silent(k) })
	for _, c := range l.calls {
		starved = starved || c.subscription.Watch
		if k := c.link; k != nil && silent(k) && k.conn.Sending().TimedOut {
			cut[k] = true
		}
	}
	return starved
}

func (l *learner) knock(ctx context.Context, address string, opened chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	conn, err := l.cfg.Dial(ctx, address, transport.Mesh)
	if err == nil {
		_ = conn.Close() // nothing was sent on it
		wait.Nudge(opened)
	}
}
