package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

// A branch has checked all that it holds, and keeps no proofs, so a reader takes its word. That word counts only at an address
// in Config.Branches, and only from a key of the reader's own owner that is valid now. The transport checks the owner, and meet the rest.

// meet refuses a branch at a node's address, and a node at a branch's. It closes a branch's connection once its key has ended.
func (r *Reader) meet(at target, conn *transport.Conn) (net.Conn, error) {
	switch isNode := conn.Peer.Roles.Has(pki.Node); {
	case isNode && at.branch:
		return nil, fmt.Errorf("%s answers there, which is a node and no branch", conn.Peer)
	case isNode:
		return conn, nil
	case !at.branch:
		return nil, fmt.Errorf("%s answers there, which is no node; if that is your branch, give its address as a branch's", conn.Peer)
	}
	ctx, end := context.WithCancel(r.life)
	watched := watchedConn{conn, end}
	if err := r.keeper.WhileCurrent(ctx, pki.CertificateFrom(conn.Caller()), func() { _ = conn.Close() }); err != nil {
		end()
		return nil, err
	}
	return watched, nil
}

// watchedConn is a connection whose key is checked until it is closed.
type watchedConn struct {
	net.Conn
	end context.CancelFunc
}

func (c watchedConn) Close() error {
	c.end()
	return c.Conn.Close()
}

type keepsProofsKey struct{}

// keepingProofs marks the reads whose proofs the caller gets, which no branch can answer.
func (r *Reader) keepingProofs(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepsProofsKey{}, r.branchKeepsNoProofs())
}

func (r *Reader) branchKeepsNoProofs() error {
	refusal := ErrPruned // which has the read go on to the voters
	if r.alone {
		refusal = ErrInvalid
	}
	return fmt.Errorf("%w: it is a branch, which keeps no proofs; ask a learner", refusal)
}

// vouched is the prefix that a branch's answer is of.
func vouched(ctx context.Context, n *node, m *tallyv1.Verified, fresh Freshness) (Verified, error) {
	if refusal, keeps := ctx.Value(keepsProofsKey{}).(error); keeps {
		return Verified{}, refusal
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
	return a, unverified(err)
}
