package mesh

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/testing/kit/logtest"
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

// attest gives the voters an attestation of a size, and waits until some learners have it.
func (c *cluster) attest(size uint64, learners ...*testNode) {
	c.Helper()
	c.certify(func(l *logtest.Log) {
		for _, v := range c.voters {
			v.newest.Store(new(l.Attest(verify.Statement{Size: size})))
		}
	})
	c.await("the learners have the attestation", func() bool {
		return !slices.ContainsFunc(learners, func(n *testNode) bool { return n.newest.Load() == nil || n.newest.Load().Size != size })
	})
}

func TestAttestationsReachTheLearnersThatAreUnderRules4(t *testing.T) {
	c := newCluster(t).running()
	nodes := append(c.listed(6, false), c.listed(2, true)...)
	old, rest := nodes[0], nodes[1:]
	for _, n := range rest {
		n.attests.Store(true)
	}
	c.attest(1, rest...)

	gone := c.sealer()
	gone.stop()
	c.certify(func(l *logtest.Log) {
		c.voters = slices.DeleteFunc(c.voters, func(v *testNode) bool { return v == gone })
	})
	rest[0].stop()
	c.attest(2, rest[1:]...)

	c.certify(func(l *logtest.Log) { l.Readmit(1) })
	c.attest(3, rest[1:]...)
	if old.newest.Load() != nil {
		t.Error("a learner that did not ask was sent one, which an earlier build could not read")
	}
}

func TestALearnerHangsUpOnAFalseAttestation(t *testing.T) {
	c := newCluster(t)
	n := c.learner("learner")
	a := c.log.Attest(verify.Statement{Size: 1})
	a.Results[0]++
	if err := n.learner.takeAttestation(attestation{a}); !errors.Is(err, errForged) || n.newest.Load() != nil || n.attestation.Load() != nil {
		t.Errorf("it was taken or relayed: %v", err)
	}
}
