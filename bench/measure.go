package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/testing/lab/scenario"
)

// The measures. All but the last four are the scenarios of those names.
const (
	steady   = "steady"
	clean    = "clean-wan"
	lossy    = "lossy-wan"
	lossier  = "lossier-wan"
	failover = "failover"
	busy     = "busy-host"
	// alike is steady with what the peers have: three clients that batch, and no learners or reads.
	alike = "like-for-like"
	// withheld is that with a fifth of each processor taken away.
	withheld = "withheld"
	peak     = "peak"
	flood    = "flood"
)

var measures = []string{steady, alike, withheld, clean, lossy, lossier, failover, busy, peak, flood}

// floodRate is more than any of the systems can save.
const floodRate = 1_200_000

// latencyBudget is the p99, in milliseconds, under which a rate counts as held.
const latencyBudget = 50

// shortWarmup comes before a load whose length is given by a flag.
const shortWarmup = scenario.Duration(2 * time.Second)

type bench struct {
	options
	dir string
}

func checkMeasure(name string) error {
	if !slices.Contains(measures, name) {
		return fmt.Errorf("unknown measure %q: use one of %v", name, measures)
	}
	return nil
}

func (b *bench) measure(ctx context.Context, measure string) error {
	rates := b.rates
	switch {
	case measure == alike || measure == withheld:
		sc, err := b.likeForLike(measure)
		if err != nil {
			return err
		}
		return b.takeTurns(ctx, sc)
	case measure != peak && measure != flood:
		sc, err := b.loadScenario(measure)
		if err != nil {
			return err
		}
		return b.takeTurns(ctx, sc)
	case len(rates) > 0:
	case measure == flood:
		rates = []float64{floodRate}
	default:
		return findPeaks(b.systems, b.from, func(name string, rate float64) (bool, error) { return b.holds(ctx, name, rate) })
	}
	for _, rate := range rates {
		sc, err := b.atRate(measure, rate)
		if err == nil {
			err = b.takeTurns(ctx, sc)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadScenario gives every scenario real packets, since the peers can use no proxy.
func (b *bench) loadScenario(name string) (*scenario.Scenario, error) {
	sc, err := scenario.Load(filepath.Join("..", "scenarios", name+".json"))
	if err != nil {
		return nil, err
	}
	sc.Network.MTU, sc.Load.Clients = sc.Network.PacketSize(), cmp.Or(b.clients, sc.Load.Clients)
	sc.Patience = cmp.Or(scenario.Duration(b.patience), sc.Patience)
	if b.length > 0 && len(sc.Events) == 0 {
		sc.Warmup, sc.Duration = shortWarmup, shortWarmup+scenario.Duration(b.length)
	}
	return sc, nil
}

func (b *bench) likeForLike(measure string) (*scenario.Scenario, error) {
	sc, err := b.loadScenario(steady)
	if err != nil {
		return nil, err
	}
	sc.Name, sc.Load.Clients, sc.Learners, sc.Reads.PerSecond = measure, len(scenario.Regions), 0, 0
	if measure == withheld {
		sc.Events = []scenario.Event{{Do: scenario.Withhold, Percent: 20}}
	}
	return sc, nil
}

// atRate is the steady scenario at another rate.
func (b *bench) atRate(measure string, rate float64) (*scenario.Scenario, error) {
	sc, err := b.loadScenario(steady)
	if err != nil {
		return nil, err
	}
	sc.Name, sc.Learners, sc.Warmup = measure, b.learners, shortWarmup
	if b.learners == 0 {
		sc.Reads.PerSecond = 0 // they all go to learners
	}
	sc.Duration = sc.Warmup + scenario.Duration(b.hold)
	sc.Load.Rate = []scenario.RateStep{{PerSecond: rate}}
	return sc, nil
}

// takeTurns alternates the systems, so that a slow spell of the machine does not fall on one alone.
func (b *bench) takeTurns(ctx context.Context, sc *scenario.Scenario) error {
	for range b.runs {
		for _, name := range b.systems {
			if _, err := b.try(ctx, name, sc); err != nil {
				return err
			}
		}
	}
	return nil
}

// holds tries a rate until most of the runs agree.
func (b *bench) holds(ctx context.Context, name string, rate float64) (bool, error) {
	sc, err := b.atRate(peak, rate)
	if err != nil {
		return false, err
	}
	var held, failed int
	for held <= b.runs/2 && failed < (b.runs+1)/2 {
		t, err := b.try(ctx, name, sc)
		if err != nil {
			return false, err
		}
		if t.held() {
			held++
		} else {
			failed++
		}
	}
	return held > failed, nil
}

// try runs a trial and saves it. The scenario's name is the measure.
func (b *bench) try(ctx context.Context, name string, sc *scenario.Scenario) (trial, error) {
	r, err := b.run(ctx, name, sc)
	if err != nil {
		return trial{}, fmt.Errorf("%s, %s: %w", name, sc.Name, err)
	}
	t := newTrial(name, sc.Name, sc.Load.Rate[0].PerSecond, r)
	fmt.Fprint(os.Stderr, t.line())
	for _, violation := range r.Violations {
		fmt.Fprintf(os.Stderr, "# failed %s: %q\n", violation.Promise, violation.Detail)
	}
	return t, t.save(b.out)
}
