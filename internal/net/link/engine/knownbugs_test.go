//go:build knownbugs

package engine

import (
	"fmt"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestRareLossWithJitterIsNotTakenForCongestion(t *testing.T) {
	const rate = 6500e3
	far := path{trip: 300 * ms, jitter: 20 * ms, loss: 0.0002}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, a := jittery(t, seed, far, rate)
			a.delays = nil
			a.vote(rate, 5*time.Second)
			w.run(6 * time.Second)
			if got := a.delay(0.9); got > 2*far.jitter {
				knownbugs.Show(t, "p90 is %v", got)
			}
		})
	}
}
