package consensus

import (
	"math/rand/v2"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A copy of a voter's folder holds the keys that the original has asked for. If one of those is
// listed, the copy must not take it up: two processes would then vote as one proven seat.
func TestAVoterTakesUpNoKeyButItsOwn(t *testing.T) {
	log := logtest.New("copied key")
	seat := log.Genesis.Membership.Seats[0]
	trust := verify.NewTrust(log.History())
	_, change, err := trust.Extend(log.Readmit(0))
	if err != nil {
		t.Fatal(err)
	}
	core := must(New(Config{
		Identity: seat.Identity, Standing: Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key, log.History().Membership().Seats[0].Key}, Trust: trust,
		IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
	}, nil, Clock{}))
	core.takeMembership(&link{cluster: core.cluster, members: change.Handover().Membership})
	if got := core.Report().State; got != StateDisplaced {
		t.Errorf("the voter is %s", got)
	}
}
