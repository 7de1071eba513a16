package sim

import (
	"fmt"
	"testing"
	"time"
)

// wantNextNotaries demands that some voters come to save commands under their appointed notaries, with no operator.
func (s *bench) wantNextNotaries(machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		if !s.runUntil(s.now+10*time.Second, func() bool { return m.process != nil && m.binding.Notary == m.notary.ID }) {
			s.t.Fatalf("%s has not taken its next notary:\n%s", m.identity, s.describe())
		}
	}
	s.wantReceipts(5*time.Second, machines...)
}

func TestNoFaultAtAnyStepOfAChangeOfNotaryNeedsAnOperator(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*bench) (survivors []*machine){
		"a power cut":     func(s *bench) []*machine { s.cutPower(nil); return s.machines },
		"a lost peer":     func(s *bench) []*machine { s.machines[c].halt(); return s.machines[:c] },
		"a peer's reboot": func(s *bench) []*machine { s.reboot(s.machines[c]); return s.machines },
		"a reset notary":  func(s *bench) []*machine { s.emptyNotary(s.machines[c]); return s.machines },
		"a crash beside a lost peer": func(s *bench) []*machine {
			s.machines[c].halt()
			s.machines[b].crash()
			return s.machines[:c]
		},
		"the peers' changes and a move": func(s *bench) []*machine {
			s.changeNotary(s.machines[a])
			s.changeNotary(s.machines[c])
			s.move(s.machines[b])
			return s.machines
		},
	} {
		for after := time.Duration(0); after < 240*ms; after += 8 * ms {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				t.Parallel()
				s := newNotarised(t)
				s.changeNotary(s.machines[b])
				s.pass(after)
				s.wantNextNotaries(fault(s)...)
			})
		}
	}
}

func TestACopyFromAmidAChangeOfNotaryIsRefused(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 240*ms; after += 8 * ms {
		s := newNotarised(t)
		m := s.machines[b]
		s.changeNotary(m)
		s.pass(after)
		image := m.takeImage()
		s.wantNextNotaries(m)
		s.machines[c].halt()
		s.pass(time.Second)
		m.revertTo(image)
		s.wantStandstill(4 * time.Second)
		if !m.core.Disk().Lost {
			t.Fatalf("a copy from %v into the change passes for current:\n%s", after, s.describe())
		}
	}
}

// Such a disk has lost nothing under the old key, and may start with it. Only the next record knows of its later life.
func TestADiskFromJustBeforeTheNextKeysListingIsRefusedAtThatListing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault   func(*bench, *machine)
		refused int
	}{
		"by its next notary":       {func(*bench, *machine) {}, 1},
		"or gives up the next key": {func(s *bench, m *machine) { s.emptyNotary(m) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			m := s.machines[b]
			old := m.binding
			s.changeNotary(m)
			var lastMoment *image
			for s.result.Stats["next notaries taken"] == 0 && s.now < time.Minute && s.result.Promise == "" {
				if !m.core.Outgrown() {
					m.images, lastMoment = nil, m.takeImage()
				}
				s.runUntil(s.queue[0].at, nil)
			}
			s.wantNextNotaries(m)
			next := m.core.Disk().Key
			s.machines[c].halt()
			s.pass(time.Second)

			m.revertTo(lastMoment)
			m.disk.writes = m.disk.writes[:m.disk.synced]
			m.crash()
			m.start()
			if m.process == nil || m.binding != old || m.core.PendingKey() != next || !m.forgot(next) {
				t.Fatalf("it has not started under its old record, with a next key of which it has forgotten something:\n%s", s.describe())
			}
			test.fault(s, m)
			s.wantStandstill(4 * time.Second)
			if disk := m.core.Disk(); disk.Proven || m.binding == old || m.ownSeat().Vouched || s.result.Stats["starts refused by a notary"] != test.refused {
				t.Fatalf("it passes for current:\n%s", s.describe())
			}
		})
	}
}

func TestASnapshotFromAmidTheTakingOfAFirstNotaryIsRefused(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 400*ms; after += 20 * ms {
		s := newPacedBench(t, 20*ms, 12*ms, 22*ms, 28*ms)
		s.machines[c].halt()
		var images []*image
		for _, m := range s.machines[:c] {
			s.changeNotary(m)
		}
		s.pass(after)
		for _, m := range s.machines[:c] {
			images = append(images, m.takeImage())
		}
		s.wantNextNotaries(s.machines[:c]...)
		s.link(a, b, cut)
		s.pass(time.Second) // until no message of their first lives is under way
		for i, m := range s.machines[:c] {
			m.revertTo(images[i])
		}
		s.net.streams = nil
		s.link(a, b, 12*ms)
		s.wantStandstill(5 * time.Second)
	}
}
