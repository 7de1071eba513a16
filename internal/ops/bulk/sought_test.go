package bulk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tally/ledger"
)

func TestLinesThatShareAFeeAreNotAllHeldAgainstEachPayment(t *testing.T) {
	withFee := func(salary int64) ledger.Legs {
		return ledger.Legs{{From: 1, To: 2, Amount: 3}, {From: 1, To: 3, Amount: salary}}
	}
	s := newSought()
	for place := range 1000 {
		s.add(place, withFee(int64(1+place)), false)
	}
	if parts, _ := partsOf(withFee(5000)); len(s.nestable(parts)) != 0 {
		t.Errorf("another salary is held against %d lines", len(s.nestable(parts)))
	}
	if matches := s.matching(withFee(1)[0], false, false); len(matches) != 1000 {
		t.Errorf("the fee alone matches %d lines", len(matches))
	}
}

func TestTheSearchFindsWhatComparingEveryLineWould(t *testing.T) {
	within := func(some, all ledger.Legs) bool {
		return !slices.ContainsFunc(some, func(leg ledger.Transfer) bool { return !slices.Contains(all, leg) })
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func() (legs ledger.Legs, referenced bool) {
			for range 1 + random.IntN(4) {
				legs = append(legs, ledger.Transfer{From: 1, To: 2, Amount: 1 + random.Int64N(1+random.Int64N(30))})
			}
			return legs, random.IntN(3) == 0
		}
		s, lines, references, found := newSought(), make([]ledger.Legs, 40), make([]bool, 40), map[int]bool{}
		for place := range lines {
			lines[place], references[place] = draw()
			s.add(place, lines[place], references[place])
		}
		for range 20 {
			booked, referenced := draw()
			begun := random.IntN(6) == 0
			var got, want []int
			for place, l := range lines {
				shares := slices.ContainsFunc(l, func(leg ledger.Transfer) bool { return slices.Contains(booked, leg) })
				if !found[place] && (begun && shares && (!referenced || !references[place]) || !referenced && !references[place] && (within(l, booked) || within(booked, l))) {
					want, found[place] = append(want, place), true
				}
			}
			for _, m := range s.matching(booked, referenced, begun) {
				got, m.places = append(got, m.places...), nil
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("seed %d: it finds %v, want %v", seed, got, want)
			}
		}
	}
}
