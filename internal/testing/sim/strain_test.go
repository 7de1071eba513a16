package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/consensus"

	testkit "tally/internal/testing/kit"
)

func (s *bench) hedges() uint64 { return s.report(a).Hedges + s.report(b).Hedges + s.report(c).Hedges }

func TestDisksThatSlowDownTogetherBringNoHedge(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	before := s.hedges()
	for _, m := range s.machines {
		m.leastSync = 300 * ms
	}
	s.measure(3 * time.Second)
	if s.hedges() != before || slices.Max(s.worst[:]) > 700*ms {
		t.Errorf("there were %d hedges, and latencies of %v", s.hedges()-before, s.worst)
	}
}

func TestASlowDiskInABareQuorumBringsNoHedge(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	s.machines[c].pausedUntil = s.now + time.Hour
	s.measure(time.Second)
	before := s.hedges()
	s.machines[a].leastSync = 150 * ms
	s.measure(2 * time.Second)
	if s.hedges() != before {
		t.Errorf("there were %d hedges, and latencies of %v", s.hedges()-before, s.worst)
	}
}

func TestALeaderWhoseDiskIsSomewhatSlowHandsOverByItself(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	before := s.hedges()
	s.machines[a].leastSync = 60 * ms
	s.measure(2 * time.Second)
	if s.hedges() != before || s.report(c).Leader == a {
		t.Errorf("there were %d hedges, and seat %d leads", s.hedges()-before, s.report(c).Leader)
	}
}

func TestALeaderWhosePacketsKeepComingIsNotSilent(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	before := s.hedges()
	for _, follower := range []int{b, c} {
		m, stalled := s.machines[follower], &s.net.streams[a][follower]
		stalled.busy[stalled.current] = s.now + 60*ms
		for at := range 66 {
			s.after(time.Duration(at)*ms, func() { m.core.Mending(m.clock(), s.machines[a].identity) })
		}
	}
	s.measure(time.Second)
	if s.hedges() != before {
		t.Errorf("there were %d hedges", s.hedges()-before)
	}
}

func TestAVoterThatWasCutOffTakesNoOldMessageForNews(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	healthy := s.net.delay
	s.net.streams = nil
	for _, peer := range []int{a, c} {
		s.net.delay[peer][b], s.net.delay[b][peer] = 4*time.Second, cut
	}
	s.measure(4*time.Second + 20*ms)
	if s.machines[b].core.Taking() == nil {
		t.Error("it takes commands on the word of messages that were four seconds on their way")
	}
	s.net.delay = healthy
	s.measure(5 * time.Second)
	s.wantSteady(12*ms, 12*ms, 22*ms)
}

func TestAVoterStillTakesCommandsJustAfterAPause(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	s.machines[a].pausedUntil, s.machines[b].pausedUntil = s.now+time.Hour, s.now+time.Hour
	alone := s.machines[c].core
	s.measure(1500 * ms)
	if alone.Fit() || alone.Taking() != nil {
		t.Errorf("soon after its peers stopped, fit is %v and commands get %v", alone.Fit(), alone.Taking())
	}
	s.measure(consensus.DefaultTiming().Grace())
	if alone.Taking() == nil {
		t.Error("it takes commands long after its peers stopped")
	}
}
