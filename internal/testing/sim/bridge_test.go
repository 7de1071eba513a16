package sim

import (
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// withGap returns a cluster in which c has missed three seconds and can copy nothing, and a has just been switched off.
func withGap(t *testing.T, settings ...func(*world)) *bench {
	t.Helper()
	s := newPacedBench(t, 10*ms, 12*ms, 22*ms, 28*ms, append(settings, withLongHorizon, withNotaries(ms))...)
	s.miss(c, 3*time.Second)
	s.switchOff(a)
	return s
}

func withLongHorizon(w *world) {
	w.truth.genesis.HorizonMS = 60_000
	w.truth.histories[0] = must(verify.NewHistory(w.truth.genesis))
}

// miss cuts a voter off for a time, and leaves it without a feed.
func (s *bench) miss(seat int, d time.Duration) {
	healthy := s.net.delay
	s.machines[seat].unfed = true
	s.link(seat, (seat+1)%verify.Seats, cut)
	s.link(seat, (seat+2)%verify.Seats, cut)
	s.measure(d)
	s.net.delay = healthy
	s.measure(500 * ms)
}

func (s *bench) switchOff(seat int) {
	s.machines[seat].off = true
	s.machines[seat].crash()
}

func (s *bench) switchOn(seat int) {
	s.machines[seat].off = false
	s.machines[seat].start()
}

func (s *bench) wantLogGoingOn(when string) {
	s.t.Helper()
	if s.now-s.last > 100*ms {
		s.t.Fatalf("%s, the log has stood for %v:\n%s", when, s.now-s.last, s.describe())
	}
}

func TestAVoterThatIsFarBehindCarriesTheLogBeforeItHasCopiedIt(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(2 * time.Second)
	s.wantLogGoingOn("with b and c left")
	if core := s.machines[c].core; s.gap > 700*ms || !core.HasGap() || core.Fit() {
		t.Errorf("the log stood for %v; c has a gap: %v, and is fit for clients: %v", s.gap, core.HasGap(), core.Fit())
	}
	s.machines[c].unfed = false
	if s.measure(time.Second); s.machines[c].core.HasGap() || !s.machines[c].core.Fit() || s.worst[c] == 0 {
		t.Errorf("with its feed back, c does not serve:\n%s", s.describe())
	}
}

func TestAVoterCrossesNoBridgeWhileTheOtherTwoCarryTheLog(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 10*ms, 12*ms, 22*ms, 28*ms)
	s.miss(c, 3*time.Second)
	s.machines[a].pausedUntil = s.now + 250*ms
	if s.measure(3 * time.Second); s.report(c).Bridges != 0 {
		t.Error("it votes, and so has less time to copy")
	}
}

func TestNoBridgeIsAskedForBeforeRules6(t *testing.T) {
	t.Parallel()
	s := withGap(t, func(w *world) { w.noDelays = true })
	if s.measure(3 * time.Second); s.report(c).Bridges != 0 {
		t.Error("the last release could read neither the request nor the journal")
	}
}

func TestAnIDFromAGapIsNotLoggedAgain(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	missed := s.truth.log[len(s.truth.log)-200].Entry(0)
	for _, when := range []string{"after the bridge", "after a restart"} {
		s.measure(4 * time.Second)
		s.submit(s.machines[b], missed)
		s.measure(500 * ms)
		s.wantLogGoingOn(when) // A second entry would break P7, and a second tail P2.
		s.machines[c].crash()
	}
}

// What lies after the gap is then in c's journal alone, and the end of the gap in a's, with no certificate.
func TestAGapSurvivesARestartAndTheLossOfThePeerThatBridgedIt(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(2 * time.Second)
	saved := uint64(len(s.truth.log))
	s.switchOff(b)
	s.machines[c].crash()
	s.measure(3 * time.Second)
	s.machines[c].unfed = false
	s.switchOn(a)
	s.measure(5 * time.Second)
	s.wantLogGoingOn("with a and c left")
	if has := min(last(s.machines[a].blocks).Size, last(s.machines[c].blocks).Size); has <= saved {
		t.Errorf("they hold %d entries, and %d were saved before", has, saved)
	}
}

func TestAVoterWithAGapAndNoRoomStopsVotingAndStillShowsItsCertificates(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(2 * time.Second)
	s.machines[c].core.NoteFull(true)
	s.measure(200 * ms)
	saved := len(s.truth.log)
	if s.measure(time.Second); len(s.truth.log) != saved {
		t.Errorf("the log grew from %d to %d entries", saved, len(s.truth.log))
	}
	s.switchOff(b)
	s.machines[c].unfed = false
	s.switchOn(a)
	s.measure(5 * time.Second)
	s.wantLogGoingOn("with a and c left")
}

