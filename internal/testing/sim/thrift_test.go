package sim

import (
	"testing"
	"time"
)

func TestMessagesThatNobodyWaitsForSharePackets(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, ms/2, 12*ms, 22*ms, 28*ms)
	before := s.net.writes
	s.wantSteady(12*ms, 12*ms, 22*ms)
	// Each voter makes 4,000 batches and as many signatures, for two peers.
	writes := s.net.writes - before
	if t.Log(writes, "writes"); writes > 3*2*8000*3/4 {
		t.Errorf("the voters wrote %d times", writes)
	}
}

func TestCutsAreFewerOnlyWhileAQuorumIsStrained(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 2*ms, 12*ms, 22*ms, 28*ms, func(w *world) {
		for _, m := range w.machines {
			m.leastSync = 5 * ms
		}
	})
	want := func(least, most time.Duration, when string) {
		t.Helper()
		if s.measure(time.Second); s.report(a).CutEvery < least || s.report(a).CutEvery > most {
			t.Errorf("%s, the leader cuts every %v", when, s.report(a).CutEvery)
		}
	}
	want(ms, ms, "on disks that are evenly slow")
	s.machines[c].syncTime = 12 * ms
	want(ms, ms, "with one strained follower")
	s.machines[b].syncTime = 12 * ms
	want(2*ms, 4*ms, "with two")
	s.machines[b].syncTime = 0
	want(ms, ms, "after that")
}

func TestAStutteringQuorumSendsNoBatchesToAVoterFarBehind(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 4*ms, 12*ms, 22*ms, 28*ms)
	s.machines[c].fetching = true // so that the feed brings it nothing
	s.link(a, c, cut)
	s.link(b, c, cut)
	s.measure(2 * time.Second)
	s.link(a, c, 22*ms)
	s.link(b, c, 28*ms)
	s.measure(time.Second / 2)
	before := s.net.batches
	for range 20 {
		s.machines[b].pausedUntil = s.now + 50*ms
		s.runUntil(s.now+100*ms, nil)
	}
	if wasted := s.net.batches[c] - before[c]; wasted > 0 {
		t.Errorf("it was sent %d batches, and the quorum %d", wasted, s.net.batches[a]-before[a]+s.net.batches[b]-before[b])
	}
	s.machines[b].pausedUntil = s.now + time.Hour
	s.machines[c].fetch()
	s.measure(2 * time.Second)
	s.wantSteady(22*ms, 0, 22*ms)
}

// The feed takes the room of the lanes, and so goes on bringing each slot first.
func TestAVoterThatIsCurrentLeavesAFeedThatOutrunsItsLanes(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 4*ms, 12*ms, 22*ms, 28*ms)
	s.link(a, c, cut)
	s.link(b, c, cut)
	s.measure(time.Second / 2)
	s.link(a, c, 22*ms)
	s.link(b, c, 28*ms)
	s.net.delay[a][c] += 150 * ms
	s.net.delay[b][c] += 150 * ms
	s.measure(3 * time.Second / 2)
	for range 30 {
		if s.runUntil(s.now+100*ms, nil); s.machines[c].following {
			t.Fatalf("at %v it still gets each entry twice", s.now)
		}
	}
}
