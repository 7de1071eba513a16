package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"tally/internal/lab/report"
	"tally/internal/lab/scenario"
)

// The measures. The first two are the scenarios of those names.
const (
	steady   = "steady"
	failover = "failover"
	peak     = "peak"
)

// latencyBudget is the p99, in milliseconds, under which a rate counts as held.
const latencyBudget = 50

type bench struct {
	options
	dir string
}

// trial is one run of one system.
type trial struct {
	System  string         `json:"system"`
	Measure string         `json:"measure"`
	Rate    float64        `json:"rate"`
	Report  *report.Report `json:"report"`
}

func (t trial) held() bool {
	return t.Report.OK && t.Report.Latency.P99 != nil && *t.Report.Latency.P99 < latencyBudget
}

// cpu is the three nodes' processor seconds for each 100,000 commands saved.
func (t trial) cpu() (seconds float64) {
	for _, voter := range t.Report.Voters {
		seconds += voter.CPUSeconds
	}
	return seconds / float64(t.Report.Saved) * 100_000
}

func (t trial) String() string {
	r, ms := t.Report, report.Figure
	return fmt.Sprintf("%s %s %.0f/s: ok %t, saved %d of %d, p50 %s, p99 %s (%s / %s / %s), p99.9 %s, gap %.0f ms, CPU %.1f s per 100,000",
		t.System, t.Measure, t.Rate, r.OK, r.Saved, r.Submitted, ms(r.Latency.P50), ms(r.Latency.P99),
		ms(r.LatencyByRegion["a"].P99), ms(r.LatencyByRegion["b"].P99), ms(r.LatencyByRegion["c"].P99), ms(r.Latency.P999), r.LongestGap, t.cpu())
}

func loadScenario(name string) (*scenario.Scenario, error) {
	return scenario.Load(filepath.Join("..", "scenarios", name+".json"))
}

func (b *bench) measure(ctx context.Context, name, measure string) error {
	s, _ := systemNamed(name)
	if measure == peak {
		return b.findPeak(ctx, s)
	}
	sc, err := loadScenario(measure)
	for run := 0; run < b.runs && err == nil; run++ {
		_, err = b.try(ctx, s, measure, sc)
	}
	return err
}

// findPeak tries the steady scenario, with one learner, at other rates.
func (b *bench) findPeak(ctx context.Context, s system) error {
	sc, err := loadScenario(steady)
	if err != nil {
		return err
	}
	sc.Name, sc.Learners, sc.Warmup = peak, 1, scenario.Duration(2*time.Second)
	sc.Duration = sc.Warmup + scenario.Duration(b.hold)
	holds := func(rate float64) (bool, error) {
		sc.Load.Rate = []scenario.RateStep{{PerSecond: rate}}
		var held, failed int
		for held <= b.runs/2 && failed < (b.runs+1)/2 {
			t, err := b.try(ctx, s, peak, sc)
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
	if b.rate > 0 {
		_, err = holds(b.rate)
		return err
	}
	return search(sc.Load.Rate[0].PerSecond, holds)
}

// search doubles the rate until it fails, and then narrows the limit down to a tenth.
func search(rate float64, holds func(rate float64) (bool, error)) error {
	const step = 5000
	for low, high := 0.0, math.Inf(1); high-low > max(low/10, step); {
		held, err := holds(rate)
		if err != nil {
			return err
		}
		if held {
			low = rate
		} else {
			high = rate
		}
		rate = math.Round(min(2*rate, (low+high)/2)/step) * step
	}
	return nil
}

// try runs a trial and saves it.
func (b *bench) try(ctx context.Context, s system, measure string, sc *scenario.Scenario) (trial, error) {
	r, err := b.run(ctx, s, sc)
	if err != nil {
		return trial{}, err
	}
	t := trial{s.name, measure, sc.Load.Rate[0].PerSecond, r}
	fmt.Fprintln(os.Stderr, t)
	return t, writeJSON(filepath.Join(b.out, fmt.Sprintf("%s-%s-%d.json", s.name, measure, time.Now().UnixMilli())), t)
}

func loadTrials(dir string) ([]trial, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var trials []trial
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		var t trial
		if err := readJSON(filepath.Join(dir, file.Name()), &t); err != nil || t.Report == nil {
			return nil, fmt.Errorf("%s is not a saved trial; move it out of %s", file.Name(), dir)
		}
		trials = append(trials, t)
	}
	return trials, nil
}
