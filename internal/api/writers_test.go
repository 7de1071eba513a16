package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAVoterIsCrowdedByALastingRateAndForAWhileAfter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var w writers
		for _, step := range []struct {
			rate    int
			length  time.Duration
			crowded bool
		}{
			{40_000, 3 * time.Second, false},
			{500_000, 10 * time.Millisecond, false},
			{40_000, time.Second, false},
			{100_000, time.Second / 2, true},
			{40_000, crowdedFor / 2, true},
			{0, crowdedFor, false},
		} {
			for range step.length / time.Millisecond {
				time.Sleep(time.Millisecond)
				for range step.rate / 1000 {
					w.countResponse()
				}
			}
			if w.crowded() != step.crowded {
				t.Fatalf("after %+v it says otherwise", step)
			}
		}
	})
}
