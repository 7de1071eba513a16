package replica

import (
	"context"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/internal/state"
	"tally/verify"
)

// attestationPatience is how long a read waits for an attestation before it sees to it that a state hash is coming.
const attestationPatience = 200 * time.Millisecond

// Confirmed is a size at which two voters agree with this node, and the evidence of that. It is safe for concurrent use.
type Confirmed struct {
	Size uint64
	Log  verify.Hash // the root of those entries
	Time int64       // the newest that those entries have logged
	// Attestation is in binary form, and shared. It is nil if State is itself at Size.
	Attestation []byte
	// State is the state hash. It is nil if the attestation is all that was needed.
	State *Proved
	// Rows are the tables at Size. Only ConfirmedRows gives them.
	state.Rows
}

// Release lets the rows go. Call it once.
func (c *Confirmed) Release() {
	if c.State != nil {
		c.State.Release()
	}
}

// ConfirmedResults returns the newest evidence for the results and lines of at least size entries, and waits for it
// unless size is zero. They are proved in the store's ResultTree at its Size. It fails with ErrNoStateHash.
func (r *Replica) ConfirmedResults(ctx context.Context, size uint64) (*Confirmed, error) {
	return r.awaitConfirmed(ctx, size, func(p *Proved) *Confirmed {
		if a := r.attestedResults(size); a != nil && (p == nil || a.Size > p.Size) {
			return &Confirmed{Size: a.Size, Log: a.Log, Time: a.Time, Attestation: a.raw}
		}
		return nil
	})
}

// ConfirmedRows is ConfirmedResults with the rows too, which may trail the results by some milliseconds.
func (r *Replica) ConfirmedRows(ctx context.Context, size uint64) (*Confirmed, error) {
	wait.Nudge(r.rowsRead)
	return r.awaitConfirmed(ctx, size, func(p *Proved) *Confirmed {
		if p == nil {
			return nil
		}
		if a, rows := r.attestedRows(p, size); a != nil {
			return &Confirmed{Size: a.Size, Log: a.Log, Time: a.Time, Attestation: a.raw, State: p, Rows: rows}
		}
		return nil
	})
}

// Attested returns the newest attestation of this node's results in a binary form that callers share, or nil if it is of fewer than size entries.
func (r *Replica) Attested(size uint64) (verify.Statement, []byte) {
	if a := r.attestedResults(size); a != nil {
		return a.Statement, a.raw
	}
	return verify.Statement{}, nil
}

// awaitConfirmed takes what attested makes of the newest state hash, which may be nil, or else that hash alone.
func (r *Replica) awaitConfirmed(ctx context.Context, size uint64, attested func(*Proved) *Confirmed) (*Confirmed, error) {
	var prompt <-chan time.Time
	for {
		nextAttested := r.NextAttested()
		p, nextProved := r.newestProved()
		c := attested(p)
		switch {
		case p == nil:
		case c == nil:
			c = &Confirmed{Size: p.Size, Log: p.agreed.State.Log, Time: p.Time, State: p, Rows: p.Rows()}
		case c.State == nil:
			p.Release()
		}
		if c != nil && c.Size >= size {
			return c, nil
		}
		if c != nil {
			c.Release()
		}
		if err := r.haltError(); err != nil {
			return nil, err
		}
		if size == 0 {
			return nil, ErrNoStateHash
		}
		if prompt == nil {
			prompt = time.After(r.patienceForAttestation())
		}
		select {
		case <-nextAttested:
		case <-nextProved:
		case <-prompt:
			r.barriers.request() // An idle log ends with the voters' own entries, which prompt no checkpoint. A barrier does.
		case <-ctx.Done():
			return nil, fmt.Errorf("%w for the first %d entries: %w", ErrNoStateHash, size, context.Cause(ctx))
		}
	}
}

func (r *Replica) patienceForAttestation() time.Duration {
	if r.Attests() {
		return attestationPatience
	}
	return 0
}

// Attests reports whether the rules in force have attestations.
func (r *Replica) Attests() bool { return r.Facts().Rules() >= verify.FourthRules }
