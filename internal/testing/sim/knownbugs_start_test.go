//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func (s *bench) showUnlessItGoesOn() {
	s.pass(time.Second) // for what is under way
	if from := s.now; !s.runUntil(from+10*time.Second, func() bool { return s.last > from }) {
		knownbugs.Show(s.t, "nothing is saved:\n%s", s.describe())
	}
}

func TestTheLogGoesOnAfterARegionsPowerCutWhileAnothersNotaryIsDown(t *testing.T) {
	s := newNotarised(t)
	s.machines[b].notary.gone = true
	s.pass(time.Second)
	s.machines[c].notary.restart()
	s.reboot(s.machines[c])
	s.showUnlessItGoesOn()
}

func TestTheLogGoesOnAfterAPowerCutThatCostsABusyLeaderItsDisk(t *testing.T) {
	s := newNotarised(t)
	s.pace = ms
	s.pass(100 * ms)
	s.machines[b].halt()
	s.machines[c].halt()
	s.pass(20 * ms)
	s.haltAll()
	s.cutAllPower(nil)
	s.machines[a].disk, s.pace = disk{}, 20*ms
	switchOn(s.machines...)
	s.showUnlessItGoesOn()
}

// Each voter runs for a tenth of the time. Its longer pauses pass for partitions, and so begin the wait for witnesses again.
func TestTheLogGoesOnWithinAMinuteOfAPowerCutOnSaturatedHosts(t *testing.T) {
	const longestPause = 2400 * ms
	s := newNotarised(t)
	s.pace = 200 * ms
	s.cutAllPower(nil)
	s.pass(200 * ms)
	for _, m := range s.machines {
		var takeTurn func()
		takeTurn = func() {
			m.pausedUntil = s.now + s.upTo(longestPause)
			s.after(m.pausedUntil-s.now+s.upTo(longestPause/9), takeTurn)
		}
		takeTurn()
	}
	if from := s.now; !s.runUntil(from+time.Minute, func() bool { return s.last > from }) {
		knownbugs.Show(t, "nothing is saved:\n%s", s.describe())
	}
}

// A voter that has gone back asks for its next notary's key, and is refused by the old one. Only one peer is assured.
// The operator's resume then lets that key be listed, which voids the permit.
func TestTheLogGoesOnAfterAVoterLosesTheKeyOfItsNextNotary(t *testing.T) {
	s := newNotarised(t)
	m, old := s.machines[a], s.machines[a].notary
	image := m.takeImage()
	s.pass(100 * ms)
	s.haltAll()
	s.machines[c].notary.restart()
	s.reboot(s.machines[b])
	s.reboot(s.machines[c])
	s.pass(100 * ms)
	old.gone, m.off = true, false
	m.revertTo(image)
	s.changeNotary(m)
	s.pass(30 * ms)
	switchOn(s.machines[b], s.machines[c])
	s.pass(300 * ms)
	old.gone = false
	s.pass(time.Second)
	s.resume(s.machines[b])
	s.showUnlessItGoesOn()
}
