package sim

import (
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

func newWithLearners(t *testing.T) *bench {
	t.Helper()
	return newNotarised(t, func(w *world) { w.onRoster = true })
}

// testify has a learner show a certificate that it had come to by itself.
func testify(c verify.Certificate, to ...*machine) {
	for _, m := range to {
		m.step(func(consensus.Clock) { m.core.Attend(rollback.Attendance{SeenTo: c.Time, Newest: c}) })
	}
}

func (s *bench) newest() verify.Certificate { return last(s.machines[a].blocks).Certificate }

func TestSilenceIsNoWitness(t *testing.T) {
	t.Parallel()
	s := newWithLearners(t)
	restores := []func(){s.copyRegion(s.machines[a]), s.copyRegion(s.machines[b]), s.copyRegion(s.machines[c])}
	s.pass(time.Second)
	seen := s.newest()
	s.haltAll()
	for _, restore := range restores {
		restore()
	}
	s.cutAllPower(nil)
	switchOn(s.machines...)
	s.wantStandstill(20 * time.Second)
	if !s.report(a).Unattested {
		t.Errorf("it does not say what it waits for: %+v", s.report(a))
	}
	testify(seen, s.machines...)
	s.wantStandstill(5 * time.Second)
}

func TestAPowerCutEndsOnceALearnerThatWasCurrentHasAnswered(t *testing.T) {
	t.Parallel()
	s := newWithLearners(t)
	stale := s.newest()
	s.pass(rollback.NearEnd + time.Second)
	current := s.newest()
	s.pass(time.Second)
	s.cutAllPower(nil)
	s.pass(time.Second)
	testify(stale, s.machines...)
	s.wantStandstill(5 * time.Second)
	testify(current, s.machines...)
	s.wantReceipts(3*time.Second, s.machines...)
}

func TestNotariesThatRanOnNeedNoLearner(t *testing.T) {
	t.Parallel()
	s := newWithLearners(t)
	s.cutPower(nil)
	s.wantReceipts(3*time.Second, s.machines...)
}

// An outage can take several permits, and the log's time may leap between them, beyond all that a learner has seen.
func TestOneLearnersWordLastsForAllThePermitsOfAnOutage(t *testing.T) {
	t.Parallel()
	s := newWithLearners(t)
	seen := s.newest()
	s.cutAllPower(nil)
	s.pass(time.Second)
	first := s.machines[a]
	testify(seen, first)
	if !s.runUntil(s.now+3*time.Second, func() bool { return first.core.Disk().Unattended }) {
		t.Fatal("there is no permit")
	}
	// The first voter is left with no word that is near the end, and the second comes back with another key.
	first.step(func(consensus.Clock) { first.core.Attend(rollback.Attendance{}) })
	s.reboot(s.machines[b])
	s.pass(time.Second)
	testify(seen, s.machines[b:]...)
	s.wantReceipts(5*time.Second, s.machines...)
}

func TestALearnersWordEndsWithItsOutage(t *testing.T) {
	t.Parallel()
	s := newWithLearners(t)
	seen := s.newest()
	s.cutAllPower(nil)
	s.pass(time.Second)
	testify(seen, s.machines...)
	s.wantReceipts(5*time.Second, s.machines...)
	s.pass(2 * rollback.NearEnd)
	seen = s.newest()
	for _, m := range s.machines[b:] {
		s.reboot(m)
		m.notary.restart()
	}
	s.pass(time.Second)
	testify(seen, s.machines[b:]...)
	s.wantStandstill(5 * time.Second)
	testify(seen, s.machines[a])
	s.wantReceipts(5*time.Second, s.machines...)
}
