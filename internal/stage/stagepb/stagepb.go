// Package stagepb converts a voter's histograms to and from its status message.
package stagepb

import (
	"math"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/stage"
)

// Write puts the histograms in a status.
func Write(status *tallyv1.VoterStatus, all stage.Histograms) {
	bounds := make([]float64, len(stage.Bounds))
	for i, bound := range stage.Bounds {
		bounds[i] = Milliseconds(bound)
	}
	for i := range all {
		h := &tallyv1.Histogram{BoundsMs: bounds, Counts: all[i].Counts[:], SumMs: float64(all[i].Micros) / 1000}
		if s := stage.Stage(i); s == stage.Total {
			status.CommitLatency = h
		} else {
			status.Stages = append(status.Stages, &tallyv1.StageLatency{Stage: s.String(), Latency: h})
		}
	}
}

// Read returns a status's histograms. Those that it lacks are empty.
func Read(status *tallyv1.VoterStatus) (all stage.Histograms) {
	named := map[string]*tallyv1.Histogram{stage.Total.String(): status.GetCommitLatency()}
	for _, s := range status.GetStages() {
		named[s.GetStage()] = s.GetLatency()
	}
	for i := range all {
		all[i] = read(named[stage.Stage(i).String()])
	}
	return all
}

// read counts each bucket at its upper bound, since another build may have other bounds.
func read(from *tallyv1.Histogram) stage.Histogram {
	h := stage.Histogram{Micros: uint64(math.Round(from.GetSumMs() * 1000))}
	for i, n := range from.GetCounts() {
		bucket := len(stage.Bounds)
		if bounds := from.GetBoundsMs(); i < len(bounds) {
			bucket = stage.BucketOf(time.Duration(math.Round(bounds[i]*1000)) * time.Microsecond)
		}
		h.Counts[bucket] += n
	}
	return h
}

// Milliseconds is a duration as a status gives it.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
