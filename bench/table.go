package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// figure is one row of the table: a number that each trial of a measure gives, lower being better.
type figure struct {
	title, measure string
	of             func(trial) float64
}

// orNever makes a percentile that landed on a lost command worse than any other.
func orNever(ms *float64) float64 {
	if ms == nil {
		return math.Inf(1)
	}
	return *ms
}

func regionP99(region string) figure {
	return figure{"p99 in " + region + ", ms", steady, func(t trial) float64 { return orNever(t.Report.LatencyByRegion[region].P99) }}
}

var figures = []figure{
	{"p50, ms", steady, func(t trial) float64 { return orNever(t.Report.Latency.P50) }},
	{"p99, ms", steady, func(t trial) float64 { return orNever(t.Report.Latency.P99) }},
	regionP99("a"),
	regionP99("b"),
	regionP99("c"),
	{"p99.9, ms", steady, func(t trial) float64 { return orNever(t.Report.Latency.P999) }},
	{"CPU s per 100,000", steady, trial.cpu},
	{"longest gap, ms", failover, func(t trial) float64 { return t.Report.LongestGap }},
	{"p99, ms", failover, func(t trial) float64 { return orNever(t.Report.Latency.P99) }},
}

func matching(trials []trial, system, measure string) []trial {
	return slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.System != system || t.Measure != measure })
}

// values gives a system's figures, best first.
func (f figure) values(trials []trial, system string) (values []float64) {
	for _, t := range matching(trials, system, f.measure) {
		values = append(values, f.of(t))
	}
	slices.Sort(values)
	return values
}

// highestHeld gives the highest rate that a system held in most of its trials, and in all of them.
func highestHeld(trials []trial, system string) (most, all float64) {
	held, tried := map[float64]int{}, map[float64]int{}
	for _, t := range matching(trials, system, peak) {
		if tried[t.Rate]++; t.held() {
			held[t.Rate]++
		}
	}
	for rate, n := range held {
		if 2*n > tried[rate] {
			most = max(most, rate)
		}
		if n == tried[rate] {
			all = max(all, rate)
		}
	}
	return most, all
}

// table gives the comparison as Markdown: the median trial, and the worst in brackets.
func table(trials []trial) string {
	var text strings.Builder
	row := func(title string, cell func(system) string) {
		text.WriteString("| " + title + " |")
		for _, s := range systems {
			text.WriteString(" " + cell(s) + " |")
		}
		text.WriteString("\n")
	}
	row("median (worst)", func(s system) string { return s.title })
	row("---", func(system) string { return "---" })
	for _, f := range figures {
		row(f.measure+": "+f.title, func(s system) string {
			values := f.values(trials, s.name)
			if len(values) == 0 {
				return "not run"
			}
			return strings.ReplaceAll(fmt.Sprintf("%.1f (%.1f)", values[len(values)/2], values[len(values)-1]), "+Inf", "never")
		})
	}
	row(fmt.Sprintf("highest rate with p99 under %d ms", latencyBudget), func(s system) string {
		if len(matching(trials, s.name, peak)) == 0 {
			return "not run"
		}
		most, all := highestHeld(trials, s.name)
		return fmt.Sprintf("%s (%s)", humanize.Commaf(most), humanize.Commaf(all))
	})
	for _, t := range trials {
		if !t.Report.OK {
			fmt.Fprintf(&text, "\nA %s trial of %s at %.0f/s failed its checks: %q\n", t.Measure, t.System, t.Rate, t.Report.Violations)
		}
	}
	return text.String()
}
