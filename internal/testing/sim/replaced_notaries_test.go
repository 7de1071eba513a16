package sim

import (
	"testing"
	"time"
)

// replaceTwoAndGoBack leaves two voters as they were before a permit replaced their notaries, and the third seat down.
// The simulator's notaries have no lease, so one that is left running is like one whose clocks stood still.
func (s *bench) replaceTwoAndGoBack() {
	s.t.Helper()
	s.haltAll()
	two := s.machines[b:]
	images := []*image{two[0].takeImage(), two[1].takeImage()}
	for _, m := range two {
		s.replaceNotary(m)
	}
	switchOn(s.machines...)
	s.pass(3 * time.Second)
	s.resume(s.machines[b])
	s.wantReceipts(5*time.Second, s.machines...)
	s.pass(time.Second)
	if s.result.Stats["replaced notaries left running"] == 0 {
		s.t.Fatal("both old notaries are destroyed, so this tests nothing")
	}
	s.haltAll()
	s.machines[a].notary.gone = true
	for i, m := range two {
		m.off = false
		m.revertTo(images[i])
	}
}

func TestNotariesThatAPermitReplacesAreNoQuorum(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.replaceTwoAndGoBack()
	s.wantStandstill(10 * time.Second)
}
