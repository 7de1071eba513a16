package main

import (
	"math"
	"slices"
)

// rateStep is what every rate of a search is a multiple of, after the first.
const rateStep = 5000

// search is what is known of one system's highest rate. It doubles the rate until that fails, and then narrows the limit down to a tenth.
type search struct {
	system       string
	held, failed float64 // the highest and the lowest such rate
	next         float64
}

func (s *search) note(held bool) {
	if held {
		s.held = s.next
	} else {
		s.failed = s.next
	}
	s.next = math.Round(min(2*s.next, (s.held+s.failed)/2)/rateStep) * rateStep
}

func (s *search) done() bool { return s.failed-s.held <= max(s.held/10, rateStep) }

// findPeaks has the systems take turns, so that a slow spell of the machine does not fall on one alone.
func findPeaks(systems []string, from int, holds func(system string, rate float64) (bool, error)) error {
	var open []*search
	for _, system := range systems {
		open = append(open, &search{system: system, failed: math.Inf(1), next: float64(from)})
	}
	for ; len(open) > 0; open = slices.DeleteFunc(open, (*search).done) {
		for _, s := range open {
			held, err := holds(s.system, s.next)
			if err != nil {
				return err
			}
			s.note(held)
		}
	}
	return nil
}
