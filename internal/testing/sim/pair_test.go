package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/verify"

	testkit "tally/internal/testing/kit"
)

// These tests demand progress of two voters while the third stays down, however slow their link or their disks.

// newPair returns a cluster whose seat c is down, and whose ids outlast any wait.
func newPair() *story {
	s := newStory()
	s.truth.genesis.HorizonMS = 600_000
	s.truth.histories = []*verify.History{must(verify.NewHistory(s.truth.genesis))}
	all := []string{"a", "b", "c"}
	verbs["start"](s, all)
	s.runUntil(s.now+time.Second, nil)
	s.resume(all)
	s.runUntil(s.now+2*time.Second, nil)
	verbs["kill"](s, []string{"c"})
	s.runUntil(s.now+2*time.Second, nil)
	return s
}

func TestTwoVotersSaveABacklogThatIsSlowToCrossTheirLink(t *testing.T) {
	t.Parallel()
	const commands = 4
	for _, megabits := range []int{24, 16, 8, 3} {
		for _, outage := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprint(megabits, " Mbit/s, cut for ", outage), func(t *testing.T) {
				s := newPair()
				s.net.rate = megabits * 1_000_000 / 8
				healthy := s.net.delay
				if outage > 0 {
					s.net.delay[a][b], s.net.delay[b][a] = cut, cut
				}
				for range commands {
					var random [10]byte
					s.fill(random[:])
					s.world.submit(s.machines[a], verify.Entry{ID: verify.NewID(s.trueTime(), random), Kind: verify.KindOpaque, Attachment: make([]byte, verify.MaxPayload)})
				}
				s.runUntil(s.now+outage, nil)
				s.net.delay = healthy
				if !s.runUntil(s.now+2*time.Minute, func() bool { return s.result.Stats["receipts"] == commands }) {
					t.Fatalf("%d of %d receipts after two minutes %s", s.result.Stats["receipts"], commands, s.result.Detail)
				}
				var random [10]byte
				s.fill(random[:])
				s.world.submit(s.machines[a], verify.Entry{ID: verify.NewID(s.trueTime(), random), Kind: verify.KindOpaque})
				if !s.runUntil(s.now+2*time.Minute, func() bool { return s.result.Stats["receipts"] > commands }) {
					t.Fatal("the next command is not saved", s.result.Detail)
				}
			})
		}
	}
}

func TestTwoVotersSaveEveryFewSyncsOrRoundTrips(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, slow := range []struct{ syncA, syncB, roundTrip time.Duration }{
		{syncA: 3 * time.Second, syncB: 3 * time.Second},
		{syncA: 5 * time.Second, syncB: 5 * time.Second},
		{syncA: 10 * time.Second},
		{syncB: 10 * time.Second},
		{roundTrip: 3 * time.Second},
		{roundTrip: 6 * time.Second},
	} {
		t.Run(fmt.Sprint(slow.syncA, slow.syncB, slow.roundTrip), func(t *testing.T) {
			s := newPair()
			last, gap := s.now, time.Duration(0)
			s.clients.receipt = func(*machine, time.Duration) { gap, last = max(gap, s.now-last), s.now }
			s.every(100*ms, func() bool { s.submit([]string{pick(s.world, "a", "b"), "x"}); return true })
			s.machines[a].leastSync, s.machines[b].leastSync = slow.syncA, slow.syncB
			s.net.delay[a][b] += slow.roundTrip / 2
			s.net.delay[b][a] += slow.roundTrip / 2
			s.runUntil(s.now+2*time.Minute, nil)
			if gap = max(gap, s.now-last); gap > 3*max(slow.syncA, slow.syncB, slow.roundTrip) || s.result.Promise != "" {
				t.Errorf("no receipt for %v, with %d hedges %s", gap, s.machines[a].core.Report().Hedges, s.result.Detail)
			}
		})
	}
}

