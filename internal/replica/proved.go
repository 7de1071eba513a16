package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"tally/internal/replica/rules"
	"tally/internal/state"
	"tally/verify"
)

// maxUnsettled bounds the hashed checkpoints that wait for their verdict. Each keeps the rows that were overwritten since.
const maxUnsettled = 3

// Proved is the state at a checkpoint whose hash two seats have logged, and which matches this node's own.
// It is safe for concurrent use.
type Proved struct {
	*state.Checkpoint
	r      *Replica
	of     *instance
	held   bool              // it has tables, and so keeps its snapshot
	agreed verify.StateProof // with no certificate or proofs
	basis  atomic.Pointer[verify.StateProof]
}

// Release lets the rows of this checkpoint go. Call it once for each call of Replica.Proved.
func (p *Proved) Release() {
	if p.held {
		p.Checkpoint.Release()
	}
}

// Copy is as for a [state.Checkpoint].
func (p *Proved) Copy(tables ...string) (*Proved, error) {
	own, err := p.Checkpoint.Copy(tables...)
	if err != nil {
		return nil, err
	}
	return &Proved{Checkpoint: own, r: p.r, of: p.of, held: true, agreed: p.agreed}, nil
}

// Proved returns the newest agreed state, or ErrNoStateHash.
func (r *Replica) Proved() (*Proved, error) {
	p, _ := r.newestProved()
	if p == nil {
		return nil, ErrNoStateHash
	}
	return p, nil
}

// AwaitProved returns the first agreed state that reflects at least size entries.
func (r *Replica) AwaitProved(ctx context.Context, size uint64) (*Proved, error) {
	for {
		p, next := r.newestProved()
		if p != nil && p.Size >= size {
			return p, nil
		}
		if p != nil {
			p.Release()
		}
		select {
		case <-next:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w for the first %d entries: %w", ErrNoStateHash, size, context.Cause(ctx))
		}
	}
}

func (r *Replica) newestProved() (_ *Proved, next <-chan struct{}) {
	r.proving.Lock()
	defer r.proving.Unlock()
	if p := r.proved; p != nil && p.held {
		p.Hold()
	}
	return r.proved, r.nextProved
}

// offerProved takes over the caller's hold on p.
func (r *Replica) offerProved(p *Proved) {
	r.proving.Lock()
	defer r.proving.Unlock()
	if p.of.retired.Load() {
		p.Release()
		return
	}
	r.replaceProved(p)
}

// withdrawProved stops the proofs of a state that has been retired.
func (r *Replica) withdrawProved(s *instance) {
	r.proving.Lock()
	defer r.proving.Unlock()
	if r.proved != nil && r.proved.of == s {
		r.replaceProved(nil)
	}
}

func (r *Replica) replaceProved(p *Proved) {
	if r.proved != nil {
		r.proved.Release()
	}
	close(r.nextProved)
	r.proved, r.nextProved = p, make(chan struct{})
}

// await keeps a hashed checkpoint until its verdict. It needs s.mu.
func (s *instance) await(c *state.Checkpoint, own verify.State, layout *verify.Layout) {
	p := &Proved{Checkpoint: c, r: s.r, of: s, held: layout != nil && len(layout.Tables) > 0, agreed: verify.StateProof{State: own, Layout: layout}}
	if p.held {
		c.Hold()
	}
	// The oldest stays, or no verdict would find its checkpoint if they all came late.
	if len(s.unsettled) == maxUnsettled {
		s.unsettled[1].Release()
		s.unsettled = slices.Delete(s.unsettled, 1, 2)
	}
	s.unsettled = append(s.unsettled, p)
}

// agree serves proofs from the checkpoint that a verdict has matched, and drops the earlier ones. It needs s.mu.
func (s *instance) agree(v rules.Verdict) {
	s.agreed = &verify.StateProof{State: v.Own, Witnesses: witnesses(v)}
	for len(s.unsettled) > 0 && s.unsettled[0].Size <= v.Own.Size {
		p := s.unsettled[0]
		s.unsettled = slices.Delete(s.unsettled, 0, 1)
		if p.Size < v.Own.Size {
			p.Release()
			continue
		}
		p.agreed.Witnesses, s.agreed.Layout = s.agreed.Witnesses, p.agreed.Layout
		s.r.offerProved(p)
		s.changes.Forget(v.Own.Size)
	}
}

// Basis proves the state hash. It stays the same until the membership changes, so that a reader checks it only once.
func (p *Proved) Basis() (verify.StateProof, error) {
	v := p.r.View()
	if known := p.basis.Load(); known != nil && known.Certificate.Epoch == v.Certificate.Epoch && known.Certificate.Epoch == v.Trust.History().Membership().Epoch {
		return *known, nil
	}
	basis, err := p.r.prove(v, p.agreed)
	if err == nil {
		p.basis.Store(&basis)
	}
	return basis, err
}

// ProveFact proves a row of the facts from the genesis, as it stood at the newest agreed state.
// It fails with state.ErrNoRow if the row was never set by then. The caller decides who may see it.
func (r *Replica) ProveFact(t verify.FactType, key string) (verify.FactProof, error) {
	p, err := r.Proved()
	if err != nil {
		return verify.FactProof{}, err
	}
	defer p.Release()
	proof, found := p.Facts.Prove(t, key)
	if !found {
		return proof, fmt.Errorf("%w: the fact %v %.64q at index %d", state.ErrNoRow, t, key, p.Size)
	}
	proof.State, err = p.Basis()
	for _, h := range r.Trust().History().Handovers() {
		if h.Membership.Epoch <= proof.State.Certificate.Epoch {
			proof.Handovers = append(proof.Handovers, h)
		}
	}
	return proof, err
}
