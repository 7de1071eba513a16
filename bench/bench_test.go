package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/lab/report"
)

func TestTheSearchBracketsTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 17_000, 40_000, 233_000} {
		var tried []float64
		best := 0.0
		err := search(40_000, func(rate float64) (bool, error) {
			if tried = append(tried, rate); rate <= limit {
				best = max(best, rate)
			}
			return rate <= limit, nil
		})
		if err != nil || limit-best > max(limit/10, 5000) || len(tried) > 8 || slices.Contains(tried, 0) {
			t.Errorf("limit %v: tried %v (%v)", limit, tried, err)
		}
	}
}

func TestTheTableGivesMediansAndWorstCases(t *testing.T) {
	dir := t.TempDir()
	for i, each := range []struct {
		measure string
		rate    float64
		p99     *float64
	}{
		{steady, 40_000, new(30.0)}, {steady, 40_000, nil}, {steady, 40_000, new(20.0)},
		{peak, 80_000, new(49.0)}, {peak, 90_000, new(49.0)}, {peak, 90_000, new(51.0)}, {peak, 90_000, new(48.0)}, {peak, 99_000, nil},
	} {
		r := &report.Report{OK: true}
		r.Latency.P99 = each.p99
		if err := writeJSON(filepath.Join(dir, string(rune('a'+i))+".json"), trial{"etcd", each.measure, each.rate, r}); err != nil {
			t.Fatal(err)
		}
	}
	trials, err := loadTrials(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"| steady: p99, ms | not run | 30.0 (never) |", "ms | not run | 90,000 (80,000) |"} {
		if got := table(trials); !strings.Contains(got, want) {
			t.Errorf("the table lacks %q:\n%s", want, got)
		}
	}
	if err := drawPlots(trials, dir); err != nil {
		t.Fatal(err)
	}
	if plot, err := os.ReadFile(filepath.Join(dir, "rate.svg")); err != nil || !strings.Contains(string(plot), "etcd") {
		t.Errorf("the plot does not name its curve (%v)", err)
	}
}
