package consensus

import (
	"math/rand/v2"
	"testing"

	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A certificate beyond all three disks' holdings stops the log, and one within them must not.
func TestADiskHoldsTheTermThatItsVotesHaveReached(t *testing.T) {
	open, closing := Value{Now: logtest.Start}, Value{Now: logtest.Start, Closes: true}
	vote := func(at Position, v Value) Record {
		return Recorder{At: at, Step: firstStep, Vote: Proposal{Priority: topPriority, Value: v}}
	}
	first, second, next := Position{}, Position{Slot: 1}, Position{Term: 1}
	for name, c := range map[string]struct {
		journal []Record
		want    Position
	}{
		"a decided end":                 {[]Record{Decided{first, closing}, vote(next, open)}, next.Plus(1)},
		"an end on the fast path":       {[]Record{vote(first, open), vote(second, closing), vote(next, open)}, next.Plus(1)},
		"an end that may yet lose":      {[]Record{vote(first, closing)}, second},
		"an end that lost":              {[]Record{vote(first, closing), Decided{first, open}, vote(next, open)}, second},
		"a next term, and no end":       {[]Record{vote(first, open), vote(next, open)}, second},
		"a gap before the end":          {[]Record{vote(second, closing), vote(next, open)}, first},
		"a gap at the next term's head": {[]Record{vote(first, closing), vote(next.Plus(1), open)}, second},
	} {
		log := logtest.New("holdings")
		seat := log.Genesis.Membership.Seats[0]
		core := must(New(Config{
			Identity: seat.Identity, Standing: rollback.Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key}, Trust: verify.NewTrust(log.History()),
			IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
		}, c.journal, Clock{}))
		if got := core.guard.Held(); got != c.want {
			t.Errorf("with %s the first slot that it lacks is %v, want %v", name, got, c.want)
		}
	}
}
