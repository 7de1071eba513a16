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
	attests                atomic.Bool
	awaits                 atomic.Bool
	endorses               atomic.Bool
	withRows, resultsAlone atomic.Int64 // the statements that it has heard

	newest atomic.Pointer[verify.Attestation] // a voter's own, or the last that a learner has heard
}

func (a *attester) Attests() bool                            { return a.attests.Load() }
func (a *attester) HearAttestation(heard verify.Attestation) { a.newest.Store(&heard) }
func (a *attester) NextAttested() <-chan struct{}            { return nil }

func (a *attester) AwaitsResults() bool { return a.awaits.Load() }

func (a *attester) HearVoter(_ verify.Statement, _ verify.Endorsement, rows bool) {
	if rows {
		a.withRows.Add(1)
	} else {
		a.resultsAlone.Add(1)
	}
}

func (n *testNode) Endorse(size uint64, _ bool) (verify.Statement, verify.Endorsement, bool) {
	head := n.Head()
	seat, _ := head.Trust.History().Membership().SeatOf(n.cfg.Name)
	return verify.Statement{Size: size}, verify.Endorsement{Seat: uint8(seat)}, n.endorses.Load()
}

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

func TestOnlyAVoterThatAwaitsResultsIsToldThemBetweenRows(t *testing.T) {
	c := newCluster(t).running()
	for _, v := range c.voters {
		v.endorses.Store(true)
	}
	waiting, others := c.voters[0], c.voters[1:]
	waiting.awaits.Store(true)
	c.await("the voter that waits has results alone, and the others have rows", func() bool {
		c.fill(1)
		return waiting.resultsAlone.Load() > 10 && others[0].withRows.Load() > 10 && others[1].withRows.Load() > 10
	})
	if unasked := others[0].resultsAlone.Load() + others[1].resultsAlone.Load(); unasked > 0 {
		t.Errorf("voters that wait for nothing were sent %d statements of results alone", unasked)
	}
}
