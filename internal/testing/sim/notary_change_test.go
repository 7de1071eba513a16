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
		m.revertTo(image, true)
		s.wantStandstill(4 * time.Second)
		if !m.core.Disk().Lost {
			t.Fatalf("a copy from %v into the change passes for current:\n%s", after, s.describe())
		}
	}
}

func TestAVoterWhoseNotaryIsLostStartsTheLogOnlyOnItsMark(t *testing.T) {
	t.Parallel()
	nothing := func(*bench) {}
	for name, then := range map[string]struct {
		before, after func(*bench) // the notary's replacement
		goesOn        bool
	}{
		"it restarts":           {nothing, func(s *bench) { s.machines[b].crash() }, true},
		"it is rebooted":        {nothing, func(s *bench) { s.reboot(s.machines[b]) }, false},
		"it is long silent":     {func(s *bench) { s.machines[b].pausedUntil = s.now + 2500*ms }, nothing, false},
		"the third restarts":    {func(s *bench) { s.machines[a].crash() }, nothing, false},
		"the third is rebooted": {func(s *bench) { s.reboot(s.machines[a]) }, nothing, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			s.machines[b].notary.gone = true
			s.pass(time.Second)
			s.reboot(s.machines[c])
			s.wantStandstill(3 * time.Second)
			stood := s.report(a).Term // What was decided before may still be certified.
			then.before(s)
			s.replaceNotary(s.machines[b])
			s.pass(500 * ms)
			if then.after(s); then.goesOn {
				s.wantReceipts(3*time.Second, s.machines...)
			} else if s.pass(8 * time.Second); s.report(a).Term != stood {
				t.Errorf("the log has gone on:\n%s", s.describe())
			}
		})
	}
}
