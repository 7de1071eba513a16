package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/state"
	"tally/verify"
)

// maxOffers bounds the offers from one source that wait for the log to reach them.
const maxOffers = 32

// Rows cost less the more are hashed together. So after those of restAfter entries, a node hashes no more for restTime, unless a read needs them.
const (
	restAfter = 256
	restTime  = 24 * time.Millisecond
)

// offers are those of the feed, or one voter's with rows, or one voter's without.
// They are kept apart, so that one that is near and wrong cannot hide another that is right.
type offers struct {
	ahead   []*offer // oldest first
	matched *offer   // the newest whose results are this node's
}

// attestations is what a node knows of the voters' agreement since the last state hash.
type attestations struct {
	// The replica's own, which it only reads.
	view  *atomic.Pointer[View]
	state *atomic.Pointer[instance]

	rowsRead chan struct{} // nudged by each read of rows
	offered  chan struct{} // nudged by each offer that is ahead of the log
	matching sync.Mutex    // held while results are hashed, which no reader must wait for

	mu      sync.Mutex
	sources [2*verify.Seats + 1]offers
	rows    *attested // the newest that a reader may have had, so that none gets an older one
	next    chan struct{}

	restUntil time.Time
	awaitedAt time.Time // when somebody last found no attestation of the results that it needed
}

// awaitedFor is how long one wait for results stands for more to come.
const awaitedFor = time.Second

// AwaitsResults reports whether somebody has lately had to wait for an attestation of results.
func (a *attestations) AwaitsResults() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.awaitedAt) < awaitedFor
}

// HearVoter takes the statement of the voter that holds the endorsement's seat, which the caller has authenticated.
func (a *attestations) HearVoter(s verify.Statement, by verify.Endorsement, rows bool) {
	from := int(by.Seat)
	if rows {
		from += verify.Seats
	}
	a.take(from, &offer{Attestation: verify.Attestation{Statement: s, Endorsements: [2]verify.Endorsement{by}}, withRows: rows})
}

// HearAttestation takes one whose signatures the caller has checked. The log need not have reached it.
func (a *attestations) HearAttestation(whole verify.Attestation) {
	a.take(2*verify.Seats, &offer{Attestation: whole, whole: true, withRows: true})
}

func (a *attestations) take(from int, o *offer) {
	o.forResults = sync.OnceValue(func() *attested { return o.complete(0) })
	a.mu.Lock()
	s := &a.sources[from]
	if len(s.ahead) == maxOffers { // The oldest stays, or a node that lags would reach none.
		s.ahead = slices.Delete(s.ahead, maxOffers/2, maxOffers/2+1)
	}
	s.ahead = append(s.ahead, o)
	a.mu.Unlock()
	if a.matchOffers() {
		wait.Nudge(a.offered)
	}
}

// keepMatching compares the offers that each new view reaches, beside the applying goroutine. It sleeps while none is ahead.
func (a *attestations) keepMatching(ctx context.Context) {
	for wait.For(ctx, a.offered) {
		for ctx.Err() == nil {
			next := a.view.Load().Next
			if !a.matchOffers() {
				break
			}
			wait.For(ctx, next)
		}
	}
}

// matchOffers reports whether any is left.
func (a *attestations) matchOffers() (left bool) {
	a.matching.Lock()
	defer a.matching.Unlock()
	s, v := a.state.Load(), a.view.Load()
	for i := 0; i < len(a.sources) && s != nil; i++ {
		source := &a.sources[i]
		a.mu.Lock()
		best := source.takeReached(s, v.Size)
		left = left || len(source.ahead) > 0
		a.mu.Unlock()
		if best == nil || !s.matches(best) {
			continue
		}
		a.mu.Lock()
		best.of, source.matched = s, best
		close(a.next)
		a.next = make(chan struct{})
		a.mu.Unlock()
	}
	return left || s == nil
}

// takeReached removes the offers up to a size, and returns the newest, unless the state has matched a later one.
func (source *offers) takeReached(s *instance, size uint64) (best *offer) {
	source.ahead = slices.DeleteFunc(source.ahead, func(o *offer) bool {
		if o.Size <= size && (best == nil || o.After(best.Statement)) {
			best = o
		}
		return o.Size <= size
	})
	if old := source.matched; best != nil && old != nil && old.of == s && old.After(best.Statement) {
		return nil
	}
	return best
}

