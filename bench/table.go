package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"tally/internal/testing/lab/scenario"
)

// figure is one row of the table: a number that each trial of a measure gives.
type figure struct {
	title string
	of    func(trial) float64
}

var (
	p50, p99 = func(t trial) float64 { return t.p50 }, func(t trial) float64 { return t.p99 }
	// Each measure's figures are followed by what its trials cost, and what the host withheld meanwhile.
	costs = []figure{
		{title: "voters' cores", of: func(t trial) float64 { return t.cpuSeconds / float64(len(t.secondP99)) }},
		{title: "notaries' cores", of: func(t trial) float64 { return t.notarySeconds / float64(len(t.secondP99)) }},
		{title: "% withheld by the host", of: func(t trial) float64 { return t.withheld }},
	}
)

const savedRate = "saved a second"

// figuresOf lists the rows of a measure.
func figuresOf(measure string) []figure {
	figures := []figure{{"p99, ms", p99}}
	switch measure {
	case steady, alike:
		figures = []figure{{"p50, ms", p50}, {"p99, ms", p99}}
		for i, region := range scenario.Regions {
			figures = append(figures, figure{fmt.Sprintf("p99 in %s, ms", region), func(t trial) float64 { return t.regionP99[i] }})
		}
		figures = append(figures, figure{"p99.9, ms", func(t trial) float64 { return t.p999 }},
			figure{"CPU s per 100,000", func(t trial) float64 { return t.cpuSeconds / t.saved * 100_000 }})
	case withheld:
		figures = []figure{{"p50, ms", p50}, {"p99, ms", p99}}
	case flood:
		figures = []figure{{savedRate, func(t trial) float64 { return t.savedPerSecond }}}
	case failover:
		figures = append(figures, figure{"longest gap, ms", func(t trial) float64 { return t.longestGap }},
			figure{"slowest command, ms", func(t trial) float64 { return t.slowest }})
	}
	return append(figures, costs...)
}

func matching(trials []trial, system, measure string) []trial {
	return slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.system != system || t.measure != measure })
}

// values gives the figures of some trials, best first.
func (f figure) values(trials []trial) (values []float64) {
	for _, t := range trials {
		if value := f.of(t); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	if f.title == savedRate {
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
func (f figure) cell(trials []trial) string {
	values := f.values(trials)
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
	for _, measure := range measures {
		of := slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.measure != measure })
		if len(of) == 0 {
			continue
		}
		title := measure
		if measure == peak {
			row(fmt.Sprintf("highest rate with p99 under %d ms", latencyBudget), func(s system) string { return rateCell(trials, s.name) })
			title = "at that rate"
			of = slices.DeleteFunc(of, func(t trial) bool {
				most, _ := highestHeld(trials, t.system)
				return t.rate != most
			})
		}
		for _, f := range figuresOf(measure) {
			row(title+": "+f.title, func(s system) string { return f.cell(matching(of, s.name, measure)) })
		}
	}
	for _, t := range trials {
		if !t.ok {
			fmt.Fprintf(&text, "\nA %s trial of %s at %.0f/s failed the lab's checks.\n", t.measure, t.system, t.rate)
		}
	}
	return text.String()
}
