package report

import (
	"fmt"
	"slices"
	"strings"

	"tally/internal/testing/lab/scenario"
)

// The summary stays under 900 characters, for tools that keep only the end of the output.
const (
	summedEvents = 4
	summedName   = 40
)

func (r *Report) printSummary(text *strings.Builder) {
	var regions []string
	for _, region := range scenario.Regions {
		regions = append(regions, Figure(r.LatencyByRegion[string(region)].P99))
	}
	fmt.Fprintf(text, "\nsummary of %.*s, in ms: %.0f saved/s, refused %d of %d\n", summedName, r.Name, r.SavedPerSecond, r.Submitted-r.Saved, r.Submitted)
	fmt.Fprintf(text, "p50 %s, p99 %s (a/b/c %s), p99.9 %s, longest gap %.1f\n",
		Figure(r.Latency.P50), Figure(r.Latency.P99), strings.Join(regions, "/"), Figure(r.Latency.P999), r.LongestGap)
	fmt.Fprintf(text, "staleness p99 %s, own-write read p99 %s, reads unanswered %d, send lag p99 %s\n",
		Figure(r.Staleness.P99), Figure(r.OwnWriteLatency.P99), r.Reads.Offered-r.Reads.Answered, Figure(r.SendLag.P99))
	faults := slices.DeleteFunc(slices.Clone(r.Events), func(e Event) bool { return e.Do == scenario.Backup })
	for _, e := range faults[:min(len(faults), summedEvents)] {
		fmt.Fprintf(text, "%s at %.1f s: p99 %s, gap %.1f", e.Do, e.At/1000, Figure(e.Latency.P99), e.LongestGap)
		switch {
		case e.Staleness != nil:
			fmt.Fprintf(text, ", their staleness p99 %s\n", Figure(e.Staleness.P99))
		case e.CurrentAfter != nil:
			fmt.Fprintf(text, ", current after p50 %s, p99 %s, max %s\n", Figure(e.CurrentAfter.P50), Figure(e.CurrentAfter.P99), Figure(e.CurrentAfter.Max))
		default:
			fmt.Fprintf(text, ", recovered after %s\n", Figure(e.RecoveredAfter))
		}
	}
	c := r.Cores
	fmt.Fprintf(text, "cores: voters %.2f, notaries %.2f, learners %.2f (%.2f each), lab %.2f; withheld %.2f (%.1f%%)",
		c.Voters, c.Notaries, c.Learners, c.EachLearner, c.Lab, c.Withheld, c.WithheldPercent)
	if len(r.Hosts) > 1 {
		most := 0.0
		for _, h := range r.Hosts {
			if slices.ContainsFunc(h.Nodes, func(name string) bool { _, votes := r.Voters[name]; return votes }) {
				most = max(most, h.withheld())
			}
		}
		fmt.Fprintf(text, ", at most %.1f%% from a voter", most)
	}
	text.WriteString("\n")
}