func TestAMoveSurvivesTheLossOfAPeerAtAnyMoment(t *testing.T) {
	t.Parallel()
	for mover := range verify.Seats {
		for after := time.Duration(0); after < 100*ms; after += 17 * ms {
			s := newBench(t, 12*ms, 22*ms, 28*ms)
			s.pace = 20 * ms
			lost := s.machines[(mover+1+int(after/ms)%2)%verify.Seats]
			s.move(s.machines[mover])
			s.runUntil(s.now+after, nil)
			lost.off = true
			lost.crash()
			s.runUntil(s.now+time.Second, nil)
			r := s.report(mover)
			if seat := r.Membership.Seats[mover]; s.now-s.last > 100*ms || seat.Address == seat.Identity || seat.Key != r.Key || s.result.Promise != "" {
				t.Fatalf("%s died %v after %s asked to move, which is now %s at %s; the last receipt was %v ago %s",
					lost.identity, after, seat.Name, r.State, seat.Address, s.now-s.last, s.result.Detail)
			}
		}
	}
}

func TestTwoMovesSurviveARestartOfEveryProcessAtAnyMoment(t *testing.T) {
	t.Parallel()
	for moment := range 15 {
		stayer, after := moment%verify.Seats, time.Duration(moment)*13*ms
		s := newBench(t, 12*ms, 22*ms, 28*ms)
		s.pace = 20 * ms
		moveBoth := func() {
			s.move(s.machines[(stayer+1)%verify.Seats])
			s.move(s.machines[(stayer+2)%verify.Seats])
		}
		for _, m := range s.machines {
			m.leastSync = 20 * ms
		}
		moveBoth()
		s.runUntil(s.now+after, nil)
		for _, m := range s.machines {
			m.crash()
		}
		s.every(50*ms, func() bool { // The operator asks again.
			moveBoth()
			return s.result.Stats["moves"] < 4
		})
		s.runUntil(s.now+s.timing.WitnessWait()+2*time.Second, nil) // Three that start together first wait for witnesses.
		for i := range verify.Seats {
			if r := s.report(i); r.State != consensus.StateVoting || s.now-s.last > 500*ms || s.result.Promise != "" {
				t.Fatalf("restarted %v after two moves began; the last receipt was %v ago %s\n%s", after, s.now-s.last, s.result.Detail, s.describe())
			}
		}
	}
}

// The random schedules have short faults and empty commands. These have long ones and large ones.
func TestTwoVotersGoOnAfterLongFaultsOnAnyLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*pairSeeds) {
		s := newPair()
		s.rand = rand.New(rand.NewPCG(seed, 3))
		w := s.world
		s.net.rate = pick(w, 3, 8, 24, 100) * 1_000_000 / 8
		s.net.delay[a][b] += pick(w, 0, 20*ms, 150*ms)
		s.net.delay[b][a] = s.net.delay[a][b]
		s.machines[a].leastSync, s.machines[b].leastSync = pick(w, 0, 0, 100*ms, 2*time.Second), pick(w, 0, 0, 100*ms, 2*time.Second)
		submit := func(size int) {
			var random [10]byte
			s.fill(random[:])
			w.submit(s.machines[pick(w, a, b)], verify.Entry{ID: verify.NewID(s.trueTime(), random), Kind: verify.KindOpaque, Attachment: make([]byte, size)})
		}
		healthy := s.net.delay
		for range 3 {
			m, lasts := s.machines[pick(w, a, b)], pick(w, 500*ms, 2*time.Second, 10*time.Second)
			pick(w, func() { s.net.delay[a][b], s.net.delay[b][a] = cut, cut }, func() { s.net.delay[m.place][a+b-m.place] = cut },
				func() { m.pausedUntil = s.now + lasts }, m.crash)()
			for range 3 {
				submit(pick(w, 100, 64<<10, verify.MaxPayload))
			}
			s.runUntil(s.now+lasts, nil)
			s.net.delay = healthy
			s.runUntil(s.now+s.upTo(2*time.Second), nil)
		}
		healed, saved := s.now, false
		s.clients.receipt = func(_ *machine, submitted time.Duration) { saved = saved || submitted > healed }
		s.every(time.Second, func() bool { submit(100); return true })
		if !s.runUntil(healed+3*time.Minute, func() bool { return saved }) {
			t.Errorf("seed %d: nothing new is saved in three minutes %s\n%s", seed, s.result.Detail, s.describe())
		}
	}
}

