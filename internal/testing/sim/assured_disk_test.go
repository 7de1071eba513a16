package sim

import (
	"maps"
	"testing"
	"time"

	"tally/internal/consensus"
)

func TestTwoAssuredVotersStartTheLogWhateverTheThirdHasLost(t *testing.T) {
	t.Parallel()
	for loss, lose := range map[string]func(*bench, *machine){
		"its notary":          func(*bench, *machine) {},
		"its notary and mark": func(s *bench, m *machine) { s.reboot(m) },
		"its notary and disk": func(_ *bench, m *machine) { m.crash(); m.disk = disk{} },
	} {
		for name, then := range map[string]struct {
			fault  func(*bench)
			goesOn bool
		}{
			"the third is long silent":           {func(s *bench) { s.machines[a].pausedUntil = s.now + 2500*ms }, true},
			"the third restarts with its notary": {func(s *bench) { s.machines[a].notary.restart(); s.machines[a].crash() }, true},
			"the third is rebooted":              {func(s *bench) { s.reboot(s.machines[a]) }, true},
			"a whole region is rebooted":         {func(s *bench) { s.machines[c].notary.restart(); s.reboot(s.machines[c]) }, false},
		} {
			t.Run(loss+", and "+name, func(t *testing.T) {
				t.Parallel()
				s := newNotarised(t)
				s.machines[b].notary.gone = true
				s.pass(time.Second)
				s.machines[b].crash() // It does not start without its notary.
				s.reboot(s.machines[c])
				s.wantStandstill(3 * time.Second)
				stood := s.report(a).Term // What was decided before may still be certified.
				then.fault(s)
				lose(s, s.machines[b])
				if s.replaceNotary(s.machines[b]); then.goesOn {
					s.wantReceipts(8*time.Second, s.machines...)
				} else if s.pass(8 * time.Second); s.report(a).Term != stood {
					t.Errorf("the log has gone on:\n%s", s.describe())
				}
			})
		}
	}
}

func TestTwoAssuredVotersGoOnBesideOneWhoseNotaryIsDown(t *testing.T) {
	t.Parallel()
	for mute := range 3 {
		s := newNotarised(t)
		rebooted, third := s.machines[(mute+1)%3], s.machines[(mute+2)%3]
		s.machines[mute].notary.gone = true
		s.pass(200 * ms)
		s.reboot(rebooted)
		s.wantReceipts(6*time.Second, rebooted, third)
		s.machines[mute].notary.gone = false
		s.wantReceipts(5*time.Second, s.machines...)
	}
}

// A notary that goes back with its memory is beyond the promises. The voter that cannot sync still shows it.
func TestAVoterThatCannotSyncIsNotLeftOutIfItHoldsMore(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.machines[a].halt()
	s.pass(time.Second)
	mute := s.report(b).Leader
	m := s.machines[b+c-mute]
	s.net.streams, s.pace = nil, ms
	s.pass(100 * ms)
	copied, memory := m.disk.copy(), maps.Clone(m.notary.Records)
	s.net.delay[m.place][mute] = cut // So it gives receipts of which no signature is left.
	s.pass(30 * ms)
	s.machines[mute].notary.gone = true
	s.pass(time.Second)
	s.reboot(m)
	m.disk, m.notary.Records, s.pace = copied, memory, 20*ms
	s.link(b, c, 28*ms)
	switchOn(s.machines[a])
	s.wantStandstill(10 * time.Second)
}

// A region that has gone back moves its record under a permit, which the third voter never takes.
func TestOnlyAProvenVotersWriteMakesItsNotaryUnbroken(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	m := s.machines[a]
	restore := s.copyRegion(m)
	s.haltAll()
	restore()
	switchOn(m)
	s.pass(time.Second)
	was := m.notary.Records[m.binding.Record].Digest
	permit := consensus.Permit{ID: 1, Epoch: s.report(a).Membership.Epoch}
	permit.Keys[a] = m.core.Disk().Key
	m.step(func(consensus.Clock) { must(0, m.core.Resume(permit)) })
	s.pass(time.Second)
	m.crash()
	if s.pass(time.Second); m.notary.Records[m.binding.Record].Digest == was || !m.ownSeat().Vouched || m.ownSeat().Assured {
		t.Errorf("its record has not moved, or it is not merely vouched for:\n%s", s.describe())
	}
}

// The third voter is cut off only for a moment.
func TestAMarkThatWentBackInAShortSilenceStartsNoSecondHistory(t *testing.T) {
	s := newNotarised(t)
	s.net.streams = nil
	marked, restored := s.machines[b], s.machines[c]
	s.link(a, b, cut)
	s.link(a, c, cut)
	s.pass(100 * ms)
	memory, backup, records := marked.takeImage(), restored.disk.copy(), restored.notary.stored().Records
	from := s.now
	if s.pass(1200 * ms); marked.placedAt <= from {
		t.Fatal("the two voters saved nothing")
	}
	s.link(b, c, cut)
	restored.halt()
	marked.notary.gone = true
	s.pass(100 * ms) // until no message of their first lives is under way

	marked.revertTo(memory)
	restored.disk, restored.notary.Records, restored.whole, restored.notaryWentBack = backup, records, nil, true
	restored.reboot()
	switchOn(restored)
	s.link(a, b, 12*ms)
	s.link(a, c, 22*ms)
	s.link(b, c, 28*ms)
	s.wantStandstill(3 * time.Second)
	s.replaceNotary(marked)
	s.pass(8 * time.Second)
	if s.truth.checkCertificates(); s.result.Promise != "" {
		t.Errorf("%s is broken %s", s.result.Promise, s.result.Detail)
	}
}

// The first two voters cannot tell this from a plain reboot of the second while the third is down.
func TestARestoredDiskAndANotarysSnapshotForkNothingWhileTheThirdVoterIsDown(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	restored := s.machines[b]
	s.link(a, b, cut)
	s.link(a, c, cut)
	s.pass(100 * ms)
	s.runUntil(s.now+time.Second, func() bool { return !restored.syncing && restored.call == nil })
	copied, memory := restored.disk.copy(), maps.Clone(restored.notary.Records)
	s.wantReceipts(time.Second, restored)
	s.machines[c].halt()
	restored.halt()
	s.pass(100 * ms)
	restored.reboot()
	restored.disk, restored.notary.Records = copied, memory
	switchOn(restored)
	s.link(a, b, 12*ms)
	if s.wantStandstill(10 * time.Second); !restored.ownSeat().Assured {
		t.Error("it is not assured, so this is not like a plain reboot")
	}
}
