package client

import (
	"context"
	"crypto/rand"
	"errors"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// Barrier returns a freshness under which a read, at any node, sees every command saved before this call began.
// That is proved: the log holds an entry that depends on random bytes which the reader has just chosen.
// A read with [Freshness].Barrier does this by itself.
func (r *Reader) Barrier(ctx context.Context) (Freshness, error) {
	return ask(ctx, r, func(ctx context.Context, n *node) (Freshness, error) {
		return r.passBarrier(ctx, n, Freshness{Barrier: true})
	})
}

// askFresh is ask for a read with a freshness. It has checked any barrier, and gives read the index to wait for in its place.
func askFresh[T any](ctx context.Context, r *Reader, fresh Freshness, read func(context.Context, *node, Freshness) (T, error)) (T, error) {
	return ask(ctx, r, func(ctx context.Context, n *node) (none T, _ error) {
		checked, err := r.passBarrier(ctx, n, fresh)
		if err != nil {
			return none, err
		}
		return read(ctx, n, checked)
	})
}

func (r *Reader) passBarrier(ctx context.Context, n *node, fresh Freshness) (Freshness, error) {
	if !fresh.Barrier {
		return fresh, nil
	}
	var challenge [verify.NonceSize]byte
	_, _ = rand.Read(challenge[:]) // It never fails.
	response, err := n.log.Barrier(ctx, &tallyv1.BarrierRequest{Challenge: challenge[:]})
	if err != nil {
		if connect.CodeOf(err) == connect.CodeUnimplemented && !r.trust.Switched() {
			return r.votersBarrier(ctx, n, fresh)
		}
		return Freshness{}, err
	}
	certificate, _, err := r.certify(ctx, n, response, Freshness{})
	if err != nil {
		return Freshness{}, err
	}
	record, entryErr := toRecord(response.GetEntry(), certificate, false)
	path, pathErr := toHashes(response.GetPath())
	proof := verify.BarrierProof{Entry: record.Entry, Place: response.GetPlace(), Leaves: response.GetLeaves(), Path: path}
	return unless(Freshness{MinIndex: max(fresh.MinIndex, record.Index+1)}, errors.Join(entryErr, pathErr), proof.Check(challenge))
}
