package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// figure is one row of the table: a number that each trial of a measure gives.
type figure struct {
	title, measure string
	of             func(trial) float64
}

var figures = []figure{
	{"p50, ms", steady, func(t trial) float64 { return t.p50 }},
	{"p99, ms", steady, func(t trial) float64 { return t.p99 }},
	{"p99 in a, ms", steady, func(t trial) float64 { return t.regionP99[0] }},
	{"p99 in b, ms", steady, func(t trial) float64 { return t.regionP99[1] }},
	{"p99 in c, ms", steady, func(t trial) float64 { return t.regionP99[2] }},
	{"p99.9, ms", steady, func(t trial) float64 { return t.p999 }},
	{"CPU s per 100,000", steady, func(t trial) float64 { return t.cpuSeconds / t.saved * 100_000 }},
	{"p99, ms", clean, func(t trial) float64 { return t.p99 }},
	{"p99, ms", lossy, func(t trial) float64 { return t.p99 }},
	{"p99, ms", lossier, func(t trial) float64 { return t.p99 }},
	{"p99, ms", busy, func(t trial) float64 { return t.p99 }},
	{"saved a second", flood, func(t trial) float64 { return t.savedPerSecond }},
	{"longest gap, ms", failover, func(t trial) float64 { return t.longestGap }},
	{"p99, ms", failover, func(t trial) float64 { return t.p99 }},
	{"slowest command, ms", failover, func(t trial) float64 { return t.slowest }},
}

func matching(trials []trial, system, measure string) []trial {
	return slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.system != system || t.measure != measure })
}

// values gives a system's figures, best first.
func (f figure) values(trials []trial, system string) (values []float64) {
	for _, t := range matching(trials, system, f.measure) {
		values = append(values, f.of(t))
	}
	slices.Sort(values)
	if f.measure == flood {
		slices.Reverse(values) // only here is more better
	}
	return values
}

// highestHeld gives the highest rate that a system held in most of its trials, and in all of them.
func highestHeld(trials []trial, system string) (most, all float64) {
	held, tried := map[float64]int{}, map[float64]int{}
	for _, t := range matching(trials, system, peak) {
		if tried[t.rate]++; t.held() {
			held[t.rate]++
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

// cell gives the median trial, and the worst in brackets.
func (f figure) cell(trials []trial, system string) string {
	values := f.values(trials, system)
	if len(values) == 0 {
		return "not run"
	}
	return fmt.Sprintf("%s (%s)", rounded(values[len(values)/2]), rounded(values[len(values)-1]))
}

func rounded(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "never"
	case value < 100:
		return fmt.Sprintf("%.1f", value)
	}
	return humanize.Commaf(math.Round(value))
}

func rateCell(trials []trial, system string) string {
	tried := matching(trials, system, peak)
	if len(tried) == 0 {
		return "not run"
	}
	lowest := slices.MinFunc(tried, func(x, y trial) int { return cmp.Compare(x.rate, y.rate) }).rate
	held := func(rate float64) string {
		if rate == 0 {
			return "under " + humanize.Commaf(lowest)
		}
		return humanize.Commaf(rate)
	}
	most, all := highestHeld(trials, system)
	return fmt.Sprintf("%s (%s)", held(most), held(all))
}

// table gives the comparison as Markdown, with a column for each system that has trials.
func table(trials []trial) string {
	var text strings.Builder
	row := func(title string, cell func(system) string) {
		text.WriteString("| " + title + " |")
		for _, s := range systems {
			if slices.ContainsFunc(trials, func(t trial) bool { return t.system == s.name }) {
				text.WriteString(" " + cell(s) + " |")
			}
		}
		text.WriteString("\n")
	}
	row("median (worst)", func(s system) string { return s.title })
	row("---", func(system) string { return "---" })
	for _, f := range figures {
		row(f.measure+": "+f.title, func(s system) string { return f.cell(trials, s.name) })
	}
	row(fmt.Sprintf("highest rate with p99 under %d ms", latencyBudget), func(s system) string { return rateCell(trials, s.name) })
	for _, t := range trials {
		if !t.ok {
			fmt.Fprintf(&text, "\nA %s trial of %s at %.0f/s failed the lab's checks.\n", t.measure, t.system, t.rate)
		}
	}
	return text.String()
}
