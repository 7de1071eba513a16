package feed

import (
	"errors"
	"sync/atomic"

	"tally/verify"
)

// forwarder verifies a parent's blocks as they arrive, and gives them to the children before the log
// has stored and applied them. So a relay's wait for its disk or its state machine delays nobody below
// it, and the pauses that all learners take at the same entry do not add up along a path.
// The inbox bounds how far it runs ahead of the log.
type forwarder struct {
	node *Node
	// allowed says that the log took the last block. A node that has stopped passes nothing on.
	allowed atomic.Bool

	trust   verify.Trust
	refused bool
}

// forward passes a on if it extends what is verified. Judging one that does not is left to the log.
func (f *forwarder) forward(a *arrival) {
	if f.refused || !f.allowed.Load() || f.node.tip.unwanted() {
		return
	}
	if held := f.node.cfg.Log.Head().Trust; held.Size() >= f.trust.Size() {
		f.trust = held
	}
	block, err := a.block(f.node.cfg.Thin)
	if err != nil || block.First > f.trust.Size() {
		return
	}
	trust, verified, err := f.trust.Extend(block.From(f.trust.Size()))
	if err != nil {
		f.refused = !errors.Is(err, verify.ErrStale)
		return
	}
	f.trust = trust
	f.node.tip.add(chunkOf(verified.Block()))
}
