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
	for name, c := range map[string]struct {
		vouched bool
		want    State
	}{"a copied key is listed": {false, StateDisplaced}, "the key that it asked for before it was vouched for": {true, StateVoting}} {
		log := logtest.New(name)
		seat := log.Genesis.Membership.Seats[0]
		trust := verify.NewTrust(log.History())
		_, change, err := trust.Extend(log.Readmit(0))
		if err != nil {
			t.Fatal(err)
		}
		later, own := log.History().Membership().Seats[0].Key, seat.Key
		if c.vouched {
			own = later
		}
		core := must(New(Config{
			Identity: seat.Identity, Standing: Standing{Key: own}, Keys: []verify.PublicKey{seat.Key, later}, Trust: trust,
			IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
		}, nil, Clock{}))
		if err := core.Vouch(); err != nil {
			t.Fatal(err)
		}
		core.takeMembership(&link{cluster: core.cluster, members: change.Handover().Membership})
		if got := core.Report().State; got != c.want {
			t.Errorf("%s: the voter is %s, not %s", name, got, c.want)
		}
	}
}
