package feed

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
)

const (
	// maxBridge covers a TCP sender's shortest timeout and the queue behind it. Whatever lasts longer must
	// show as lateness, or the graph would never leave a dead parent.
	maxBridge = 500 * time.Millisecond
	// standbyRest comes before each connection, and after a bridge that the parent did not end.
	standbyRest = 2 * time.Second
	// standbyShun follows a standby that lied.
	standbyShun = 30 * time.Second
)

// standby bridges short stalls of the link from the parent, which would otherwise add up along a path.
// It keeps an idle connection to the node above the parent, and fetches from there while the parent is late.
// If the stall is further up, that node is as late, and the question costs a few bytes.
type standby struct {
	node  *Node
	pulse pulse
	// overtook says that the log has come from here since the parent was last told where to send from.
	overtook atomic.Bool
}

// hear notes a block from the parent as it arrives.
func (s *standby) hear(a *arrival) {
	if tail := a.Certificate.Tail; a.end == nil && tail.Size >= max(a.First, s.node.cfg.Log.Head().Size) {
		s.pulse.beat(time.Now(), time.UnixMilli(tail.Time), tail.Size-a.First)
	}
}

// run lasts as long as the link to the parent. waiting says whether the parent's blocks wait to be applied.
func (s *standby) run(ctx context.Context, waiting func() bool) {
	for wait.Sleep(ctx, standbyRest) {
		address := s.node.standbyAddress()
		if due, dense := s.pulse.due(); !dense || time.Now().After(due) || address == "" {
			continue
		}
		source, err := open(ctx, s.node.cfg.Dial, address)
		if err != nil {
			continue
		}
		source.patience = 0
		l := newLane(source)
		err = s.watch(l, waiting)
		if source.hangUp(); errors.Is(err, errForged) {
			s.node.complain(address, err)
			wait.Sleep(ctx, standbyShun)
		}
	}
}

// watch bridges stalls from one source, until that fails or is no longer the one to use.
func (s *standby) watch(l *lane, waiting func() bool) error {
	for spokeAt := time.Now(); ; {
		due, dense := s.pulse.due()
		pause := time.Until(due)
		if !dense {
			pause = standbyRest
		} else if pause <= 0 {
			if pause = minStall; !waiting() && s.node.catchingUp.TryAcquire(1) {
				err := s.bridge(l)
				if s.node.catchingUp.Release(1); err != nil {
					return err
				}
				pause = 0
			}
		}
		// Only the ends of earlier requests arrive here, but so a connection that fails is replaced before it is needed.
		if _, err := l.inbox.take(time.After(pause)); err != nil && !errors.Is(err, errSlow) {
			return err
		}
		if time.Since(spokeAt) > standbyRest {
			// An empty request keeps the connection open.
			if err := l.ask(request{}); err != nil || s.node.standbyAddress() != l.address {
				return err
			}
			spokeAt = time.Now()
		}
	}
}

// bridge fetches whatever is new at the source, in laps, until the parent is on time again.
func (s *standby) bridge(l *lane) error {
	n, stalled := s.node, func() bool { due, _ := s.pulse.due(); return time.Now().After(due) }
	for began, first := time.Now(), true; stalled(); {
		if time.Since(began) > maxBridge {
			return errSlow
		}
		f := fetch{node: n, accept: n.accept, at: n.cfg.Log.Head().Size}
		to := max(l.latest, f.at+1)
		if first { // Ask for enough to be refused if the source is hardly ahead.
			to = f.at + s.pulse.stallEntries()
		}
		// Laps stay short, so that a source that is far ahead cannot stretch one past maxBridge.
		to = min(to, f.at+firstSpan)
		err := l.ask(request{From: f.at, To: to})
		if err == nil {
			err = f.stretch(l, to)
		}
		refused := errors.As(err, new(end)) // it has too little, or is busy
		first = refused
		switch {
		case refused:
			wait.Sleep(l.ctx, minStall/2)
		case err != nil:
			return err
		case stalled():
			s.overtook.Store(true)
		}
	}
	return nil
}

// standbyAddress is that of the node above the parent, or of another voter if the parent is one. It may be empty.
func (n *Node) standbyAddress() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch status := n.graph.Status(); {
	case !status.Rooted || len(status.Path) == 0:
		return ""
	case len(status.Path) > 1:
		return status.Path[len(status.Path)-2].Address
	default:
		return n.voters[(slices.Index(n.voters, status.Path[0].Address)+1)%len(n.voters)]
	}
}
