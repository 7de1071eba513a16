//go:build knownbugs

package mesh

import (
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestARelayCannotInventItsChildsReport(t *testing.T) {
	voter := newCluster(t).twoHeads()
	for _, claim := range [][2]string{{"relay", "absent"}, {"relay", "second"}, {"leaf", "absent"}} {
		if claimFor(voter, claim[0], claim[1], false) {
			knownbugs.Show(t, "the voter takes the word of %q that %q, which never ran, holds a million entries", claim[0], claim[1])
		}
	}
}

func TestALearnerCannotInventAnothersReportWhileTheLogStands(t *testing.T) {
	voter := newCluster(t).twoHeads()
	for _, caller := range []string{"leaf", "stranger"} {
		if claimFor(voter, caller, "absent", true) {
			knownbugs.Show(t, "the voter takes the word of %q that a stopped learner is ahead of it, which stops a resume", caller)
		}
	}
}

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
