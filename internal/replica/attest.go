package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"tally/internal/state"
	"tally/verify"
)

// maxOffers bounds the offers from one source that wait for the log to reach them.
const maxOffers = 32

// offer is a statement from outside: another voter's, which this one may countersign, or an attestation from the feed.
type offer struct {
	verify.Attestation // the second endorsement of a voter's is this node's to make
	whole              bool
	withRows           bool      // though perhaps of no span
	of                 *instance // whose results it matches

	// Each is made when it is first asked for. A receipt must not wait while the rows are hashed.
	forResults func() *attested
	hashing    sync.Mutex
	hashed     bool
	rows       *attested
}

// attested is an attestation that this node's state agrees with.
type attested struct {
	verify.Attestation
	raw    []byte
	of     *instance
	recent state.Recent
}

// offers are those of the feed, or one voter's with rows, or one voter's without.
// They are kept apart, so that one that is near and wrong cannot hide another that is right.
type offers struct {
	ahead   []*offer // oldest first
	matched *offer   // the newest whose results are this node's
}

// attestations is what a node knows of the voters' agreement since the last state hash.
type attestations struct {
	mu      sync.Mutex
	sources [2*verify.Seats + 1]offers
	rows    *attested // the newest that a reader has had, so that none gets an older one
	next    chan struct{}
}

// HearVoter takes the statement of the voter that holds the endorsement's seat, which the caller has authenticated.
func (r *Replica) HearVoter(s verify.Statement, by verify.Endorsement, rows bool) {
	from := int(by.Seat)
	if rows {
		from += verify.Seats
	}
	r.take(from, &offer{Attestation: verify.Attestation{Statement: s, Endorsements: [2]verify.Endorsement{by}}, withRows: rows})
}

// HearAttestation takes one whose signatures the caller has checked. The log need not have reached it.
func (r *Replica) HearAttestation(a verify.Attestation) {
	r.take(2*verify.Seats, &offer{Attestation: a, whole: true, withRows: true})
}

func (r *Replica) take(from int, o *offer) {
	o.forResults = sync.OnceValue(func() *attested { return o.complete(0) })
	a := &r.attestations
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.sources[from]
	if len(s.ahead) == maxOffers { // The oldest stays, or a node that lags would reach none.
		s.ahead = slices.Delete(s.ahead, maxOffers/2, maxOffers/2+1)
	}
	s.ahead = append(s.ahead, o)
	r.matchOffers()
}

// keepMatching compares the offers that each new view reaches, beside the applying goroutine.
func (r *Replica) keepMatching(ctx context.Context) {
	for {
		next := r.View().Next
		r.attestations.mu.Lock()
		r.matchOffers()
		r.attestations.mu.Unlock()
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}

// matchOffers needs attestations.mu.
func (r *Replica) matchOffers() {
	a, s, v := &r.attestations, r.state.Load(), r.View()
	for i := range a.sources {
		source := &a.sources[i]
		var best *offer
		source.ahead = slices.DeleteFunc(source.ahead, func(o *offer) bool {
			reached := s != nil && o.Size <= v.Size
			if reached && (best == nil || o.After(best.Statement)) {
				best = o
			}
			return reached
		})
		if old := source.matched; best == nil || old != nil && old.of == s && old.After(best.Statement) || !s.matches(best) {
			continue
		}
		best.of, source.matched = s, best
		close(a.next)
		a.next = make(chan struct{})
	}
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

// complete makes an attestation of an offer, of whose spans this node knows so many. It is nil if this voter may not sign.
func (o *offer) complete(spans int) *attested {
	a := &attested{Attestation: o.Attestation, of: o.of}
	if !o.whole {
		var ok bool
		if a.Endorsements[1], ok = o.of.sign(o.Statement, spans); !ok || a.Endorsements[0].Seat == a.Endorsements[1].Seat {
			return nil
		}
	}
	a.raw = a.Encode()
	return a
}

// genuine checks a voter's signature. That is left to the client for a receipt, but a false one would make learners hang up on this node.
func (o *offer) genuine() bool {
	return o.whole || o.of.r.Trust().History().CheckEndorsement(o.Statement, o.Endorsements[0]) == nil
}

// NextAttested is closed when there may be a newer attestation.
func (r *Replica) NextAttested() <-chan struct{} {
	r.attestations.mu.Lock()
	defer r.attestations.mu.Unlock()
	return r.attestations.next
}

// matched lists the offers that readers could use now, newest first. None accepts the keys of a retired membership.
func (r *Replica) matched() (list []*offer) {
	epoch := r.Trust().History().Membership().Epoch
	r.attestations.mu.Lock()
	defer r.attestations.mu.Unlock()
	for i := range r.attestations.sources {
		source := &r.attestations.sources[i]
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
func (r *Replica) attestedResults(size uint64) *attested {
	for _, o := range r.matched() {
		if o.Size < size {
			break
		}
		if a := o.forResults(); a != nil {
			return a
		}
	}
	return nil
}

// forRows hashes this node's own spans. A voter signs for all that it knows, and a learner needs only those since its state hash.
// Rows that differ are no proof of a fault: another build may write a row that it leaves as it was. The state hash judges that.
func (o *offer) forRows(base uint64) *attested {
	o.hashing.Lock()
	defer o.hashing.Unlock()
	if o.hashed {
		return o.rows
	}
	o.hashed = true
	theirs := o.Spans[:o.Endorsements[0].Spans]
	if o.whole {
		theirs = o.Agreed()
	} else {
		base = 0
	}
	var recent state.Recent
	if len(theirs) > 0 {
		recent = o.of.changes.At(o.Size, max(base, theirs[len(theirs)-1].From))
	}
	own := recent.Spans()
	if len(own) > len(theirs) || !slices.EqualFunc(own, theirs[:len(own)], verify.Span.Equal) || !o.genuine() {
		return nil
	}
	if o.rows = o.complete(len(own)); o.rows != nil {
		o.rows.recent = recent
	}
	return o.rows
}

// attestedRows returns the newest attestation whose spans reach back to a state hash, and the rows at its size.
func (r *Replica) attestedRows(p *Proved) (*attested, state.Rows) {
	var found *attested
	for _, o := range r.matched() {
		if len(o.Spans) == 0 || o.Size <= p.Size {
			continue
		}
		if a := o.forRows(p.Size); a != nil {
			if _, reaches := a.recent.Over(p.Checkpoint); reaches {
				found = a
				break
			}
		}
	}
	r.attestations.mu.Lock()
	defer r.attestations.mu.Unlock()
	for _, a := range []*attested{r.attestations.rows, found} {
		if a == nil || a.of != p.of || a.Size <= p.Size || a.Epoch != r.Trust().History().Membership().Epoch || found != nil && a.Size < found.Size {
			continue
		}
		if rows, reaches := a.recent.Over(p.Checkpoint); reaches {
			r.attestations.rows = a
			return a, rows
		}
	}
	r.attestations.rows = nil
	return nil, state.Rows{}
}

// Attestation returns this voter's newest for the learners. If no peer's rows are its own, it vouches for the results alone.
func (r *Replica) Attestation() (_ verify.Attestation, ok bool) {
	offers := slices.DeleteFunc(r.matched(), func(o *offer) bool { return !o.withRows })
	for _, o := range offers {
		if o.Time < offers[0].Time-attestationPatience.Milliseconds() { // That voter may be down.
			break
		}
		if a := o.forRows(0); a != nil {
			return a.Attestation, true
		}
	}
	for _, o := range offers {
		if a := o.forResults(); a != nil && o.genuine() {
			return a.Attestation, true
		}
	}
	return verify.Attestation{}, false
}
