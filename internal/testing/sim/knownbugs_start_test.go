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

// In each, a voter that has gone back asks for its next notary's key, and is refused. That key is then listed, while only one peer is assured.
func TestTheLogGoesOnAfterAVoterLosesTheKeyOfItsNextNotary(t *testing.T) {
	for _, seed := range []uint64{740008424, 740090377} {
		if r := Run(seed, NotarisedSitting, nil); r.Promise == "liveness" {
			knownbugs.Show(t, "seed %d: %s", seed, r.Detail)
		} else if r.Promise != "" {
			t.Fatalf("seed %d: %s: %s", seed, r.Promise, r.Detail)
		}
	}
}
