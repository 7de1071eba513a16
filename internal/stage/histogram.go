package stage

import (
	"slices"
	"time"
)

const us, ms = time.Microsecond, time.Millisecond

// Bounds are the buckets' upper ends. They are close together up to the promised 50 ms. One more bucket holds all that took longer.
var Bounds = [...]time.Duration{
	10 * us, 50 * us, 100 * us, 200 * us, 350 * us, 500 * us, 750 * us, ms, 1500 * us, 2 * ms, 2500 * us, 3 * ms, 4 * ms, 5 * ms, 6 * ms, 7500 * us,
	10 * ms, 11 * ms, 12500 * us, 13500 * us, 15 * ms, 16 * ms, 17500 * us, 20 * ms, 22500 * us, 25 * ms, 27500 * us, 30 * ms, 35 * ms, 40 * ms, 50 * ms,
	60 * ms, 75 * ms, 100 * ms, 125 * ms, 150 * ms, 200 * ms, 250 * ms, 300 * ms, 350 * ms, 400 * ms, 500 * ms, 750 * ms, 1000 * ms, 2500 * ms, 10000 * ms,
}

const buckets = len(Bounds) + 1

// BucketOf is the bucket that counts a duration.
func BucketOf(d time.Duration) int {
	i, _ := slices.BinarySearch(Bounds[:], d)
	return i
}

// Histogram counts durations.
type Histogram struct {
	Counts [buckets]uint64
	Micros uint64 // their sum; nanoseconds would overflow within days
}

// Count is how many there are.
func (h *Histogram) Count() (n uint64) {
	for _, c := range h.Counts {
		n += c
	}
	return n
}

// Quantile takes each bucket to be filled evenly. What is over the last bound shows as that bound. With no durations it is zero.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank, low := q*float64(h.Count()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for i, high := range Bounds {
		n := float64(h.Counts[i])
		if rank <= n {
			return low + time.Duration(float64(high-low)*rank/n)
		}
		rank, low = rank-n, high
	}
	return low
}

// Histograms has a histogram for each stage.
type Histograms [count]Histogram

// Since returns what was counted after an earlier reading of the same [Times].
func (h Histograms) Since(earlier *Histograms) Histograms {
	for s := range h {
		h[s].Micros -= earlier[s].Micros
		for i, n := range earlier[s].Counts {
			h[s].Counts[i] -= n
		}
	}
	return h
}

// Add counts other's durations too.
func (h *Histograms) Add(other Histograms) {
	for s := range h {
		h[s].Micros += other[s].Micros
		for i, n := range other[s].Counts {
			h[s].Counts[i] += n
		}
	}
}

// Mean is a stage's mean. A command that did not wait for this voter's sync or notary counts there as zero.
func (h *Histograms) Mean(s Stage) time.Duration {
	n := h[s].Count()
	if s >= Cut && s < Agreement {
		n = max(n, h[Agreement].Count())
	}
	return time.Duration(float64(h[s].Micros) / float64(max(n, 1)) * float64(us))
}
