//go:build knownbugs

package replica_test

import (
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

// A learner that is cut off plays a snapshot whose clocks show no gap, and a second one on a copy of its disk the machine's first life after it.
func TestALearnerThatGoesBackWithItsMemoryAndItsClocksExposesNoLess(t *testing.T) {
	w := newWorld(t)
	snapshot, _ := served(w)
	snapshot.cut(true)
	testkit.Must(t, snapshot.Store().Sync())
	firstLife := w.add("learner", func(n *node) { n.fs = snapshot.fs.Clone() })
	w.transfer()
	firstLife.checkLedger()
	if now, before := snapshot.View().Size, firstLife.View().Size; snapshot.readErr() == nil && now < before {
		knownbugs.Show(t, "it exposes %d entries after it exposed %d", now, before)
	}
}
