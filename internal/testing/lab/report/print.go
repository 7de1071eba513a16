package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// Print writes the report as tables for a person, with the verdict last.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: saved %d of %d commands (%.0f/s), longest gap %.1f ms; answered %d of %d reads\n",
		r.Name, r.Saved, r.Submitted, r.SavedPerSecond, r.LongestGap, r.Reads.Answered, r.Reads.Offered)
	for _, kind := range slices.Sorted(maps.Keys(r.Unsaved)) {
		fmt.Fprintf(&text, "  no receipt, %s: %d\n", kind, r.Unsaved[kind])
	}
	if why := r.Reads.FirstUnanswered; why != "" {
		fmt.Fprintf(&text, "  the first read with no answer: %s\n", why)
	}
	r.printSpreads(&text)
	r.printStages(&text)
	r.printEvents(&text)
	r.printLag(&text)
	r.printLaggards(&text)
	r.printResources(&text)
	r.printCallers(&text)
	r.printHosts(&text)
	r.printVerdict(&text)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

// Figure formats a time of a report, which may be null.
func Figure(ms *float64) string {
	if ms == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f", *ms)
}

func (s Spread) cells() string {
	return strings.Join([]string{Figure(s.P50), Figure(s.P99), Figure(s.P999), Figure(s.Max)}, "\t")
}

func (r *Report) printSpreads(text *strings.Builder) {
	fmt.Fprintf(text, "\nms\tp50\tp99\tp99.9\tmax\tgap\nlatency\t%s\t%.1f\n", r.Latency.cells(), r.LongestGap)
	for _, region := range slices.Sorted(maps.Keys(r.LatencyByRegion)) {
		fmt.Fprintf(text, "  in %s\t%s\t%.1f\n", region, r.LatencyByRegion[region].cells(), r.LongestGapByRegion[region])
	}
	fmt.Fprintf(text, "  the lab's send lag\t%s\nstaleness\t%s\nreads\t%s\n", r.SendLag.cells(), r.Staleness.cells(), r.ReadLatency.cells())
	fmt.Fprintf(text, "reading one's own write\t%s\nwait for a confirmed result\t%s\n", r.OwnWriteLatency.cells(), r.ConfirmWait.cells())
}

func (r *Report) printEvents(text *strings.Builder) {
	if len(r.Events) > 0 {
		text.WriteString("\nevent\tat s\tp50\tp99\tp99.9\tmax\tgap\tlasted\trecovered\n")
	}
	for _, e := range r.Events {
		name := fmt.Sprintf("%s %s", e.Do, e.Target)
		if len(e.Seats) == 1 && !strings.HasSuffix(e.Target, ":"+e.Seats[0]) {
			name += " (" + e.Seats[0] + ")"
		}
		fmt.Fprintf(text, "%s\t%.1f\t%s\t%.1f\t%.1f\t%s\n", name, e.At/1000, e.Latency.cells(), e.LongestGap, e.Lasted, Figure(e.RecoveredAfter))
	}
	for _, e := range r.Events {
		if e.Staleness != nil {
			fmt.Fprintf(text, "The learners withheld at %.1f s were stale by %s ms at p50 and %s ms at p99.\n", e.At/1000, Figure(e.Staleness.P50), Figure(e.Staleness.P99))
		}
		if e.LandedAfter != nil {
			fmt.Fprintf(text, "The swap at %.1f s landed after %.1f ms.\n", e.At/1000, *e.LandedAfter)
		}
		if e.Do == scenario.Hold {
			fmt.Fprintf(text, "Of the %d learners held at %.1f s, %d were current within 5 s of their release.\n", e.Learners, e.At/1000, e.CurrentSoon)
		}
		for _, setback := range e.Setbacks {
			fmt.Fprintf(text, "Tries of the %s at %.1f s: %q\n", e.Do, e.At/1000, setback)
		}
	}
}

func (r *Report) printResources(text *strings.Builder) {
	row := func(name string, used Resources) {
		size := func(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }
		fmt.Fprintf(text, "%s\t%.1f\t%s\t%s\t%s\n", name, used.CPUSeconds, size(used.PeakMemoryBytes), size(used.BytesSent), size(used.BytesWritten))
	}
	text.WriteString("\nnode\tCPU s\tpeak memory\tsent\twritten\n")
	for _, seat := range slices.Sorted(maps.Keys(r.Voters)) {
		row("voter "+seat, r.Voters[seat])
	}
	for _, name := range slices.Sorted(maps.Keys(r.Notaries)) {
		row(name, r.Notaries[name])
	}
	if r.Learners != (LearnerResources{}) {
		row("median learner", r.Learners.Median)
		row("worst learner", r.Learners.Worst)
	}
}

func (r *Report) printVerdict(text *strings.Builder) {
	text.WriteString("\ncases judged:")
	for _, check := range record.Checks {
		fmt.Fprintf(text, " %s=%d", check, r.Checks[check])
	}
	text.WriteString("\n")
	for _, v := range r.Violations {
		// A detail may quote a node's error; %q keeps its control characters off the terminal.
		fmt.Fprintf(text, "VIOLATION %s: %q\n", v.Promise, v.Detail)
	}
	const mostUnjudged = 20
	for _, v := range r.Unjudged[:min(len(r.Unjudged), mostUnjudged)] {
		fmt.Fprintf(text, "NOT JUDGED %s: %q\n", v.Promise, v.Detail)
	}
	r.printSummary(text)
	switch {
	case r.OK:
		text.WriteString("ok: every check held\n")
	case len(r.Violations) == 0:
		fmt.Fprintf(text, "INCOMPLETE: no violation, and %d things not judged\n", len(r.Unjudged))
	default:
		text.WriteString("FAILED\n")
	}
}