// matches compares results. Against two voters the node is wrong. Against one, nobody knows until the third has spoken.
func (s *instance) matches(o *offer) bool {
	own, err := s.r.statementAt(o.Size)
	if err != nil || own.Log != o.Log { // It is pruned here, or of another history, which is for the certificates to show.
		return false
	}
	same := own.Results == o.Results && own.Time == o.Time
	if !same && o.whole && !s.retired.Load() {
		s.discard(o.Size, fmt.Errorf("this node's results of the first %d entries have the root %v, but two seats attested %v", o.Size, own.Results, o.Results))
	}
	return same
}

// NextAttested is closed when there may be a newer attestation.
func (a *attestations) NextAttested() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.next
}

// matched lists the offers that readers could use now, newest first. None accepts the keys of a retired membership.
func (a *attestations) matched() (list []*offer) {
	epoch := a.view.Load().Trust.History().Membership().Epoch
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.sources {
		source := &a.sources[i]
		if o := source.matched; o != nil && o.of.retired.Load() {
			source.matched = nil // It would keep that state in memory.
		} else if o != nil && o.Epoch == epoch {
			list = append(list, o)
		}
	}
	slices.SortStableFunc(list, func(a, b *offer) int { return cmp.Compare(b.Size, a.Size) })
	return list
}

// attestedResults gives the newest attestation, if it is of at least size entries.
func (a *attestations) attestedResults(size uint64) *attested {
	for _, o := range a.matched() {
		if o.Size < size {
			break
		}
		if whole := o.forResults(); whole != nil {
			return whole
		}
	}
	if size > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.awaitedAt = time.Now()
	}
	return nil
}

// attestedRows returns the newest attestation whose spans reach back to a state hash, and the rows at its size.
// It returns the one before if that is of at least size entries, and the newest is being hashed or is not yet worth it.
func (a *attestations) attestedRows(p *Proved, size uint64) (*attested, state.Rows) {
	for _, o := range a.matched() {
		if _, reaches := verify.SpansBackTo(o.Spans, p.Size); !reaches || o.Size <= p.Size {
			continue
		}
		if last, rows := a.showRows(p, nil); last != nil && (last.Size >= size || o.Size < size) {
			if a.resting() || o.busy.Load() && o.Time-last.Time <= attestationPatience.Milliseconds() {
				return last, rows
			}
		}
		if whole := o.forRows(p.Size); whole != nil {
			if _, reaches := whole.recent.Over(p.Checkpoint); reaches {
				return a.showRows(p, whole)
			}
		}
	}
	return a.showRows(p, nil)
}

func (a *attestations) resting() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Now().Before(a.restUntil)
}

// showRows returns what a reader has found, which may be nil, unless an earlier reader had a later one that still serves.
func (a *attestations) showRows(p *Proved, found *attested) (*attested, state.Rows) {
	epoch := a.view.Load().Trust.History().Membership().Epoch
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, whole := range []*attested{a.rows, found} {
		if whole == nil || whole.of != p.of || whole.Size <= p.Size || whole.Epoch < epoch || found != nil && whole.Size < found.Size {
			continue
		}
		if rows, reaches := whole.recent.Over(p.Checkpoint); reaches {
			if a.rows != nil && whole.Size >= a.rows.Size+restAfter {
				a.restUntil = time.Now().Add(restTime)
			}
			a.rows = whole
			return whole, rows
		}
	}
	a.rows = nil
	return nil, state.Rows{}
}

// keepRowsHashed hashes the rows of each new attestation ahead of the readers, for as long as there are any.
func (a *attestations) keepRowsHashed(ctx context.Context, proved func() (*Proved, error)) {
	for wait.For(ctx, a.rowsRead) {
		for until := time.Now().Add(attestationPatience); time.Now().Before(until) && ctx.Err() == nil; {
			next := a.NextAttested()
			if p, err := proved(); err == nil {
				a.attestedRows(p, 0)
				p.Release()
			}
			wait.For(ctx, next)
		}
	}
}

// Attestation returns this voter's newest for the learners. If no peer's rows are its own, it vouches for the results alone.
func (a *attestations) Attestation() (_ verify.Attestation, ok bool) {
	offers := slices.DeleteFunc(a.matched(), func(o *offer) bool { return !o.withRows })
	for _, o := range offers {
		if o.Time < offers[0].Time-attestationPatience.Milliseconds() { // That voter may be down.
			break
		}
		if whole := o.forRows(0); whole != nil {
			return whole.Attestation, true
		}
	}
	for _, o := range offers {
		if whole := o.forResults(); whole != nil && o.genuine() {
			return whole.Attestation, true
		}
	}
	return verify.Attestation{}, false
}
