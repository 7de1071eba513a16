//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestANotaryThatWasCalledDestroyedAndOnlySleptForksNothing(t *testing.T) {
	s := newNotarised(t)
	s.replaceTwoAndGoBack()
	for _, m := range s.machines[b:] {
		m.notary.gone = false
	}
	s.pass(10 * time.Second)
	if s.truth.checkCertificates(); s.result.Promise != "" {
		knownbugs.Show(t, "%s: %s", s.result.Promise, s.result.Detail)
	}
}

func TestWithoutNotariesAMessageThatWasUnderWayAtASnapshotForksNothing(t *testing.T) {
	if r := playMessageUnderWay(t); r.Promise != "" {
		knownbugs.Show(t, "%s: %s", r.Promise, r.Detail)
	}
}