var pairSeeds = flag.Int("pair.seeds", 30, "how many schedules of long faults to play")

// playStranding restarts two voters in turn under load. The third may be left with a certificate that neither has kept, and they cannot call it.
// It reports whether it was, and whether the two went on.
func playStranding(t *testing.T, gap time.Duration, meanwhile func(third *machine), settings ...func(*world)) (ahead, wentOn bool) {
	t.Helper()
	s := newBench(t, 12*ms, 22*ms, 28*ms, settings...)
	s.pace = 20 * ms
	s.machines[c].halt()
	s.pass(gap)
	s.machines[b].halt()
	s.pass(2 * time.Second)
	meanwhile(s.machines[a])
	s.net.delay[b][a], s.net.delay[c][a] = cut, cut
	switchOn(s.machines...)
	ahead, from := s.report(a).Certified.After(s.report(b).Certified), s.now
	wentOn = s.runUntil(from+15*time.Second, func() bool { return s.machines[b].placedAt > from && s.machines[c].placedAt > from })
	if s.truth.checkCertificates(); s.result.Promise != "" {
		t.Fatal(s.result.Promise, s.result.Detail)
	}
	return ahead, wentOn
}

func TestTwoVotersGoOnBesideAThirdWhoseLastCertificateTheyCannotFetch(t *testing.T) {
	t.Parallel()
	stranded := 0
	for _, gap := range []time.Duration{5 * ms, 42 * ms, 116 * ms, 301 * ms} {
		ahead, wentOn := playStranding(t, gap, func(*machine) {})
		if stranded += count(ahead); !wentOn {
			t.Errorf("stopped %v apart, they save nothing", gap)
		}
	}
	if stranded == 0 {
		t.Error("the third was never ahead, so this tests nothing")
	}
}

func TestTwoVotersGoOnBesideSuchAThirdThatIsNotYetUpgraded(t *testing.T) {
	t.Parallel()
	if ahead, wentOn := playStranding(t, 116*ms, func(third *machine) { third.halt(); third.fifthRelease = true }); !ahead || !wentOn {
		t.Errorf("the third is ahead: %v; they went on: %v", ahead, wentOn)
	}
}

func TestTwoVotersGoOnBesideARebootedThirdWhoseLastCertificateTheyCannotFetch(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{42 * ms, 116 * ms, 301 * ms} {
		if _, wentOn := playStranding(t, gap, func(third *machine) { third.halt(); third.reboot() }); !wentOn {
			t.Errorf("stopped %v apart, they save nothing", gap)
		}
	}
}

func TestTwoVotersGoOnBesideAThirdThatAloneHasCertifiedTheEndOfATerm(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 20*ms, 12*ms, 22*ms, 28*ms)
	term := s.report(a).Term
	s.machines[c].halt()
	s.machines[a].leastSync = 8 * ms // so its signature reaches b too late
	s.machines[a].core.Leave()
	for end := s.now; s.report(a).Term == term; end += ms / 4 {
		s.runUntil(end, nil)
	}
	s.machines[b].halt()
	s.pass(2 * time.Second)
	s.net.delay[b][a], s.net.delay[c][a] = cut, cut
	switchOn(s.machines...)
	if s.report(b).Term != term {
		t.Fatal("the third is not a term ahead, so this tests nothing")
	}
	from := s.now
	if !s.runUntil(from+15*time.Second, func() bool { return s.machines[b].placedAt > from && s.machines[c].placedAt > from }) {
		t.Error("they save nothing", s.result.Detail)
	}
}

// Without counts, the third's claim may be the only sign that one of the two has gone back to a snapshot.
func TestBeforeRulesThreeTwoVotersWaitForAThirdThatIsAhead(t *testing.T) {
	t.Parallel()
	stranded := 0
	for _, gap := range []time.Duration{5 * ms, 42 * ms, 116 * ms, 301 * ms} {
		ahead, wentOn := playStranding(t, gap, func(*machine) {}, func(w *world) { w.noCounts = true })
		if stranded += count(ahead); ahead && wentOn {
			t.Errorf("stopped %v apart, they go on without it", gap)
		}
	}
	if stranded == 0 {
		t.Error("the third was never ahead, so this tests nothing")
	}
}
