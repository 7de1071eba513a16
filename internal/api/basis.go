package api

import (
	"sync/atomic"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/verify"
)

// basisCache keeps the message of the last state proof, which every proved read of that second carries.
type basisCache struct{ last atomic.Pointer[encodedBasis] }

type encodedBasis struct {
	size        uint64
	certificate verify.Certificate
	message     *tallyv1.StateProof
}

// encode returns a message that callers share, and must not change.
func (c *basisCache) encode(p verify.StateProof) *tallyv1.StateProof {
	last := c.last.Load()
	if last == nil || last.size != p.State.Size || last.certificate != p.Certificate {
		last = &encodedBasis{p.State.Size, p.Certificate, proofpb.FromState(p)}
		c.last.Store(last)
	}
	return last.message
}
