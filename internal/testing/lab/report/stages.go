package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tally/internal/stage"
	"tally/internal/stage/stagepb"
)

// Stage is the time that one voter's commands spent in a stage, by that voter's own histogram.
type Stage struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
}

// Stages summarises a voter's histograms, in the order of the stages.
func Stages(all *stage.Histograms) (list []Stage) {
	for i, h := range all {
		s, ms := stage.Stage(i), stagepb.Milliseconds
		list = append(list, Stage{s.String(), ms(all.Mean(s)), ms(h.Quantile(0.5)), ms(h.Quantile(0.99))})
	}
	return list
}

func (r *Report) printStages(text *strings.Builder) {
	voters := slices.Sorted(maps.Keys(r.Stages))
	if len(voters) == 0 {
		return
	}
	text.WriteString("\nstage, ms")
	for _, voter := range voters {
		fmt.Fprintf(text, "\t%s: mean\tp50\tp99", voter)
	}
	for i, first := range r.Stages[voters[0]] {
		text.WriteString("\n" + first.Name)
		for _, voter := range voters {
			s := r.Stages[voter][i]
			fmt.Fprintf(text, "\t%.2f\t%.1f\t%.1f", s.Mean, s.P50, s.P99)
		}
	}
	text.WriteString("\n")
}
