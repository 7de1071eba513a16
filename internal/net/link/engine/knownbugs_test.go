//go:build knownbugs

package engine

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

// For half a second something else takes most of the path, as a herd of learners does.
func TestAJitteryPathIsSoonUsedAgainAfterItWasCrowded(t *testing.T) {
	for _, jitter := range []time.Duration{4 * ms, 8 * ms, 20 * ms} {
		t.Run(jitter.String(), func(t *testing.T) {
			w, a := ready(t, path{trip: 22 * ms, jitter: jitter, mtu: 60000})
			a.vote(voterRate, 7*time.Second)
			w.run(time.Second)
			a.out.rate, a.out.queue = 3e6, 50*ms
			w.run(500 * ms)
			a.out.rate = 0
			w.run(4 * time.Second)
			a.delays = nil
			w.run(2 * time.Second)
			if a.delay(1) > jitter+10*ms {
				knownbugs.Show(t, "four seconds later, a write still takes %v", a.delay(1))
			}
		})
	}
}
