package mesh

import (
	"sync/atomic"

	"tally/verify"
)

// attester stands in for a replica. It has rules without attestations until a test says otherwise.
type attester struct {
	attests atomic.Bool
	newest  atomic.Pointer[verify.Attestation] // a voter's own, or the last that a learner has heard
}

func (a *attester) Attests() bool                            { return a.attests.Load() }
func (a *attester) HearAttestation(heard verify.Attestation) { a.newest.Store(&heard) }
func (a *attester) NextAttested() <-chan struct{}            { return nil }

func (a *attester) HearVoter(verify.Statement, verify.Endorsement, bool) {}

func (a *attester) Endorse(bool) (_ verify.Statement, _ verify.Endorsement, ok bool) { return }

func (a *attester) Attestation() (verify.Attestation, bool) {
	if newest := a.newest.Load(); newest != nil {
		return *newest, true
	}
	return verify.Attestation{}, false
}
