package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"

	testkit "tally/internal/testing/kit"
)

// snapshotPlay says how much the peer that misses the last slots knows of the time after the snapshot.
type snapshotPlay struct {
	noCounts bool
	stuck    bool // it finishes no sync from before the snapshot until it is stopped
	away     bool // it hears nobody from before the snapshot on
	indirect bool // it hears only the third voter meanwhile
	// reported has a learner show it the last certificate, soon after the log has stopped. The learner reaches no other voter.
	reported bool
}

// playSnapshot takes a snapshot of one voter's disk and mark, and lets all three go on. One peer is then cut off or stopped,
// while the other two certify more. Then the voter goes back, beside only the peer that has missed those slots.
func playSnapshot(seed uint64, play snapshotPlay) Result {
	w := newWorld(seed, nil)
	w.timing, w.calm, w.noCounts, w.noFastPath = consensus.DefaultTiming(), true, play.noCounts, w.oneIn(10)
	w.net.heal(w)
	w.net.encodes = true
	pass := func(d time.Duration) { w.runUntil(w.now+d+w.upTo(d/2), nil) }
	for _, m := range w.machines {
		m.mark = new(rollback.FirstMark(m.disk.keys[0]))
		m.start()
	}
	w.every(10*ms, func() bool {
		if m := pick(w, w.machines...); m.running() {
			w.submit(m, w.command())
		}
		return true
	})
	order := w.rand.Perm(len(w.machines))
	goer, partner, witness := w.machines[order[0]], w.machines[order[1]], w.machines[order[2]]
	pass(pick(w, 0, 300*ms))
	if play.stuck {
		pass(100 * ms)
		witness.leastSync = time.Hour
		pass(100 * ms)
	}
	part := func(from *machine) {
		w.net.delay[witness.place][from.place], w.net.delay[from.place][witness.place] = cut, cut
	}
	if play.away || play.indirect {
		pass(100 * ms)
		if part(goer); play.away {
			part(partner)
		}
		pass(300 * ms)
	}
	kept, mark := goer.disk.torn(w), goer.mark
	if w.oneIn(2) {
		goer.crash()
	}
	pass(time.Second)

	if witness.off = w.oneIn(2) || play.stuck; witness.off {
		witness.crash()
		witness.leastSync = 0
	}
	part(goer)
	part(partner)
	pass(400 * ms)
	if play.away || play.indirect {
		pass(w.timing.WitnessWait())
	}
	if newest := last(partner.blocks); play.reported {
		w.after(1750*ms, func() {
			w.every(250*ms, func() bool {
				w.reportCertificate(newest, goer, partner)
				return true
			})
			w.reportCertificate(newest, goer, partner)
		})
	}
	partner.off = true
	partner.crash()
	goer.crash()
	goer.disk, goer.mark, goer.reverted = kept, mark, true
	for range w.rand.IntN(4) { // Neither restarts nor syncs bring a count back.
		pass(300 * ms)
		goer.crash()
	}
	w.net.heal(w)
	w.net.loss, w.net.repeat, w.net.strays = pick(w, 0, 20), pick(w, 0, 5), pick(w, 0, 10)
	witness.off = false
	witness.start()
	pass(2 * time.Second)
	if play.away || play.indirect {
		pass(w.timing.WitnessWait())
	}

	w.net.heal(w)
	partner.off = false
	partner.start()
	from := w.now
	if !play.noCounts && !w.runUntil(from+recoverFor, func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !w.fit(m) || m.placedAt <= from })
	}) {
		w.fail("liveness", "no recovery:\n%s", w.describe())
	}
	w.truth.checkCertificates()
	return w.result
}

func TestAVoterThatGoesBackWithItsMarkIsFoundOutByAPeer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(40) {
		if r := playSnapshot(seed, snapshotPlay{}); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

func TestAPeerThatCannotSyncRemembersWhatItHeardThroughARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, snapshotPlay{stuck: true}); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

func TestWithoutCountsASnapshotOfMemoryForksTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, snapshotPlay{noCounts: true}); r.Promise != "" {
			t.Logf("seed %d: %s %s", seed, r.Promise, r.Detail)
			return
		}
	}
	t.Error("the schedule forks nothing, so it tests nothing")
}

func TestAVoterThatGoesBackBesideAPeerThatWasAwayIsFoundOutByALearner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, snapshotPlay{away: true, reported: true}); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

func TestAVoterThatGoesBackIsFoundOutByAPeerThatHeardOnlyTheThird(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, snapshotPlay{indirect: true}); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

