package scenario

import (
	"slices"
	"time"
)

// Override replaces some of a scenario's settings. Nil and zero replace nothing.
type Override struct {
	Learners         *int
	Clients, Spares  int
	Duration, Warmup *time.Duration
	// Rate is the highest step of the load; the other steps keep their proportions.
	Rate  float64
	Reads *float64
}

// Apply changes a scenario and checks it again. A duration that leaves an event out is an error.
func (o Override) Apply(s *Scenario) error {
	if o.Learners != nil {
		s.Learners = *o.Learners
	}
	if o.Clients != 0 {
		s.Load.Clients = o.Clients
	}
	if o.Spares != 0 {
		s.Spares = o.Spares
	}
	if o.Duration != nil {
		s.Duration = Duration(*o.Duration)
	}
	if o.Warmup != nil {
		s.Warmup = Duration(*o.Warmup)
	}
	if o.Reads != nil {
		s.Reads.PerSecond = *o.Reads
	}
	if peak := s.PeakRate(); o.Rate != 0 && peak > 0 {
		s.Load.Rate = slices.Clone(s.Load.Rate)
		for i := range s.Load.Rate {
			s.Load.Rate[i].PerSecond = s.Load.Rate[i].PerSecond / peak * o.Rate
		}
	}
	return s.check()
}
