package mesh

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed"
	"tally/internal/feed/local"
	"tally/verify"
)

// haltPause follows a block that the log could not take for a reason of its own, for which it has raised its alarm.
const haltPause = time.Second

// applyParcels gives the log whatever extends it, until the node stops.
func (l *learner) applyParcels() {
	for l.ctx.Err() == nil {
		head := l.cfg.Log.Head()
		l.mu.Lock()
		chain := l.chain(head)
		l.mu.Unlock()
		if chain == nil {
			wait.For(l.ctx, l.ready)
			continue
		}
		if last := chain[len(chain)-1]; l.doubts(last) {
			l.step(func(now time.Duration) { l.passOver(now, last) })
			continue
		}
		err := l.cfg.Log.Accept(join(chain))
		l.step(func(now time.Duration) { l.applied(now, chain, err) })
		if err != nil && !errors.Is(err, verify.ErrStale) && !local.IsRefusal(err) {
			wait.Sleep(l.ctx, haltPause)
		}
	}
}

// chain lists parcels that lead from the log's end to a certificate, or is nil. The caller holds mu.
func (l *learner) chain(head local.Head) (chain []*parcel) {
	l.parcels = slices.DeleteFunc(l.parcels, func(p *parcel) bool {
		return p.end < head.Size || p.end == head.Size && (!p.certified || !local.Newer(p.Certificate.Tail, head.Certificate.Tail))
	})
	for at := head.Size; ; {
		var best *parcel
		for _, p := range l.parcels {
			if p.First > at || p.end < at || p.end == at && !p.certified {
				continue
			}
			if best == nil || p.certified && !best.certified || p.certified == best.certified && p.end > best.end {
				best = p
			}
		}
		if best == nil {
			return nil
		}
		chain, at = append(chain, best), best.end
		if best.certified {
			return chain
		}
	}
}

func join(chain []*parcel) verify.Block {
	b, at := chain[0].Block, chain[0].end
	for _, p := range chain[1:] {
		b.Runs, b.Certificate, b.Order, at = slices.Concat(b.Runs, p.From(at).Runs), p.Certificate, p.Order, p.end
	}
	return b
}

func (l *learner) applied(now time.Duration, chain []*parcel, err error) {
	switch {
	case err == nil || errors.Is(err, verify.ErrStale):
		l.parcels = slices.DeleteFunc(l.parcels, func(p *parcel) bool { return slices.Contains(chain, p) })
		for _, p := range chain {
			l.unacked += p.bytes
		}
	case local.IsRefusal(err):
		for _, p := range chain {
			l.reject(now, p, err)
		}
	default:
		l.fedAt = now
	}
	l.noteHead(now)
}

// reject drops a parcel that the log refused. Its source may have lied, or may hold a second history, so it is audited too.
func (l *learner) reject(now time.Duration, p *parcel, cause error) {
	l.parcels = slices.DeleteFunc(l.parcels, func(other *parcel) bool { return other == p })
	if b := p.sealed; b != nil {
		l.policy.Spoilt(&b.record)
		l.Forget(&b.record)
		seat := l.history().Membership().Seats[b.seal.Seat]
		feed.Complain(l.cfg.Logger, seat.Address, fmt.Errorf("a block that it sealed failed: %w", cause))
		l.audit(now)
		return
	}
	k := p.fetched.link
	feed.Complain(l.cfg.Logger, k.called, cause)
	l.policy.False(now, p.fetched.Range)
	l.accuse(now, k)
	l.askTestimony(k)
}
