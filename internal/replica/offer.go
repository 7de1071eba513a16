package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/state"
	"tally/verify"
)

// offer is a statement from outside: another voter's, which this one may countersign, or an attestation from the feed.
type offer struct {
	verify.Attestation // the second endorsement of a voter's is this node's to make
	whole              bool
	withRows           bool      // though perhaps of no span
	of                 *instance // whose results it matches

	// Each is made when it is first asked for. A receipt must not wait while the rows are hashed.
	forResults func() *attested
	hashing    sync.Mutex
	busy       atomic.Bool // hashing is held for more than a moment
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

// forRows hashes this node's own spans. A voter signs for all that it knows, and a learner needs only those since its state hash.
// Rows that differ are no proof of a fault: another build may write a row that it leaves as it was. The state hash judges that.
func (o *offer) forRows(base uint64) *attested {
	o.hashing.Lock()
	defer o.hashing.Unlock()
	if o.hashed {
		return o.rows
	}
	o.hashed = true
	o.busy.Store(true)
	defer o.busy.Store(false)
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
