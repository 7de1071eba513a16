package report

import (
	"iter"
	"math"
	"slices"
	"time"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// A learner is current when it can show every entry that had a receipt this long ago. Under
// load it is always somewhat behind, so "current" needs a margin; this is the staleness target.
const currentWithin = 200 * time.Millisecond

const never = time.Duration(math.MaxInt64)

// lag is one probed entry on one learner.
type lag struct{ receipt, readable time.Duration }

// lags holds each learner's probed entries, by rising index.
type lags map[string][]lag

func newLags(probes []record.Probe, learners []record.Progress) lags {
	all := lags{}
	for _, learner := range learners {
		times := learner.Times()
		all[learner.Learner] = nil
		for _, probe := range probes {
			if probe.Index < learner.First || learner.Stride == 0 {
				continue
			}
			readable := never
			if i := (probe.Index - learner.First) / learner.Stride; i < uint64(len(times)) {
				readable = times[i]
			}
			all[learner.Learner] = append(all[learner.Learner], lag{probe.At, readable})
		}
	}
	return all
}

// current gives the first time from since on at which the learner was current.
func (l lags) current(learner string, since time.Duration) time.Duration {
	entries := l[learner]
	for i, entry := range entries {
		switch prompt := entry.readable-entry.receipt <= currentWithin; {
		case entry.readable < since:
		case prompt && entry.receipt > since && (i == 0 || entries[i-1].readable < since):
			return since // it lacked nothing then, and had lost nothing either
		case prompt, i+1 == len(entries), entries[i+1].receipt > entry.readable:
			return entry.readable
		}
	}
	return since
}

// currentAfter gives how long the learners took from a moment until they were current.
func (l lags) currentAfter(since time.Duration) Spread {
	var times record.Histogram
	for learner := range l {
		lag{since, l.current(learner, since)}.addTo(&times)
	}
	return SpreadOf(times)
}

// currentBy counts the learners that were current between two moments.
func (l lags) currentBy(since, until time.Duration) (count int) {
	for learner := range l {
		if l.current(learner, since) <= until {
			count++
		}
	}
	return count
}

// allCurrent gives the time at which the last of the learners was current, or nil if one never was.
func (l lags) allCurrent(learners []string, since time.Duration) *time.Duration {
	last := since
	for _, learner := range learners {
		if _, watched := l[learner]; !watched {
			return nil
		}
		last = max(last, l.current(learner, since))
	}
	if last == never {
		return nil
	}
	return &last
}

// counted yields every probed entry on every learner, except while an event held the learner back.
func (l lags) counted(events []record.Event) iter.Seq[lag] {
	type span struct{ from, to time.Duration }
	held := map[string][]span{}
	for _, event := range events {
		if event.Do == scenario.Withhold {
			continue // A learner is to keep up on a busy host.
		}
		for _, learner := range event.Learners {
			held[learner] = append(held[learner], span{event.At, l.current(learner, max(event.At, event.Ended))})
		}
	}
	return func(yield func(lag) bool) {
		for learner, entries := range l {
			for _, entry := range entries {
				excused := slices.ContainsFunc(held[learner], func(s span) bool { return s.from <= entry.readable && entry.readable <= s.to })
				if !excused && !yield(entry) {
					return
				}
			}
		}
	}
}

// staleness gives that of the run after its warm-up, and that of the receipts of each second.
func (l lags) staleness(warmup time.Duration, events []record.Event) (whole record.Histogram, seconds map[int]*record.Histogram) {
	seconds = map[int]*record.Histogram{}
	for entry := range l.counted(events) {
		second := int(entry.receipt / time.Second)
		if seconds[second] == nil {
			seconds[second] = new(record.Histogram)
		}
		if entry.addTo(seconds[second]); entry.receipt >= warmup {
			entry.addTo(&whole)
		}
	}
	return whole, seconds
}

// of keeps some learners' entries.
func (l lags) of(learners []string) lags {
	some := lags{}
	for _, learner := range learners {
		if entries, watched := l[learner]; watched {
			some[learner] = entries
		}
	}
	return some
}

func (entry lag) addTo(h *record.Histogram) {
	if entry.readable == never {
		h.Never++
	} else {
		h.Add(entry.readable - entry.receipt)
	}
}
