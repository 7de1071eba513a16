package consensus

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"tally/verify"
)

// Three proposers race in one slot, and no recorder hears of a decision.
func TestAnyTwoRecordersFavourTheDecidedValue(t *testing.T) {
	t.Parallel()
	votes := func(s *slot, v Value) Votes {
		return Votes{Tails: []verify.Tail{{Chain: sha256.Sum256(v.encode())}}, Contests: []Contest{s.contest(v)}}
	}
	judged := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var slots [seats]slot
		var proposers [seats]proposer
		for i := range seats {
			proposers[i] = proposer{step: firstStep, proposal: Proposal{Value: Value{Now: int64(1 + i)}}}
			if random.IntN(5) == 0 {
				slots[i].Recorder = Recorder{}.record(firstStep, Proposal{Priority: topPriority})
			}
		}
		var decision *Value
		for range 40 {
			i, to := random.IntN(seats), random.IntN(seats)
			if v, decided := askOne(&proposers[i], i, to, &slots[to].Recorder, random); decided {
				decision = &v
			}
			if decision == nil {
				continue
			}
			judged++
			for _, other := range [...]int{(to + 1) % seats, (to + 2) % seats} {
				if votes(&slots[to], *decision).Compare(votes(&slots[other], Value{Now: -1})) <= 0 {
					t.Fatalf("seed %d: %+v and %+v do not favour %+v", seed, slots[to].Recorder, slots[other].Recorder, *decision)
				}
			}
		}
	}
	if judged == 0 {
		t.Error("nothing was decided")
	}
}

// askOne has a seat's proposer get one recorder's answer.
func askOne(p *proposer, seat, to int, r *Recorder, random *rand.Rand) (_ Value, decided bool) {
	proposal := p.proposal
	if p.step%4 == phasePropose {
		proposal.Priority, proposal.Proposer = 1+random.Uint64N(topPriority-1), seat
	}
	if *r = r.record(p.step, proposal); r.Step > p.step {
		*p = proposer{step: r.Step, proposal: r.First}
	} else if p.answers[to] = (Answer{Step: r.Step, First: r.First, Prior: r.Prior, Proven: true}); quorum(p.answers, Permit{}) {
		proposal, decided = p.conclude()
		*p = proposer{step: p.step + 1, proposal: proposal}
	}
	return proposal.Value, decided
}
