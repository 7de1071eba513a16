package record

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations to three significant digits, always rounding up, so that a
// percentile never flatters. It is sparse because a run keeps thousands of them, and
// unlike a general one it can hold cases that never finished. The zero value is empty.
type Histogram struct {
	// Counts maps a bin's upper edge, in microseconds, to the cases in it.
	Counts map[int64]int64 `json:"counts,omitempty"`
	// Never counts the cases that did not finish; they rank after all others.
	Never int64 `json:"never,omitempty"`
	// Max is the exact longest finished case.
	Max time.Duration `json:"max,omitempty"`
}

// Add counts one finished case. A negative duration counts as zero.
func (h *Histogram) Add(d time.Duration) {
	micros := int64((max(d, 0) + time.Microsecond - 1) / time.Microsecond)
	width := int64(10)
	for micros > 1000*width {
		width *= 10
	}
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	h.Counts[(micros+width-1)/width*width]++
	h.Max = max(h.Max, d)
}

// Merge adds all of other's cases.
func (h *Histogram) Merge(other Histogram) {
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	for edge, count := range other.Counts {
		h.Counts[edge] += count
	}
	h.Never += other.Never
	h.Max = max(h.Max, other.Max)
}

// Total counts all cases, finished or not.
func (h *Histogram) Total() int64 {
	total := h.Never
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// Quantile gives the duration that the share q of cases did not exceed. It reports false
// if there are no cases, or the rank falls on one that never finished.
func (h *Histogram) Quantile(q float64) (time.Duration, bool) {
	// The epsilon keeps 0.999 x 1000 from rounding up to rank 1000.
	rank := max(1, int64(math.Ceil(q*float64(h.Total())-1e-6)))
	for _, edge := range slices.Sorted(maps.Keys(h.Counts)) {
		if rank -= h.Counts[edge]; rank <= 0 {
			return min(time.Duration(edge)*time.Microsecond, h.Max), true
		}
	}
	return 0, false
}
