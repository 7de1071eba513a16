package sim

import (
	"testing"
	"time"
)

func TestOnlyALossThatCameBeforeASnapshotWasFoundOutExcusesAStop(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		early, wipes bool // b is harmed before a is found out, and loses its data
		excused      bool
	}{
		"two at once":            {true, true, true},
		"one after the other":    {false, true, false},
		"the other has its data": {true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			for _, m := range s.machines {
				m.core.UseCounts()
			}
			image := s.machines[a].takeImage()
			s.pass(100 * ms)
			s.machines[a].notary.downUntil = s.now + time.Second
			s.machines[a].revertTo(image)
			if s.machines[b].halt(); want.early {
				s.machines[b].harm()
			}
			s.pass(2 * time.Second)
			s.machines[c].halt() // So nobody is readmitted.
			if want.wipes {
				s.machines[b].disk = disk{}
				s.machines[b].harm()
			}
			switchOn(s.machines[b])
			s.pass(time.Second)
			if s.result.Stats["snapshots found out"] == 0 || s.lostTwoAtOnce() != want.excused {
				t.Errorf("excused: %v, after %v\n%s", s.lostTwoAtOnce(), s.result.Stats, s.describe())
			}
		})
	}
}

func TestOnlyASnapshotThatIsFoundOutLateLetsTwoVotersWaitForTheThird(t *testing.T) {
	t.Parallel()
	const waits = "waits for the third after a snapshot"
	for name, want := range map[string]struct {
		reverts bool
		then    func(*bench)
		waits   int
		broken  string
	}{
		"it is found out":          {true, func(*bench) {}, 1, ""},
		"the third does not help":  {true, func(s *bench) { s.machines[b].notary.gone = true }, 1, "liveness"},
		"it is wiped instead":      {false, (*bench).wipeTheFirst, 0, "liveness"},
		"it is wiped as well":      {true, (*bench).wipeTheFirst, 0, "liveness"},
		"its notary stops instead": {false, func(s *bench) { s.machines[a].notary.gone = true }, 0, "liveness"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			for _, m := range s.machines {
				m.core.UseCounts()
			}
			image := s.machines[a].takeImage()
			s.pass(100 * ms)
			if s.machines[b].halt(); want.reverts {
				s.machines[a].notary.downUntil = s.now + time.Second
				s.machines[a].revertTo(image)
			}
			s.pass(2 * time.Second)
			want.then(s)
			s.demandProgress([]string{"a", "c"})
			if s.result.Stats[waits] != want.waits || s.result.Promise != want.broken {
				t.Errorf("%s %s, after %v\n%s", s.result.Promise, s.result.Detail, s.result.Stats, s.describe())
			}
		})
	}
}

func (s *bench) wipeTheFirst() {
	m := s.machines[a]
	m.halt()
	m.disk = disk{}
	m.harm()
	switchOn(m)
}

func TestASeedThatSwitchesAVoterOffJustBeforeAnotherIsFoundOutRecovers(t *testing.T) {
	t.Parallel()
	if r := Run(750042314, NotarisedSitting, nil); r.Promise != "" {
		t.Errorf("%s: %s", r.Promise, r.Detail)
	}
}
