package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// basis is what two voters have agreed on, and an answer's proofs lead to: a state hash, a newer attestation, both or neither.
type basis struct {
	hashed   *agreedState
	attested *verify.ProvedState
}

// basedAnswer is an answer that may carry a basis.
type basedAnswer interface {
	GetState() *tallyv1.StateProof
	GetAttestation() []byte
}

// basisOf checks the signatures of an answer's basis.
func (r *Reader) basisOf(ctx context.Context, n *node, answer basedAnswer) (b basis, err error) {
	if m := answer.GetState(); m != nil {
		if b.hashed, err = r.provedState(ctx, n, m); err != nil {
			return basis{}, err
		}
	}
	raw := answer.GetAttestation()
	if len(raw) == 0 {
		return b, nil
	}
	attested, err := r.trust.attested(raw)
	if errors.Is(err, verify.ErrUnknownEpoch) {
		parsed, _ := verify.ParseAttestation(raw) // It has just been parsed.
		if err := r.reachEpoch(ctx, n, parsed.Epoch); err != nil {
			return basis{}, err
		}
		attested, err = r.trust.attested(raw)
	}
	if errors.Is(err, verify.ErrOldEpoch) {
		return basis{}, errBehind
	}
	b.attested = &attested
	return unless(b, err)
}

// over returns the state in whose tree of results an entry is proved, or nil. A state hash comes first, since a file can keep it.
func (b basis) over(index uint64) *verify.ProvedState {
	switch {
	case b.hashed != nil && index < b.hashed.Size():
		return &b.hashed.ProvedState
	case b.attested != nil && index < b.attested.Size():
		return b.attested
	}
	return nil
}

// rows returns the newest state that proves the ledger's rows, or nil if there is none.
func (b basis) rows() (*verify.ProvedState, error) {
	switch {
	case b.hashed == nil || b.hashed.Rows(ledger.GapsTable) == 0: // A state from before the switch has no tables.
		return nil, nil //nolint:nilnil // having no state is not a failure
	case b.attested == nil:
		return &b.hashed.ProvedState, nil
	}
	state, err := b.attested.Over(b.hashed.ProvedState)
	return &state, err
}

// provedAt is the prefix that a state is of, if that is as fresh as a read asks. certificate is the answer's own.
func provedAt(state *verify.ProvedState, certificate *verify.Certificate, fresh Freshness) (Verified, error) {
	if state.Size() < fresh.MinIndex {
		return Verified{}, unverified(fmt.Errorf("it proves the state at index %d, which is older than was asked for", state.Size()))
	}
	logTime := state.Time()
	if certificate.Size == state.Size() { // An idle log has a later time than its entries.
		logTime = certificate.Time
	}
	return Verified{Index: state.Size(), LogTime: time.UnixMilli(logTime).UTC(), Root: state.Log()}, fresh.admits(logTime)
}

// checkRows checks each proof, and gives only the rows that they show. allRead says whether every proof has been used.
func checkRows(proofs []*tallyv1.RowProof, state *verify.ProvedState) (_ ledger.Rows, allRead func() bool, _ error) {
	checked, read := make([][]byte, len(proofs)), make([]bool, len(proofs))
	for i, m := range proofs {
		proof, err := proofpb.ToRow(m)
		if err == nil {
			checked[i], err = state.CheckRow(proof)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	rows := func(table string, at machine.Slot) ([]byte, error) {
		for i, m := range proofs {
			if m.GetTable() == table && m.GetSlot() == uint64(at) {
				read[i] = true
				return checked[i], nil
			}
		}
		return nil, fmt.Errorf("nothing proves row %d of the table %s", at, table)
	}
	return rows, func() bool { return !slices.Contains(read, false) }, nil
}

// proveResult checks the record's result against a basis that has passed it. It leaves any other unconfirmed.
func (r *Record) proveResult(b basis, m *tallyv1.Entry) error {
	state := b.over(r.Index)
	if state == nil {
		return nil
	}
	path, err := toHashes(m.GetResultProof())
	stamp, stampErr := proofpb.ToStamp(m.GetStamp())
	if err := errors.Join(err, stampErr); err != nil {
		return err
	}
	if state.CheckOutcome(r.Index, verify.OutcomeProof{Result: r.Result, Stamp: stamp, Path: path}) != nil {
		return fmt.Errorf("the result of entry %d %w", r.Index, verify.ErrProof)
	}
	if r.Confirmed, r.Stamp = true, stamp; state != b.attested {
		r.State, r.ResultProof = &b.hashed.proof, path
	}
	return nil
}
