package api

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/store"
	"tally/machine"
)

// GetCertificate implements LogService.
func (s *Server) GetCertificate(ctx context.Context, request *tallyv1.GetCertificateRequest) (*tallyv1.GetCertificateResponse, error) {
	fresh := freshness(request.GetFreshness())
	fresh.toEnd = true
	r, err := s.beginProof(ctx, readsHeads, fresh)
	if err != nil {
		return nil, err
	}
	return &tallyv1.GetCertificateResponse{Verified: r.verified(), Certificate: r.note()}, nil
}

// GetHandovers implements LogService.
func (s *Server) GetHandovers(ctx context.Context, request *tallyv1.GetHandoversRequest) (*tallyv1.GetHandoversResponse, error) {
	r, err := s.begin(ctx, readsHeads, demand{})
	if err == nil {
		// A proof of the state may be under the newest membership, so the caller needs them all.
		err = r.exposeIndex(ctx, r.newest.Trust.Era().Start)
	}
	if err != nil {
		return nil, err
	}
	return &tallyv1.GetHandoversResponse{Verified: r.verified(), Handovers: handoversWithin(r.view.Trust, request.GetAfterEpoch())}, nil
}

// GetEntry implements LogService.
func (s *Server) GetEntry(ctx context.Context, request *tallyv1.GetEntryRequest) (*tallyv1.GetEntryResponse, error) {
	r, err := s.beginProof(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	entry, _, err := r.entry(ctx, request.GetIndex(), request.GetAttachment(), proveNothing)
	return &tallyv1.GetEntryResponse{Verified: r.verified(), Certificate: r.note(), Entry: entry}, err
}

// entry returns the entry at an index with its proofs, or nil if the node lacks it. It may move the reading on.
func (r *reading) entry(ctx context.Context, index uint64, attachment bool, prove proving) (*tallyv1.Entry, evidence, error) {
	if err := r.exposeEntry(ctx, index); err != nil || index >= r.size() {
		return nil, evidence{}, err
	}
	same := r.Replica.SameState()
	record, err := r.record(index)
	if err != nil {
		return nil, evidence{}, err
	}
	by, err := r.confirmResult(ctx, index, record, prove, same)
	if err == nil && by.state != nil {
		err = r.exposeMembership(ctx)
	}
	if err != nil {
		return nil, evidence{}, err
	}
	entry, err := r.provedEntry(ctx, index, record, attachment)
	if err == nil {
		err = r.proveResult(entry, by)
	}
	return entry, by, err
}

// Lookup implements LogService.
func (s *Server) Lookup(ctx context.Context, request *tallyv1.LookupRequest) (*tallyv1.LookupResponse, error) {
	r, err := s.beginProof(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	id, err := parseID(request.GetId())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	index, found, err := r.store.Lookup(id)
	if err != nil {
		return nil, failure(err)
	}
	response := new(tallyv1.LookupResponse)
	if found {
		var by evidence
		response.Entry, by, err = r.entry(ctx, index, request.GetAttachment(), attestOr(request.GetAttest(), proveNothing))
		response.State, response.Attestation = by.state, by.attestation
	} else {
		// R7. An archive's index of ids is not certified, so only the node's own whole log counts.
		response.Final = r.store.First() == 0 && id.Time() <= r.view.Certificate.Forgotten && s.Voter != nil && s.Voter.AllHaveForgotten(ctx, id)
	}
	response.Verified, response.Certificate = r.verified(), r.note()
	return response, err
}

// ProveInclusion implements LogService.
func (s *Server) ProveInclusion(ctx context.Context, request *tallyv1.ProveInclusionRequest) (*tallyv1.ProveInclusionResponse, error) {
	r, err := s.beginProof(ctx, readsOwn, freshness(request.GetFreshness()))
	if err == nil {
		err = r.exposeEntry(ctx, request.GetIndex())
	}
	if err != nil {
		return nil, err
	}
	response, index := &tallyv1.ProveInclusionResponse{Verified: r.verified(), Certificate: r.note()}, request.GetIndex()
	if index >= r.size() {
		return response, nil
	}
	if !r.caller.ReadsAll {
		if _, err := r.record(index); err != nil {
			return nil, err
		}
	}
	leaf, leafErr := r.store.Leaf(index)
	proof, proofErr := r.store.ProveInclusion(store.EntryTree, index, r.view.Size)
	response.Leaf, response.Proof = leaf[:], hashes(proof)
	return response, failure(errors.Join(leafErr, proofErr))
}

// ProveConsistency implements LogService.
func (s *Server) ProveConsistency(ctx context.Context, request *tallyv1.ProveConsistencyRequest) (*tallyv1.ProveConsistencyResponse, error) {
	fresh, old := freshness(request.GetFreshness()), request.GetOldSize()
	fresh.MinSize, fresh.toEnd = max(fresh.MinSize, old), true
	r, err := s.beginProof(ctx, readsHeads, fresh)
	if err != nil {
		return nil, err
	}
	root, rootErr := r.store.Root(store.EntryTree, 0, old)
	proof, proofErr := r.store.ProveConsistency(store.EntryTree, old, r.view.Size)
	return &tallyv1.ProveConsistencyResponse{Verified: r.verified(), Certificate: r.note(), OldRoot: root[:], Proof: hashes(proof)},
		failure(errors.Join(rootErr, proofErr))
}

// ProveResult implements LogService.
func (s *Server) ProveResult(ctx context.Context, request *tallyv1.ProveResultRequest) (*tallyv1.ProveResultResponse, error) {
	r, err := s.beginProof(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	entry, by, err := r.entry(ctx, request.GetIndex(), request.GetAttachment(), attestOr(request.GetAttest(), proveByHash))
	return &tallyv1.ProveResultResponse{Verified: r.verified(), Certificate: r.note(), Entry: entry, State: by.state, Attestation: by.attestation}, err
}

// Query implements LogService.
func (s *Server) Query(ctx context.Context, request *tallyv1.QueryRequest) (*tallyv1.QueryResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	if err := r.awaitLogTime(ctx, request.GetAtTimeMs()); err != nil {
		return nil, err
	}
	response, same := &tallyv1.QueryResponse{AtTimeMs: request.GetAtTimeMs()}, s.Replica.SameState()
	err = gate.Uncut(ctx, func() error {
		query, err := r.searched(ctx, request.GetQuery())
		if err == nil {
			response.Answer, response.Found, err = r.query(query)
		}
		return err
	})
	if err == nil {
		err = r.confirmView(ctx, same)
	}
	if err != nil {
		return nil, err
	}
	response.Verified = r.verified()
	return response, nil
}

// awaitLogTime returns as soon as the node has a certificate of that time or later.
func (r reading) awaitLogTime(ctx context.Context, ms int64) error {
	if ms <= r.newest.Time {
		return nil
	}
	waiting, cancel := r.await(ctx)
	defer cancel()
	if !r.Replica.WaitForTime(waiting, ms) {
		return connect.Errorf(connect.CodeUnavailable, "its log time has not reached %d, at verified index %d", ms, r.Replica.View().Size)
	}
	return gate.Turn(ctx)
}

// query asks the state machine, and makes the view that answered the reading's newest.
func (r *reading) query(query []byte) (answer []byte, found bool, err error) {
	answer, view, err := r.Replica.Query(r.caller, query)
	if err != nil && !errors.Is(err, machine.ErrNotFound) {
		return nil, false, failure(err)
	}
	r.newest = view
	if err := r.checkHolder(); err != nil {
		return nil, false, err
	}
	return answer, err == nil, nil
}