// A leader that goes back while it runs proposes and signs at once, before anybody can tell it.
func TestWhatARunningLeaderSaysBeforeItIsFoundOutCountsForNothing(t *testing.T) {
	t.Parallel()
	for _, reportedAfter := range []time.Duration{100 * ms, 900 * ms, 1750 * ms} {
		s := newBench(t, 12*ms, 22*ms, 28*ms)
		s.net.streams = nil
		leader, partner, away := s.machines[a], s.machines[b], s.machines[c]
		join := func(x, y *machine, roundTrip time.Duration) { s.link(x.place, y.place, roundTrip) }
		s.pace = 50 * ms
		s.measure(time.Second)
		join(leader, partner, cut)
		join(leader, away, cut)
		join(partner, away, cut)
		away.off = true
		away.crash()
		leader.pausedUntil = s.now + time.Hour
		takenAt := s.now

		// The machine's first life after the snapshot.
		first := s.addMachine(leader.identity)
		first.disk, first.host, first.whole = leader.disk.copy(), leader.host, slices.Clone(leader.whole)
		join(first, leader, cut)
		join(first, away, cut)
		join(first, partner, ms)
		first.start()
		s.runUntil(s.now+4*time.Second, nil)
		newest := last(partner.blocks)
		for _, m := range []*machine{first, partner} {
			m.off = true
			m.crash()
		}

		away.off = false
		away.start()
		join(leader, away, ms)
		leader.reverted, leader.lostTime, leader.pausedUntil, leader.wake = true, s.now-takenAt, 0, 0
		s.after(reportedAfter, func() { s.reportCertificate(newest, leader) })
		s.runUntil(s.now+5*time.Second, nil)
		s.truth.checkCertificates()
		if r := s.result; r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("told after %v: %s %s, with %v", reportedAfter, r.Promise, r.Detail, r.Stats)
		}
	}
}

// snapshot stops a voter, and returns what takes it back to that moment, stopped.
func (m *machine) snapshot() (revert func()) {
	m.halt()
	kept, host, whole := m.disk.copy(), m.host, slices.Clone(m.whole)
	return func() {
		m.halt()
		m.disk, m.host, m.whole, m.reverted = kept, host, whole, true
	}
}

func (m *machine) halt() {
	if m.off = true; m.process != nil {
		m.crash()
	}
}

func switchOn(machines ...*machine) {
	for _, m := range machines {
		m.off = false
		m.start()
	}
}

// goBackBeforeAReboot stops every voter. The first is back at its old key, and only the second knows of the new one.
func goBackBeforeAReboot(t *testing.T) (_ *bench, newest ending) {
	t.Helper()
	s := newBench(t, 28*ms, 12*ms, 28*ms)
	s.pace = 50 * ms
	goer, partner := s.machines[a], s.machines[b]
	s.machines[c].halt()
	s.pass(time.Second)
	revert, epoch := goer.snapshot(), last(partner.blocks).Epoch
	goer.reboot()
	switchOn(goer)
	s.pass(time.Second)
	s.resume(goer)
	s.pass(5 * time.Second)
	if newest = last(partner.blocks); newest.Epoch == epoch {
		t.Fatal("the rebooted voter got no new key")
	}
	partner.halt()
	revert()
	return s, newest
}

// wantOneHistory brings back what is off, and demands that all three go on.
func (s *bench) wantOneHistory(foundOut int) {
	s.t.Helper()
	switchOn(slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.off })...)
	from := s.now
	recovered := s.runUntil(from+recoverFor, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !s.fit(m) || m.placedAt <= from })
	})
	s.truth.checkCertificates()
	if r := s.result; !recovered || r.Promise != "" || r.Stats["snapshots found out"] != foundOut {
		s.t.Errorf("%s %s, with %v:\n%s", r.Promise, r.Detail, r.Stats, s.describe())
	}
}

func TestAVoterTakesNoPartInAnEpochThatAWitnessHasProvedOver(t *testing.T) {
	t.Parallel()
	for _, told := range []int{a, c} {
		s, newest := goBackBeforeAReboot(t)
		switchOn(s.machines[a], s.machines[c])
		s.after(time.Second, func() { s.reportCertificate(newest, s.machines[a+c-told]) })
		s.pass(8 * time.Second)
		s.wantOneHistory(1)
	}
}

func TestAPeerInALaterMembershipEndsNoWait(t *testing.T) {
	t.Parallel()
	s, _ := goBackBeforeAReboot(t)
	switchOn(s.machines[a], s.machines[c])
	s.pass(1500 * ms)
	s.noFeed = true // as if catching up with the true voter took long
	switchOn(s.machines[b])
	s.pass(5 * time.Second)
	s.noFeed = false
	s.wantOneHistory(1)
}

func TestThreeVotersThatGoBackTogetherWaitForALearner(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	s.pace = 50 * ms
	var reverts []func()
	for _, m := range s.machines {
		reverts = append(reverts, m.snapshot())
	}
	switchOn(s.machines...)
	s.pass(5 * time.Second)
	newest := last(s.machines[a].blocks)
	for _, revert := range reverts {
		revert()
	}
	s.pass(time.Second) // until no message of their first lives is under way
	switchOn(s.machines...)
	s.after(1750*ms, func() { s.reportCertificate(newest) })
	s.pass(5 * time.Second)
	s.truth.checkCertificates()
	if r := s.result; r.Promise != "" || r.Stats["snapshots found out"] != 2 {
		t.Errorf("%s %s, with %v", r.Promise, r.Detail, r.Stats)
	}
}

func (s *bench) pass(d time.Duration) { s.runUntil(s.now+d, nil) }
