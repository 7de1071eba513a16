package node

import (
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/voter"
	"tally/verify"
)

// latencyBoundsMS are close together from the usual round trips up to the promised 50 ms.
var latencyBoundsMS = [...]float64{1, 2, 3, 5, 7.5, 10, 12.5, 15, 17.5, 20, 25, 30, 35, 40, 50, 75, 100, 150, 250, 500, 1000, 2500, 10000}

// timedVoter measures how long a voter's commands take. It costs one clock reading a batch.
type timedVoter struct {
	*voter.Voter
	counts [len(latencyBoundsMS) + 1]atomic.Uint64
	sumUS  atomic.Uint64
}

func (t *timedVoter) SubmitSummed(entries []verify.Entry, sums []uint64, series []*voter.Series, vet func() error, done func([]voter.Outcome)) error {
	start := time.Now()
	return t.Voter.SubmitSummed(entries, sums, series, vet, func(outcomes []voter.Outcome) {
		took, saved := uint64(time.Since(start).Microseconds()), uint64(0)
		for i := range outcomes {
			if outcomes[i].Err == nil {
				saved++
			}
		}
		bucket, _ := slices.BinarySearch(latencyBoundsMS[:], float64(took)/1000)
		t.counts[bucket].Add(saved)
		t.sumUS.Add(saved * took)
		done(outcomes)
	})
}

func (t *timedVoter) histogram() *tallyv1.Histogram {
	h := &tallyv1.Histogram{BoundsMs: latencyBoundsMS[:], SumMs: float64(t.sumUS.Load()) / 1000}
	for i := range t.counts {
		h.Counts = append(h.Counts, t.counts[i].Load())
	}
	return h
}
