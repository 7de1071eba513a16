package statuspage

import (
	"cmp"
	"slices"

	"tally/internal/api/gen/tallyv1"
)

// histogram is buckets in any order. Several may have the same bounds.
type histogram []bucket

type bucket struct{ low, high, count float64 }

func difference(before, after *tallyv1.Histogram) (h histogram) {
	bounds, counts := after.GetBoundsMs(), after.GetCounts()
	if len(bounds) == 0 || len(counts) != len(bounds)+1 || len(before.GetCounts()) != len(counts) {
		return nil
	}
	low := 0.0
	for i, count := range counts {
		high := bounds[min(i, len(bounds)-1)] // What is over the last bound shows as that bound.
		if earlier := before.GetCounts()[i]; count > earlier {
			h = append(h, bucket{low, high, float64(count - earlier)})
		}
		low = high
	}
	return h
}

func (h histogram) latency() *latency {
	if len(h) == 0 {
		return nil
	}
	var merged histogram
	total := 0.0
	for _, b := range slices.SortedFunc(slices.Values(h), func(a, b bucket) int {
		return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low))
	}) {
		total += b.count
		if last := len(merged) - 1; last >= 0 && merged[last].low == b.low && merged[last].high == b.high {
			merged[last].count += b.count
		} else {
			merged = append(merged, b)
		}
	}
	return &latency{merged.at(0.5 * total), merged.at(0.99 * total)}
}

// at is the duration of a rank in a sorted histogram, taking each bucket to be filled evenly.
func (h histogram) at(rank float64) float64 {
	for len(h) > 1 && rank > h[0].count {
		rank, h = rank-h[0].count, h[1:]
	}
	return h[0].low + (h[0].high-h[0].low)*rank/h[0].count
}
