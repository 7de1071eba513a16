package api

import (
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/verify"
)

// Barrier implements LogService.
func (s *Server) Barrier(ctx context.Context, request *tallyv1.BarrierRequest) (*tallyv1.BarrierResponse, error) {
	if _, err := admit(ctx, readsHeads); err != nil {
		return nil, err
	}
	if len(request.GetChallenge()) != verify.NonceSize {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a challenge is %d random bytes", verify.NonceSize)
	}
	waiting, cancel := s.await(ctx)
	defer cancel()
	index, proof, err := s.Replica.Challenge(waiting, [verify.NonceSize]byte(request.GetChallenge()))
	if err != nil {
		return nil, s.notFresh(ctx, err)
	}
	r, err := s.beginProof(ctx, readsHeads, demand{Freshness: replica.Freshness{MinSize: index + 1}})
	if err != nil {
		return nil, err
	}
	entry, err := r.provedEntry(ctx, index, store.Record{Entry: proof.Entry}, false)
	return &tallyv1.BarrierResponse{
		Verified: r.verified(), Certificate: r.note(), Entry: entry, Place: proof.Place, Leaves: proof.Leaves, Path: proofpb.List(proof.Path),
	}, err
}
