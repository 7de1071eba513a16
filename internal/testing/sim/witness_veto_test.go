package sim

import (
	"errors"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
)

// copyRegion returns what reboots a voter, and puts its disk and its notary back to this moment.
func (s *bench) copyRegion(m *machine) (restore func()) {
	copied, n, records := m.disk.copy(), m.notary, m.notary.stored().Records
	return func() {
		s.reboot(m)
		m.disk, m.notary, n.Records = copied, n, records
		m.harm()
	}
}

func (s *bench) haltAll() {
	for _, m := range s.machines {
		m.halt()
	}
	s.pass(time.Second) // until no message is under way
}

// falseWord gives all three voters a permit, and returns their refusals.
func (s *bench) falseWord() (err error) {
	permit := consensus.Permit{ID: 1, Epoch: s.report(a).Membership.Epoch}
	for i, m := range s.machines {
		permit.Keys[i] = m.core.Disk().Key
	}
	for _, m := range s.machines {
		m.step(func(consensus.Clock) { err = errors.Join(err, m.core.Resume(permit)) })
	}
	return err
}

// The third voter was away, and the second's notary is new, so no witness is left.
func TestARestoredRegionBesideAVoterThatIsNotVouchedForWaits(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{true, false} {
		s := newNotarised(t)
		s.machines[c].halt()
		s.pass(time.Second)
		first, second := s.copyRegion(s.machines[a]), s.copyRegion(s.machines[b])
		s.pass(time.Second)
		s.haltAll()
		first()
		second()
		if s.emptyNotary(s.machines[b]); wiped {
			s.machines[b].disk = disk{}
		}
		switchOn(s.machines...)
		s.wantStandstill(10 * time.Second)
	}
}

func TestAWitnessHasItsTimeOnceTheNetworkIsUp(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	restores := []func(){s.copyRegion(s.machines[a]), s.copyRegion(s.machines[b]), s.copyRegion(s.machines[c])}
	s.cutPower(nil)
	s.wantReceipts(3*time.Second, s.machines...)
	newest := last(s.machines[a].blocks)
	s.haltAll()
	for i, restore := range restores {
		restore()
		s.link(i, (i+1)%3, cut)
		s.after(6*time.Second, func() { s.link(i, (i+1)%3, 20*ms) })
	}
	switchOn(s.machines...)
	s.after(7500*ms, func() { s.machines[c].meet(newest.Certificate) })
	s.wantStandstill(15 * time.Second)
}

// Two notaries were replaced, and come back with their voters' copies. Only the first seat's has followed the log.
func TestOneSoundNotaryOutweighsTwoStaleOnes(t *testing.T) {
	t.Parallel()
	goBack := func(t *testing.T) *bench {
		t.Parallel()
		s := newNotarised(t)
		s.haltAll()
		revert := s.goBack()
		s.replaceNotary(s.machines[b])
		s.replaceNotary(s.machines[c])
		switchOn(s.machines...)
		s.pass(3 * time.Second)
		s.resume(s.machines[b])
		s.wantReceipts(5*time.Second, s.machines...)
		s.pass(time.Second)
		for _, n := range s.notaries {
			n.gone = false
		}
		revert()
		return s
	}
	t.Run("in a start and a resume", func(t *testing.T) {
		s := goBack(t)
		s.cutPower(nil)
		s.wantStandstill(5 * time.Second)
		if err := s.falseWord(); !errors.Is(err, consensus.ErrVetoed) {
			t.Errorf("a false word gets %v", err)
		}
		s.wantStandstill(5 * time.Second)
	})
	t.Run("in a readmission", func(t *testing.T) { // With their marks, the other two are a whole old quorum.
		s := goBack(t)
		for i := range s.machines {
			s.link(i, (i+1)%3, cut)
		}
		s.pass(500 * ms)
		m, members := s.machines[a], s.report(a).Membership
		core, now := m.clone().core, m.clock()
		nextStatus := func() *consensus.Status {
			now.Mono += 100 * ms
			for _, e := range core.Flush(now).Messages {
				if status, ok := consensus.Bare(e.Message).(*consensus.Status); ok {
					return status
				}
			}
			t.Fatal("it sends no status")
			return nil
		}
		run := nextStatus().Run
		for _, seat := range members.Seats[b:] {
			core.Receive(now, seat.Identity, consensus.Counted{Header: rollback.Header{Count: rollback.Count{Key: 1}}, Message: &consensus.Status{Key: seat.Key, EchoRun: run}})
		}
		if nextStatus().Generation == members.Seats[a].Generation || !core.Report().Seats[b].Proven {
			t.Errorf("it asks for a key, or its peers are not proven: %+v", core.Report())
		}
	})
}

