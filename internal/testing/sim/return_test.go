package sim

import (
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

func TestALeaderThatKeepsPausingForLongIsSeldomTriedAgain(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 20*ms, 12*ms, 22*ms, 28*ms)
	takeovers := 0
	for range 7 {
		takeovers += count(s.report(c).Leader == a)
		s.machines[a].pausedUntil = s.now + 200*ms
		s.measure(6 * time.Second)
	}
	if takeovers > 4 {
		t.Errorf("%d of its 7 pauses cost a takeover", takeovers)
	}
}

// It restarts meanwhile, and so asks for a new lane.
func TestAVoterBehindSlowLinksCostsOneTakeoverAndServesOnceTheyHeal(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 2*ms, 12*ms, 22*ms, 28*ms, withNotaries(ms))
	healthy := s.net.delay
	s.link(a, b, 1012*ms)
	s.link(a, c, 1022*ms)
	s.measure(200 * ms)
	s.machines[a].crash()
	if s.measure(4 * time.Second); max(s.worst[b], s.worst[c]) > 35*ms {
		t.Errorf("after the takeover the others wait up to %v", s.worst)
	}
	s.net.delay = healthy
	if s.measure(2500 * ms); max(s.worst[b], s.worst[c]) > 50*ms || s.report(c).Leader != a || s.report(a).Falters {
		t.Errorf("its return cost up to %v, seat %d leads, and it falters: %v", s.worst, s.report(c).Leader, s.report(a).Falters)
	}
}

func TestAVoterThatStaysSlowIsAdmittedInTheEnd(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 10*ms, 12*ms, 22*ms, 28*ms)
	s.link(a, c, 222*ms)
	s.link(b, c, 228*ms)
	s.machines[c].crash()
	if s.measure(s.timing.Admission() + time.Second); !s.report(c).Admitted {
		t.Error("it has no lane")
	}
}

// A starved host would have to decide each of those slots, before or after the one that ends the term.
func TestHedgesThatFindNoQuorumOpenNoFurtherSlots(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 20*ms, 12*ms, 22*ms, 28*ms)
	s.machines[a].pausedUntil, s.net.delay[b][c] = s.now+time.Hour, cut
	opened := func() (end verify.Slot) {
		for _, w := range s.machines[b].disk.writes {
			if r, ok := w.record.(consensus.Recorder); ok && r.At.Term == s.report(b).Term {
				end = max(end, r.At.Slot)
			}
		}
		return end
	}
	s.measure(time.Second)
	end, hedges := opened(), s.report(b).Hedges
	if s.measure(20 * time.Second); s.report(b).Hedges < hedges+2 || opened() > end+128 {
		t.Errorf("%d more hedges went from slot %d to %d", s.report(b).Hedges-hedges, end, opened())
	}
}

// The hedge would need the leader's own answers, and its slots would hold up the log for four trips.
func TestALeadersHiccupBringsNoHedgeWhileTheThirdVoterIsSlow(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 2*ms, 12*ms, 22*ms, 28*ms)
	s.link(a, b, 1012*ms)
	s.link(a, c, 1022*ms)
	s.measure(1500 * ms)
	hedges := s.report(c).Hedges
	s.machines[b].pausedUntil = s.now + 25*ms
	if s.measure(500 * ms); s.report(c).Hedges != hedges || max(s.worst[b], s.worst[c]) > 60*ms {
		t.Errorf("there were %d hedges, and latencies of %v", s.report(c).Hedges-hedges, s.worst)
	}
}

// The hedge's slots would need the same two voters, and four trips where a cut needs one.
func TestAPauseOfOneOfTwoVotersBringsNoHedgeWhileTheThirdIsFarBehind(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 4*ms, 12*ms, 22*ms, 28*ms)
	s.miss(a, 2*time.Second)
	for _, seat := range []int{c, b} {
		hedges := s.report(b).Hedges + s.report(c).Hedges
		s.machines[seat].pausedUntil = s.now + 200*ms
		if s.measure(time.Second); s.report(b).Hedges+s.report(c).Hedges != hedges || s.worst[b] > 240*ms {
			t.Errorf("a pause of seat %d brought %d hedges, and latencies of %v", seat, s.report(b).Hedges+s.report(c).Hedges-hedges, s.worst)
		}
	}
}
