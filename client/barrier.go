package client

import (
	"context"
	"crypto/rand"
	"errors"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// Barrier returns a freshness under which a read, at any node, sees every command saved before this call began.
// That is proved: the log holds an entry that depends on random bytes which the reader has just chosen.
// A read with [Freshness].Barrier does this by itself. A branch in [Config].Branches checks that proof in the reader's place.
func (r *Reader) Barrier(ctx context.Context) (Freshness, error) {
	return ask(ctx, r, func(ctx context.Context, n *node) (Freshness, error) {
		return r.passBarrier(ctx, n, Freshness{Barrier: true})
	})
}

// freshReading is a reading whose barrier has been checked. It is given the index to wait for in its place.
type freshReading[T any] = func(context.Context, *node, Freshness) (T, error)

// askFresh is ask for a read with a freshness, all of whose answer is proved.
func askFresh[T any](ctx context.Context, r *Reader, fresh Freshness, read freshReading[T]) (none T, _ error) {
	if err := fresh.check(); err != nil {
		return none, err
	}
	return ask(ctx, r, behind(r, fresh, read))
}

// behind has a node pass a barrier before the read, if that asks for one or the node's answer looks too stale.
func behind[T any](r *Reader, fresh Freshness, read freshReading[T]) reading[T] {
	once := func(ctx context.Context, n *node, fresh Freshness) (none T, _ error) {
		checked, err := r.passBarrier(ctx, n, fresh)
		if err != nil {
			return none, err
		}
		return read(ctx, n, checked)
	}
	return func(ctx context.Context, n *node) (T, error) {
		value, err := once(ctx, n, fresh)
		if errors.Is(err, errLooksStale) {
			return once(ctx, n, Freshness{MinIndex: fresh.MinIndex, Barrier: true})
		}
		return value, err
	}
}

func (r *Reader) passBarrier(ctx context.Context, n *node, fresh Freshness) (Freshness, error) {
	if !fresh.Barrier {
		return fresh, nil
	}
	var challenge [verify.NonceSize]byte
	_, _ = rand.Read(challenge[:]) // It never fails.
	response, err := n.log.Barrier(ctx, &tallyv1.BarrierRequest{Challenge: challenge[:]})
	if err != nil {
		return Freshness{}, err
	}
	if n.branch { // It has passed one of its own.
		reached, err := stated(response.GetVerified(), Freshness{})
		return Freshness{MinIndex: max(fresh.MinIndex, reached.Index)}, err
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
