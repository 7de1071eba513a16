package client

import (
	"context"
	"fmt"

	"tally/verify"
)

// checkCursor refuses to resume at an index if the entries before it may differ from those of the cluster that it was read in.
// A successor gives new entries the indexes of those that it has lost, so the number alone cannot tell.
func (r *Reader) checkCursor(index uint64, readIn verify.ClusterID) error {
	history := r.trust.History()
	named := readIn != verify.ClusterID{}
	if !named {
		readIn = history.Eras()[0].Cluster
	}
	shared, known := history.SharedWith(readIn)
	switch {
	case !known:
		return fmt.Errorf("%w: cluster %v is neither this one nor an ancestor of it", ErrInvalid, readIn)
	case index <= shared:
		return nil
	}
	advice := fmt.Sprintf("void what you read from index %d on, and resume there", shared)
	if named {
		return fmt.Errorf("%w: index %d is past what this successor has inherited from cluster %v; %s", ErrInvalid, index, readIn, advice)
	}
	return fmt.Errorf("%w: index %d may name another entry in this successor than where you read it. If that was in its first ancestor, %s. "+
		"Otherwise name the cluster that you read it in, with --read-in or ReadIn. This one is %v", ErrInvalid, index, advice, history.Cluster())
}

// checkReached refuses an index that a successor has not reached. Whatever the caller says, it was read in an ancestor.
func (r *Reader) checkReached(ctx context.Context, from uint64) error {
	if genesis := r.trust.History().Genesis(); genesis.Base == nil || from <= genesis.Inherited() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, spareTime)
	defer cancel()
	if end, err := r.Barrier(ctx); err == nil && from > end.MinIndex {
		return fmt.Errorf("%w: index %d is past the end of this successor, so it was not read there", ErrInvalid, from)
	}
	return nil
}
