package consensus

import (
	"math/rand/v2"
	"testing"
)

// race is one slot, in which seat 0 leads and every seat hedges. A request reaches any recorder at any time, or never.
// The simulator's whole clusters seldom have so many proposers in one slot.
type race struct {
	rand      *rand.Rand
	recorders [seats]Recorder
	proposers []proposer
	decided   map[Value]bool
}

func (r *race) record(seat int, step uint32, p Proposal) Answer {
	own := r.recorders[seat].record(step, p)
	r.recorders[seat] = own
	for other, theirs := range r.recorders {
		if other != seat && !own.Vote.none() && own.Vote.Value == theirs.Vote.Value { // Their signatures are a certificate.
			r.decided[own.Vote.Value] = true
		}
	}
	return Answer{Step: own.Step, First: own.First, Prior: own.Prior, Proven: true}
}

func (r *race) ask(p *proposer, seat int) {
	proposal := p.proposal
	if p.step%4 == phasePropose {
		proposal.Priority, proposal.Proposer = 1+r.rand.Uint64N(topPriority-1), int(p.id)
	}
	answer := r.record(seat, p.step, proposal)
	switch {
	case r.rand.IntN(4) == 0: // The answer is lost.
	case answer.Step > p.step:
		*p = proposer{id: p.id, step: answer.Step, proposal: answer.First}
	default:
		if p.answers[seat] = answer; quorum(p.answers, Permit{}) {
			step, next, decided := p.conclude(0)
			if decided {
				r.decided[next.Value] = true
			}
			*p = proposer{id: p.id, step: step, proposal: next}
		}
	}
}

func TestASlotDecidesOneValueHoweverItsProposersRace(t *testing.T) {
	t.Parallel()
	lead := Proposal{topPriority, 0, Value{Cut: [seats]uint64{0, 1, 1}, Closes: true}}
	winners := map[Value]int{}
	for seed := range uint64(60000) {
		r := race{rand: rand.New(rand.NewPCG(seed, 0)), decided: map[Value]bool{}}
		for seat := range seats {
			v := Value{Closes: true, Hedged: seed%8 != 0}
			v.Cut[seat] = 1
			r.proposers = append(r.proposers, proposer{id: uint64(seat), step: firstStep, proposal: Proposal{Value: v}})
		}
		r.record(0, firstStep, lead)
		for range 60 {
			if seat := r.rand.IntN(seats); r.rand.IntN(8) == 0 {
				r.record(seat, firstStep, lead)
			} else {
				r.ask(&r.proposers[r.rand.IntN(seats)], seat)
			}
		}
		if len(r.decided) > 1 {
			t.Fatalf("seed %d decided %v", seed, r.decided)
		}
		for v := range r.decided {
			winners[v]++
		}
	}
	joint := lead.Value
	if joint.Hedged = true; winners[lead.Value] == 0 || winners[joint] == 0 {
		t.Errorf("the leader's value or the joint one never won: %v", winners)
	}
}
