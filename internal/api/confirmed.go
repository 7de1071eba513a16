package api

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/verify"
)

// A node cannot see that its own state is wrong. So unless a read says unproved, whatever comes from the state machine
// is confirmed first: two voters have attested it, or logged its hash, and it matches this node's own.
// A row is read from the newest confirmed state. Any other answer is made from the newest state, and waits until that is confirmed.
// Before rules 4 there are no attestations, and a node answers from its newest state, as the nodes beside it may.

// proving is the proof that a read asks for.
type proving int

const (
	proveNothing proving = iota
	proveByHash          // by the newest state hash, as far as that reaches
	proveNewest          // and by an attestation past that
)

func attestOr(attest bool, otherwise proving) proving {
	if attest {
		return proveNewest
	}
	return otherwise
}

func hasAttestations(v *replica.View) bool { return v.Facts.Rules() >= verify.FourthRules }

// confirms reports whether the read may show only what is confirmed.
func (r reading) confirms() bool { return !r.fresh.unproved && hasAttestations(r.newest) }

// readsConfirmedRows is true even of an unproved read while the node holds back its newest state.
func (r reading) readsConfirmedRows(ctx context.Context, prove proving, least uint64) bool {
	return r.attests(prove) || r.confirms() || r.staysBehind(ctx, least)
}

// attests reports whether the read gets attestations.
func (r reading) attests(prove proving) bool {
	return prove == proveNewest && hasAttestations(r.newest)
}

// evidence is what an answer's proofs lead to. Either part may be missing.
type evidence struct {
	state       *tallyv1.StateProof
	attestation []byte
	attested    uint64 // its size
}

// sizeOver is the size of the tree of results in which an entry is proved, or zero. A state hash comes first, since a file can keep it.
func (e evidence) sizeOver(index uint64) uint64 {
	switch {
	case index < e.state.GetSize():
		return e.state.GetSize()
	case index < e.attested:
		return e.attested
	}
	return 0
}

func (r reading) evidenceOf(c *replica.Confirmed) (e evidence, _ error) {
	if c.Attestation != nil {
		e.attestation, e.attested = c.Attestation, c.Size
	}
	if c.State != nil {
		basis, err := c.State.Basis()
		if err != nil {
			return e, err
		}
		e.state = r.bases.encode(basis)
	}
	return e, nil
}

// proveResult adds the result's proof to an entry that the evidence covers.
func (r reading) proveResult(entry *tallyv1.Entry, by evidence) error {
	size := by.sizeOver(entry.GetIndex())
	if size == 0 {
		return nil
	}
	proof, err := r.store.ProveInclusion(store.ResultTree, entry.GetIndex(), size)
	entry.ResultProof = hashes(proof)
	return failure(err)
}

var errContradicted = errors.New("the voters have contradicted this node's state")

// confirmResult waits until the result of an entry is confirmed, and returns the evidence if that is asked for.
// same is from before the record was read.
func (r reading) confirmResult(ctx context.Context, index uint64, record store.Record, prove proving, same func() bool) (evidence, error) {
	kind := record.Entry.Kind
	waits := (kind == verify.KindCommand || kind == verify.KindFacts) && (r.confirms() || r.attests(prove))
	if !waits && prove == proveNothing {
		return evidence{}, nil
	}
	switch hashed, err := r.Replica.StateProof(); {
	case err == nil && index < hashed.State.Size:
		if prove == proveNothing {
			return evidence{}, nil
		}
		return evidence{state: proofpb.FromState(hashed)}, nil
	case err != nil && !errors.Is(err, replica.ErrNoStateHash):
		return evidence{}, failure(err)
	case !waits:
		return evidence{}, nil
	}
	ctx, cancel := r.await(ctx)
	defer cancel()
	c, err := r.Replica.ConfirmedResults(ctx, index+1)
	if err != nil {
		return evidence{}, unconfirmed(index+1, err)
	}
	defer c.Release()
	if !same() {
		return evidence{}, failure(errContradicted)
	}
	if prove != proveNewest {
		return evidence{}, nil
	}
	by, err := r.evidenceOf(c)
	return by, failure(err)
}

func unconfirmed(size uint64, cause error) error {
	return failure(fmt.Errorf("two voters have yet to confirm this node's state after %d entries: %w", size, cause))
}

// confirmView waits until the state that has just answered a query is confirmed, and has the reading answer for it. same is from before the query.
func (r *reading) confirmView(ctx context.Context, same func() bool) error {
	if !r.confirms() {
		return r.exposeQueried(ctx)
	}
	// An attestation covers results and rows. Another machine may keep what neither shows, and only a state hash covers that.
	confirmed := r.Replica.ConfirmedRows
	if !r.runsLedger {
		confirmed = r.hashedState
	}
	c, err := confirmed(ctx, 0)
	if err != nil || c.Size < r.newest.Size && !r.standsSince(c) {
		if err == nil {
			c.Release()
		}
		ctx, cancel := r.await(ctx)
		defer cancel()
		if c, err = confirmed(ctx, r.newest.Size); err != nil {
			return unconfirmed(r.newest.Size, err)
		}
	}
	if c.Release(); !same() {
		return failure(errContradicted)
	}
	return r.exposeQueried(ctx)
}

func (s *Server) hashedState(ctx context.Context, size uint64) (*replica.Confirmed, error) {
	p, err := s.awaitProved(ctx, size)
	if p == nil {
		return nil, errors.Join(err, replica.ErrNoStateHash)
	}
	return &replica.Confirmed{Size: p.Size, State: p}, nil
}

// standsSince reports whether no entry of the view has changed the state since a state hash. An idle log ends with such entries.
// Attestations reach the log's end by themselves, so it does not read the entries after one.
func (r reading) standsSince(c *replica.Confirmed) bool {
	const most = 4096
	if c.Attestation != nil || r.newest.Size-c.Size > most || c.Size < r.newest.Facts.Changed(verify.FactRules) {
		return false
	}
	changes := errors.New("it changes the state")
	return r.store.Records(c.Size, r.newest.Size, func(_ uint64, record store.Record) error {
		// Time changes the ledger only by ending a hold, which leaves a line.
		timed := record.Entry.Kind == verify.KindFacts && (!r.runsLedger || len(verify.ParseOutcome(record.Result).Lines) > 0)
		if timed || record.Entry.Kind == verify.KindCommand {
			return changes
		}
		return nil
	}) == nil
}