// Were b lost, some slots might otherwise be only among the votes that both have passed over.
func TestTwoVotersAreNeverGivenAGapAtOnce(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(2 * time.Second)
	s.machines[a].unfed = true
	s.switchOn(a)
	s.measure(time.Second)
	s.machines[c].pausedUntil = s.now + time.Hour
	if s.measure(5 * time.Second); s.report(a).Bridges != 0 {
		t.Error("a crossed a bridge while c had a gap")
	}
}

func TestAVoterThatHasLostDataHoldsTheLogBeforeItIsReadmitted(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(time.Second)
	s.machines[c].unfed = false
	s.machines[a].disk, s.machines[a].whole, s.machines[a].unfed = disk{}, nil, true
	s.switchOn(a)
	s.measure(time.Second)
	s.machines[c].pausedUntil = s.now + time.Hour
	if s.measure(5 * time.Second); s.report(a).Bridges != 0 || s.report(a).State == consensus.StateVoting {
		t.Errorf("it has crossed %d bridges, and is %s", s.report(a).Bridges, s.report(a).State)
	}
}

func TestAJournalSaysHowFarItHasVotedPastAGap(t *testing.T) {
	t.Parallel()
	s := withGap(t)
	s.measure(2 * time.Second)
	s.switchOff(b)
	s.measure(time.Second)
	if end, u := s.fence(s.machines[c]); u.PastGap < uint64(len(s.truth.log)) || slices.ContainsFunc(u.Tails, func(t verify.Tail) bool { return t.Size > end.Size+100 }) {
		t.Errorf("its log has %d of %d entries, and it has voted up to %d and in %d slots before the gap", end.Size, len(s.truth.log), u.PastGap, len(u.Tails))
	}
}

// leaveBehind has one voter miss messages and lose its feed, and then takes another away, over and over.
func leaveBehind(w *world) {
	if w.calm {
		return
	}
	order := w.rand.Perm(verify.Seats)
	behind, away := w.machines[order[0]], w.machines[order[1]]
	isolate := func(m *machine, d time.Duration, then func()) {
		w.net.heal(w)
		for other := range w.net.delay {
			w.net.delay[m.place][other], w.net.delay[other][m.place] = cut, cut
		}
		w.after(d, func() {
			if w.net.heal(w); !w.calm {
				then()
			}
		})
	}
	behind.unfed = true
	isolate(behind, w.timing.Keep+w.upTo(100*ms), func() {
		isolate(away, 150*ms+w.upTo(300*ms), func() {
			for _, m := range w.machines {
				m.unfed = m.unfed && w.oneIn(3)
			}
			w.after(w.upTo(100*ms), func() { leaveBehind(w) })
		})
	})
}

func TestPromisesHoldWhileVotersVoteAheadOfTheirLogs(t *testing.T) {
	t.Parallel()
	var crossed atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d bridges were crossed", crossed.Load()); crossed.Load() == 0 {
			t.Error("the runs had no bridges")
		}
	})
	for _, faults := range []Faults{Sitting, Any, NotarisedSitting, NotarisedAny} {
		t.Run(string(faults), func(t *testing.T) {
			t.Parallel()
			crossed.Add(int64(playLeftBehind(t, faults)))
		})
	}
}

func playLeftBehind(t *testing.T, faults Faults) (crossed int) {
	t.Helper()
	for seed := range *bridgeSeeds {
		w := newWorld(4*seed, nil) // Some other seeds are of earlier rules.
		w.stretch = 4
		w.after(100*ms, func() { leaveBehind(w) })
		w.every(40*ms, func() bool {
			if m := pick(w, w.machines...); m.process != nil && m.core.HasGap() {
				if _, err := w.checkJournal(m); err != nil {
					w.fail("successor", "%v", err)
				}
			}
			return true
		})
		r := w.play(4*seed, faults)
		if crossed += r.Stats["bridges crossed"]; r.Promise != "" {
			t.Errorf("seed %d: %s: %s", 4*seed, r.Promise, r.Detail)
		}
	}
	return crossed
}

var bridgeSeeds = flag.Uint64("bridge-seeds", 24, "how many seeds to play with voters that are left behind")
