package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/wait"
)

const (
	// A stream is dense if its blocks come this close together on average. Only then is a short silence a sign of anything.
	denseGap = 15 * time.Millisecond
	// A dense stream has stalled after minStall, or after stallGaps of its usual gaps if that is longer.
	minStall  = 30 * time.Millisecond
	stallGaps = 4
	// maxBridge covers a TCP sender's shortest timeout and the queue behind it. Whatever lasts longer must
	// show as lateness, or the graph would never leave a dead parent.
	maxBridge = 500 * time.Millisecond
	// standbyRest comes before each connection, and after a bridge that the parent did not end.
	standbyRest = 2 * time.Second
	// standbyShun follows a standby that lied.
	standbyShun = 30 * time.Second
)

// pulse is when a parent last sent something new, and how often it does.
type pulse struct {
	mu  sync.Mutex
	at  time.Time
	gap time.Duration // smoothed
}

func (p *pulse) beat(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at.IsZero() {
		p.gap = 2 * denseGap
	} else {
		p.gap += (min(now.Sub(p.at), 4*denseGap) - p.gap) / 16
	}
	p.at = now
}

// due is when the stream will count as stalled, if it is dense.
func (p *pulse) due() (at time.Time, dense bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at.Add(max(minStall, stallGaps*p.gap)), !p.at.IsZero() && p.gap <= denseGap
}

// standby bridges short stalls of the link from the parent, which would otherwise add up along a path.
// It keeps an idle connection to the node above the parent, and fetches from there while the parent is silent.
// If the stall is further up, that node has nothing new either, and the question costs a few bytes.
type standby struct {
	node  *Node
	pulse pulse
	// overtook says that the log has come from here since the parent was last told where to send from.
	overtook atomic.Bool
}

// hear notes a block from the parent as it arrives.
func (s *standby) hear(a *arrival) {
	if a.end == nil && a.Certificate.Size >= s.node.cfg.Log.Head().Size {
		s.pulse.beat(time.Now())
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

// bridge fetches whatever is new at the source, in laps, until the parent sends something new again.
func (s *standby) bridge(l *lane) error {
	n, stalled := s.node, func() bool { due, _ := s.pulse.due(); return time.Now().After(due) }
	for began := time.Now(); stalled(); {
		if time.Since(began) > maxBridge {
			return errSlow
		}
		f := fetch{node: n, accept: n.accept, at: n.cfg.Log.Head().Size}
		// Laps stay short, so that a source that is far ahead cannot stretch one past maxBridge.
		to := min(max(l.latest, f.at+1), f.at+firstSpan)
		err := l.ask(request{From: f.at, To: to})
		if err == nil {
			err = f.stretch(l, to)
		}
		switch {
		case errors.As(err, new(end)): // it has nothing new, or is busy
			l.latest = 0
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
