package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// namedLaggards is how many of the learners that caught up in the end are named.
const namedLaggards = 5

// Laggard is one learner at its worst after the warm-up, with no allowance for the faults that hit it.
type Laggard struct {
	Learner string `json:"learner"`
	// Lag is null if the learner never showed the entry. At is when that had its receipt.
	Lag *float64 `json:"lag_ms"`
	At  float64  `json:"at_ms"`
	// Still is the longest that it was behind and showed no further probed entry, which tells a stuck learner from a slow one.
	Still *float64 `json:"still_ms"`

	lag time.Duration
}

// since is the time from a moment until the entry was readable, which may be never.
func (entry lag) since(moment time.Duration) time.Duration {
	if entry.readable == never {
		return never
	}
	return entry.readable - moment
}

func millisUnlessNever(d time.Duration) *float64 {
	if d == never {
		return nil
	}
	return new(Millis(d))
}

func (l lags) laggards(warmup time.Duration) (list []Laggard) {
	named := namedLaggards
	for learner, entries := range l {
		var worst, at, still, movedAt time.Duration
		for _, entry := range entries {
			if entry.receipt >= warmup {
				if late := entry.since(entry.receipt); late > worst {
					worst, at = late, entry.receipt
				}
				still = max(still, entry.since(max(movedAt, entry.receipt)))
			}
			movedAt = entry.readable
		}
		if worst == never {
			named++
		}
		if worst > 0 {
			list = append(list, Laggard{learner, millisUnlessNever(worst), Millis(at), millisUnlessNever(still), worst})
		}
	}
	slices.SortFunc(list, func(a, b Laggard) int { return cmp.Or(cmp.Compare(b.lag, a.lag), cmp.Compare(a.Learner, b.Learner)) })
	return list[:min(named, len(list))]
}

func (r *Report) printLaggards(text *strings.Builder) {
	if len(r.Laggards) > 0 {
		text.WriteString("\nlagged most\tms\tat s\tstood still, ms\n")
	}
	for _, l := range r.Laggards {
		fmt.Fprintf(text, "%s\t%s\t%.1f\t%s\n", l.Learner, Figure(l.Lag), l.At/1000, Figure(l.Still))
	}
}
