package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// ProveResult returns the entry at an index, with its attachment, and with its result proved by
// a state hash that two voters logged. Until they have logged one past it, the error is [ErrUnproved].
func (r *Reader) ProveResult(ctx context.Context, index uint64) (Found, error) {
	fresh := Freshness{MinIndex: index + 1}
	return ask(ctx, r, func(ctx context.Context, n *node) (Found, error) {
		response, err := n.log.ProveResult(ctx, &tallyv1.ProveResultRequest{Freshness: fresh.message(), Index: index, Attachment: true})
		if err != nil {
			return Found{}, err
		}
		found, err := r.checkEntry(ctx, n, response, index, fresh)
		if err != nil {
			return Found{}, err
		}
		state, err := r.checkState(ctx, n, response.GetState())
		if err != nil {
			return Found{}, err
		}
		if err := found.proveResult(state, response.GetEntry().GetResultProof()); err != nil {
			return Found{}, unverified(err)
		}
		if found.State == nil {
			return Found{}, fmt.Errorf("%w: the voters have logged no state hash past entry %d", ErrUnproved, index)
		}
		return found, nil
	})
}

// checkState returns the checked state of an answer, or nil if it has none.
func (r *Reader) checkState(ctx context.Context, n *node, m *tallyv1.StateProof) (*verify.StateProof, error) {
	if m == nil {
		return nil, nil //nolint:nilnil // having no state is not a failure
	}
	proof, err := toStateProof(m)
	if err != nil {
		return nil, unverified(err)
	}
	if proof.Certificate.Epoch > r.trust.epoch() {
		if err := r.learnHandovers(ctx, n); err != nil {
			return nil, err
		}
	}
	err = r.trust.History().CheckState(proof)
	if errors.Is(err, verify.ErrOldEpoch) {
		return nil, errBehind
	}
	return &proof, unverified(err)
}

func toStateProof(m *tallyv1.StateProof) (p verify.StateProof, _ error) {
	if len(m.GetWitnesses()) != len(p.Witnesses) {
		return p, errors.New("a state proof needs two witnesses")
	}
	roots, err := toHashes([][]byte{m.GetLogRoot(), m.GetResultsRoot(), m.GetMachineHash()})
	if err != nil {
		return p, err
	}
	p.State = verify.State{Size: m.GetSize(), Log: roots[0], Results: roots[1], Machine: roots[2]}
	for i, w := range m.GetWitnesses() {
		witness := &p.Witnesses[i]
		witness.Seat, witness.Index = w.GetSeat(), w.GetIndex()
		witness.Proof, err = toHashes(w.GetProof())
		if err := errors.Join(err, witness.ID.UnmarshalText([]byte(w.GetId()))); err != nil {
			return p, err
		}
	}
	p.Certificate, err = verify.ParseNote([]byte(m.GetCertificate()))
	return p, err
}

// proveResult checks the record's result against a checked state, if there is one that has passed it.
func (r *Record) proveResult(state *verify.StateProof, encodedProof [][]byte) error {
	if state == nil || r.Index >= state.State.Size {
		return nil
	}
	proof, err := toHashes(encodedProof)
	if err != nil {
		return err
	}
	r.State, r.ResultProof = state, proof
	return state.State.CheckResult(r.Index, r.Result, proof)
}
