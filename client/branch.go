package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/pki"
)

// A branch has checked all that it holds, and keeps no proofs. A reader takes its word, since the transport
// accepts only a branch with a client's credential of the reader's own owner, whose holder could spend the money anyway.

// What answers at an address.
const (
	notDialled = iota
	aNode
	aBranch
)

// meet notes who has answered at a node's address. A node keeps one kind for good, so that no answer of a learner is taken for a branch's.
func (r *Reader) meet(n *node, peer pki.Identity) error {
	kind := int32(aBranch)
	if peer.Roles.Has(pki.Node) {
		kind = aNode
	} else if r.noBranches {
		return errors.New("a branch answers there")
	}
	if n.kind.CompareAndSwap(notDialled, kind) || n.kind.Load() == kind {
		return nil
	}
	r.nodes.CompareAndDelete(n.target, n)
	return errors.New("a branch and a node have answered there in turn")
}

func (n *node) isBranch() bool { return n.kind.Load() == aBranch }

type keepsProofsKey struct{}

// keepingProofs marks the reads whose proofs the caller gets, which no branch can answer.
func (r *Reader) keepingProofs(ctx context.Context) context.Context {
	refusal := ErrPruned // which has the read go on to the voters
	if r.alone && len(r.listed) == 1 {
		refusal = ErrInvalid
	}
	return context.WithValue(ctx, keepsProofsKey{}, refusal)
}

// vouched is the prefix that a branch's answer is of.
func vouched(ctx context.Context, n *node, m *tallyv1.Verified, fresh Freshness) (Verified, error) {
	if refusal, keeps := ctx.Value(keepsProofsKey{}).(error); keeps {
		return Verified{}, fmt.Errorf("%w: it is a branch, which keeps no proofs; ask a learner", refusal)
	}
	v, err := stated(m, fresh)
	v.Branch = n.address
	return v, err
}

// vouchedAccount is checkAccount for a branch.
func vouchedAccount(ctx context.Context, n *node, account uint64, response provedAccountAnswer, fresh Freshness) (a balanceAnswer, err error) {
	if a.Verified, err = vouched(ctx, n, response.GetVerified(), fresh); err != nil {
		return a, err
	}
	if response.GetAccount() == nil {
		return a, unverified(errors.New("a branch cannot know that an account is not open"))
	}
	err = a.fill(account, response, nil)
	a.Proved = &ProvedAccount{Account: a.Account, Open: true, Index: a.Verified.Index, Time: a.Verified.LogTime}
	return a, unverified(err)
}
