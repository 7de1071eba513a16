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

const (
	// haltPause follows a block that the log could not take for a reason of its own, for which it has raised its alarm.
	haltPause = time.Second
	// Parcels that wait are applied as one block of up to mergedBytes. Reads wait for a block, so it takes only milliseconds.
	mergedBytes = 3 << 20
	// mostMerged bounds the time under the node's lock, since each link of a chain is looked for among all parcels.
	mostMerged = 16
)

// applyParcels gives the log whatever extends it, until the node stops.
func (l *learner) applyParcels() {
	var singlyTo uint64 // where the last merged chain ended that failed
	for l.ctx.Err() == nil {
		head := l.cfg.Log.Head()
		l.mu.Lock()
		chain := l.chain(head)
		single := len(chain)
		if chain != nil && head.Size >= singlyTo {
			chain = l.merge(chain)
		}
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
		if len(chain) > single && err != nil { // Only each parcel's own certificate can say whose fault that is.
			singlyTo = chain[len(chain)-1].end
			continue
		}
		l.step(func(now time.Duration) { l.applied(now, chain, err) })
		if err != nil && !errors.Is(err, verify.ErrStale) && !local.IsRefusal(err) {
			wait.Sleep(l.ctx, haltPause)
		}
	}
}

// chain lists parcels that lead from the log's end to a certificate, or is nil. The caller holds mu.
func (l *learner) chain(head local.Head) []*parcel {
	l.parcels = slices.DeleteFunc(l.parcels, func(p *parcel) bool {
		return p.end < head.Size || p.end == head.Size && (!p.certified || !local.Newer(p.Certificate.Tail, head.Certificate.Tail))
	})
	return l.chainFrom(head.Size, head.Size)
}

// merge lengthens a chain by those that wait behind it. A learner that is behind then checks fewer signatures, and hands fewer blocks
// from one thread to another. On a busy host each such step takes milliseconds, and it would not gain on the log. The caller holds mu.
func (l *learner) merge(chain []*parcel) []*parcel {
	for len(chain) < mostMerged {
		last := chain[len(chain)-1]
		longer, bytes := append(chain, l.chainFrom(last.end, last.end+1)...), 0
		for _, p := range longer {
			bytes += p.bytes
		}
		if next := longer[len(longer)-1]; next == last || bytes > mergedBytes || !local.Mergeable(last.Certificate, next.Certificate) || l.doubts(next) {
			break
		}
		chain = longer
	}
	return chain
}

// chainFrom leads from an index to the first certificate that has at least a size.
func (l *learner) chainFrom(at, least uint64) (chain []*parcel) {
	for {
		var best *parcel
		for _, p := range l.parcels {
			if p.First > at || p.end < max(at, least) || p.end == at && !p.certified {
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
		l.reject(now, err, chain...)
	default:
		l.fedAt = now
	}
	l.noteHead(now)
}

// reject drops parcels that the log refused together, or only those that relays have spoilt.
func (l *learner) reject(now time.Duration, cause error, chain ...*parcel) {
	explained := false
	for _, p := range chain {
		explained = l.exposeForgers(now, p) || explained
	}
	// A tail has no certificate of its own, so it may be the false one, or be made to seem so.
	shared := slices.ContainsFunc(chain, func(p *parcel) bool { return p.fetched != nil && !p.certified })
	for _, p := range chain {
		switch {
		case explained:
		case !shared:
			l.blame(now, p, cause)
		case p.sealed != nil:
			l.spoil(p.sealed)
		default:
			l.policy.Drop(p.fetched.Range)
		}
	}
	if shared && !explained {
		l.waryUntil = now + waryTime
	}
}

// blame drops a parcel that the log refused. Its source may have lied, or may hold a second history, so it is audited too.
func (l *learner) blame(now time.Duration, p *parcel, cause error) {
	l.parcels = slices.DeleteFunc(l.parcels, func(other *parcel) bool { return other == p })
	if b := p.sealed; b != nil {
		l.spoil(b)
		seat := l.history().Membership().Seats[b.seal.Seat]
		feed.Complain(l.cfg.Logger, seat.Address, fmt.Errorf("a block that it sealed failed: %w", cause))
		l.audit(now)
		return
	}
	k := p.fetched.link
	feed.Complain(l.cfg.Logger, k.called, cause)
	l.policy.False(now, p.fetched.Range)
	l.accuse(now, k)
	l.askForAudit(k)
}
