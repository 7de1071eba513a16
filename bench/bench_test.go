package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/lab/report"
)

func TestTheSearchBracketsTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 17_000, 40_000, 233_000} {
		var tried []float64
		best := 0.0
		err := findPeaks([]string{"a"}, 40_000, func(_ string, rate float64) (bool, error) {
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

func TestTheSearchBracketsEachSystemsLimitInTurn(t *testing.T) {
	limits := map[string]float64{"a": 0, "b": 17_000, "c": 40_000, "d": 233_000}
	tried, best, turns := map[string][]float64{}, map[string]float64{}, ""
	err := findPeaks([]string{"a", "b", "c", "d"}, 40_000, func(system string, rate float64) (bool, error) {
		if turns, tried[system] = turns+system, append(tried[system], rate); rate <= limits[system] {
			best[system] = max(best[system], rate)
		}
		return rate <= limits[system], nil
	})
	if err != nil || !strings.HasPrefix(turns, "abcdabcd") {
		t.Errorf("the turns were %s (%v)", turns, err)
	}
	for system, limit := range limits {
		if rates := tried[system]; limit-best[system] > max(limit/10, 5000) || len(rates) > 8 || slices.Contains(rates, 0) {
			t.Errorf("limit %v: tried %v", limit, rates)
		}
	}
}

func TestATrialIsSavedAsOneLine(t *testing.T) {
	r := &report.Report{Voters: map[string]report.Resources{"a": {CPUSeconds: 1.5}, "b": {CPUSeconds: 2}}}
	r.Notaries, r.Cores.WithheldPercent = map[string]report.Resources{"a-notary": {CPUSeconds: 0.5}}, 2.5
	r.Submitted, r.Saved, r.SavedPerSecond, r.LongestGap = 1000, 990, 490, 81.26
	r.Latency = report.Spread{P50: new(20.0), P99: new(30.0), P999: new(40.0)}
	r.LatencyByRegion = map[string]report.Spread{"a": {P99: new(21.0)}, "b": {P99: new(22.0)}, "c": {P99: new(23.0)}}
	r.Seconds = []report.Second{{Latency: report.Spread{P99: new(25.0)}}, {}}
	const want = "baseline,failover,false,40000,1000,990,490,20,30,40,+Inf,21,22,23,81.3,3.5,0.5,2.5,25,+Inf\n"
	if got := new(newTrial(baseline, failover, 40_000, r)).line(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if read, err := parseTrial(strings.TrimSpace(want)); err != nil || read.line() != want {
		t.Errorf("read back as %q (%v)", read.line(), err)
	}
}

func TestABadLineIsRefused(t *testing.T) {
	const numbers = "1,2,3,4,5,6,7,8,9,10,11,12,0,0"
	for _, line := range []string{
		"etcd,steady,true," + numbers, "etcd,steady,true," + numbers + ",x", "etcd,steady,maybe," + numbers + ",13",
		"other,steady,true," + numbers + ",13", "etcd,other,true," + numbers + ",13",
	} {
		if _, err := parseTrial(line); err == nil {
			t.Errorf("%q was taken for a trial", line)
		}
	}
}

func TestARateThatWasNotHeldIsOnlyABound(t *testing.T) {
	trials := []trial{{system: "raft", measure: peak, ok: true, rate: 140_000, p99: 60}, {system: "raft", measure: peak, rate: 120_000, p99: 40}}
	if got, want := rateCell(trials, "raft"), "under 120,000 (under 120,000)"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheTableGivesMediansAndWorstCases(t *testing.T) {
	dir := t.TempDir()
	for _, each := range []struct {
		measure string
		rate    float64
		p99     *float64
	}{
		{steady, 40_000, new(30.0)}, {steady, 40_000, nil}, {steady, 40_000, new(20.0)},
		{peak, 80_000, new(49.0)}, {peak, 90_000, new(49.0)}, {peak, 90_000, new(51.0)}, {peak, 90_000, new(48.0)}, {peak, 99_000, nil},
	} {
		r := &report.Report{OK: true, Voters: map[string]report.Resources{"a": {CPUSeconds: 6}}, Cores: report.Cores{WithheldPercent: 1.5}}
		r.Seconds = make([]report.Second, 2)
		r.Latency.P99 = each.p99
		if err := new(newTrial("etcd", each.measure, each.rate, r)).save(dir); err != nil {
			t.Fatal(err)
		}
	}
	trials, err := loadTrials(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"| steady: p99, ms | 30.0 (never) |", "| steady: voters' cores | 3.0 (3.0) |", "| at that rate: % withheld by the host | 1.5 (1.5) |", "ms | 90,000 (80,000) |"} {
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

func TestAReportsPlotShowsLostCommandsAndLeavesOutIdleSeconds(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "run.json")
	const seconds = `[{"submitted": 9, "latency_ms": {"p50": 20, "p99": null}, "lag_ms": {"p50": 0, "p99": 70}}, {"submitted": 0}]`
	for text, refusal := range map[string]string{
		`{"name": "a scenario"}`: "no seconds",
		`a table`:                "not a report",
		`{"events": [{"do": "kill", "target": "voter:a", "at_ms": 500}], "seconds": ` + seconds + `}`: "",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := drawReport(path, dir); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%s gives %v", text, err)
		}
	}
	if plot, err := os.ReadFile(filepath.Join(dir, "run.svg")); err != nil || !strings.Contains(string(plot), "kill voter:a") {
		t.Errorf("the plot lacks its event: %v", err)
	}
	var parsed []report.Second
	if err := json.Unmarshal([]byte(seconds), &parsed); err != nil {
		t.Fatal(err)
	}
	for i, c := range curvesOf(parsed) {
		if want := []float64{20, longest, shortest, 70}[i]; len(c.points) != 1 || c.points[0].Y != want {
			t.Errorf("%s is %v, and not one point at %v", c.name, c.points, want)
		}
	}
}