func TestANotaryThatFirstRanOnTheWrongFolderStillFindsItsVoterOut(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	revert := s.goBack()
	s.cutPower(nil) // New keys, so that no signature shows the loss.
	s.wantReceipts(3*time.Second, s.machines...)
	s.pass(time.Second)
	m := s.machines[a]
	revert()
	s.cutPower(nil)
	sound := m.notary.stored()
	s.emptyNotary(m)
	if s.pass(time.Second); m.core.Disk().Lost {
		t.Fatal("it is found out with no notary, so this tests nothing")
	}
	m.notary.State = sound
	m.crash()
	if s.pass(time.Second); !m.core.Disk().Lost {
		t.Errorf("its disk passes for current:\n%s", s.describe())
	}
}

// Two machines that run on from memory never stopped hearing each other. Only their notaries' return tells them to listen for witnesses.
func TestAWitnessHasItsTimeWhenTwoNotariesReturn(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.machines[a].halt()
	s.wantReceipts(3*time.Second, s.machines[b:]...)
	later := last(s.machines[b].blocks).Certificate
	later.Epoch++
	for _, m := range s.machines[b:] {
		m.notary.downUntil = s.now + 5*time.Second
		s.after(6500*ms, func() { m.step(func(consensus.Clock) { m.core.Heed(later) }) })
	}
	s.pass(5 * time.Second)
	s.wantStandstill(10 * time.Second)
}

func TestADiskMovesItsRecordOnlyOnceAQuorumMayCountOnIt(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.haltAll()
	s.cutPower(nil)
	m := s.machines[a]
	_, records, _ := m.disk.read()
	original := rollback.StartRequest(s.truth.genesis.ID(), s.bindings[m.disk.keys[0]], consensus.LastStamp(records))
	wantVerdict := func(want notary.Verdict) {
		t.Helper()
		s.pass(time.Second)
		if answer, _, _ := m.notary.Decide(m.identity, original); answer.Verdict != want {
			t.Errorf("the disk that was copied gets the verdict %d", answer.Verdict)
		}
	}
	switchOn(s.machines[:c]...)
	wantVerdict(notary.Recorded)
	m.crash()
	wantVerdict(notary.Recorded)
	permit := consensus.Permit{ID: 1, Epoch: s.report(a).Membership.Epoch}
	permit.Keys[a] = m.core.Disk().Key
	m.step(func(consensus.Clock) { must(0, m.core.Resume(permit)) })
	wantVerdict(notary.Stale)
}

// A rebooted voter learns a decision, and signs it under a permit. It then goes back to between the two, so its disk holds all that it has said.
// A roll call rightly vetoes: the voter was restored, and its notary refuses its next start.
func TestAVoterThatHasForgottenItsPermitIsNotCurrent(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, time.Hour, 12*ms, 22*ms, 28*ms, withNotaries(ms), func(w *world) { w.noCounts = true })
	idle := s.report(c).Certified
	s.runUntil(s.now+time.Second, func() bool { return s.report(c).Certified != idle })
	s.pass(50 * ms)
	away, goer, other := s.machines[a], s.machines[b], s.machines[c]
	decided := consensus.Decided{At: position.Of(s.report(b).Certified).Plus(1), Value: consensus.Value{Now: s.trueTime()}}
	away.halt()
	for _, m := range []*machine{goer, other} {
		m.disk.synced = len(m.disk.writes)
		s.reboot(m)
		m.start()
	}
	s.pass(5 * ms)
	goer.deliver(other.identity, decided)
	other.deliver(goer.identity, decided)
	s.pass(20 * ms)
	before, certified := goer.takeImage(), len(s.truth.certified)
	s.resume(goer)
	if !s.runUntil(s.now+time.Second, func() bool { return len(s.truth.certified) > certified }) {
		t.Fatalf("nothing was certified under the permit:\n%s", s.describe())
	}
	other.halt()
	goer.revertTo(before)
	switchOn(away)
	s.pass(5 * ms)
	tail := s.truth.certified[certified]
	if goer.core.Accounts(tail) || away.core.Accounts(tail) || goer.whole == nil {
		t.Fatal("a disk accounts for the certificate, or has forgotten more than its permit, so this tests nothing")
	}
	both := []*machine{away, goer}
	if s.callRoll(both, both, s.report(b).Membership.Epoch); s.result.Promise != "" {
		t.Fatalf("%s: %s", s.result.Promise, s.result.Detail)
	}
	goer.crash()
	if goer.start(); !goer.core.Disk().Lost {
		t.Errorf("its notary has not refused it:\n%s", s.describe())
	}
}
