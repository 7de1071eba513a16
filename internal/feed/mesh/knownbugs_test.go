//go:build knownbugs

package mesh

import (
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

// The relay lacks entries that nobody serves, and any of them may revoke the leaf.
func TestARelayThatIsBehindPassesOnNothingToAChildThatMayBeRevoked(t *testing.T) {
	c := newCluster(t)
	relay, leaf := c.soleRelay()
	relay.stop()
	leaf.stop()
	missed := c.fill(100)
	for _, v := range c.voters {
		v.Pruned.Store(missed)
	}
	relay, leaf = c.learner("relay"), c.learner("leaf")
	var passed atomic.Bool
	relay.tamper.Store(new(func(m message) []byte {
		if sent, is := m.(chunk); is && sent.First >= missed {
			passed.Store(true)
		}
		return appendFrame(nil, m)
	}))
	for began := time.Now(); !passed.Load() && time.Since(began) < 20*time.Second; time.Sleep(lookTime / 10) {
		c.fill(1)
	}
	if passed.Load() {
		knownbugs.Show(t, "the relay holds %d entries, and sends %s chunks of those after %d", relay.Head().Size, leaf.cfg.Name, missed)
	}
}

func TestALearnerCannotInventAnothersReportWhileTheLogStands(t *testing.T) {
	voter := newCluster(t).twoHeads()
	if passOn(voter, linkFrom(voter, "leaf"), signedBy("leaf", report{Name: "absent", Size: 1_000_000}), true).Size > 0 {
		knownbugs.Show(t, "the voter takes another's word that a stopped learner is ahead of it, which stops a resume")
	}
}
