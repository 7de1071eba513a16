package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

// atRates runs a test for a quiet client, one of a crowd, and one that carries heavy traffic alone.
func atRates(t *testing.T, test func(w *world, perSecond int)) {
	for _, perSecond := range []int{10, 133, 5000} {
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			w := newWorld(t)
			w.load(perSecond, 5*time.Second)
			test(w, perSecond)
			w.run(time.Second)
			if w.router.pending != 0 {
				t.Errorf("%d commands never got a receipt", w.router.pending)
			}
		})
	}
}

func TestHealthyClusterUsesOnlyTheNearestVoter(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.load(perSecond, 3*time.Second)
		w.wantHomes(near)
		w.wantWorstUnder(15 * ms)
		if w.router.hedged+w.router.resent > 0 {
			w.t.Errorf("%d hedges and %d resends", w.router.hedged, w.router.resent)
		}
	})
}

func TestMovesAwayFromAFailedVoterAndBack(t *testing.T) {
	const lasts = 2 * time.Second
	// A voter that cannot save withdraws its credit. One that does not is trusted for longer than a change of leader takes.
	withdraw := func(w *world) {
		w.after(48*ms, func() { w.grant(near, 0) })
		w.after(lasts, func() { w.grant(near, unrationed) })
	}
	faults := map[string]func(w *world, v *modelVoter){
		"killed": func(w *world, _ *modelVoter) { w.kill(near, lasts) },
		"paused": func(w *world, v *modelVoter) { v.pausedUntil = w.now.Add(lasts) },
		"slow links": func(w *world, v *modelVoter) {
			v.roundTrip += time.Second
			w.after(lasts, func() { v.roundTrip -= time.Second })
		},
		"refusing": func(w *world, v *modelVoter) {
			v.unavailable = true
			w.after(lasts, func() { v.unavailable = false })
		},
	}
	longer := map[string]time.Duration{}
	for name, fault := range map[string]func(w *world, v *modelVoter){
		"slow disk": func(w *world, v *modelVoter) {
			v.commit += 300 * ms
			w.after(lasts, func() { v.commit -= 300 * ms })
		},
		"cut off from the other voters": func(w *world, v *modelVoter) { v.stalledUntil = w.now.Add(lasts) },
	} {
		faults[name] = func(w *world, v *modelVoter) {
			withdraw(w)
			fault(w, v)
		}
		silent := name + ", and it keeps its credit"
		faults[silent], longer[silent] = fault, 50*ms
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			atRates(t, func(w *world, perSecond int) {
				w.stall(85 * ms) // it led, so the others need this long to take over
				fault(w, w.voters[near])
				w.load(perSecond, lasts)
				if w.homes[0] == near {
					w.homes = w.homes[1:]
				}
				w.wantHomes(second)
				w.wantWorstUnder(150*ms + longer[name])

				w.load(perSecond, 3*time.Second)
				w.wantHomes(second, near)
				w.wantWorstUnder(150 * ms)
			})
		})
	}
}

func TestKeepsAheadOfAFaultThatMovesEverySecond(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		for _, seat := range []int{near, second, near, far, second, near, second, far, near, second} {
			v := w.voters[seat]
			w.stall(100 * ms)
			v.roundTrip += time.Second
			w.after(time.Second, func() { v.roundTrip -= time.Second })
			w.load(perSecond, time.Second)
		}
		w.run(time.Second)
		w.wantWorstUnder(250 * ms)
	})
}

// A voter that wakes up answers its first ping slowly, and is far from able to save anything.
func TestAVoterThatWakesUpMustPassItsTrials(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		v := w.voters[near]
		w.kill(near, 3*time.Second)
		v.pausedUntil, v.stalledUntil = w.now.Add(3*time.Second+40*ms), w.now.Add(5*time.Second)
		w.load(perSecond, time.Second)
		w.load(perSecond, 4*time.Second)
		w.wantHomes(second)
		w.load(perSecond, 2*time.Second)
		w.wantHomes(second, near)
	})
}

func TestStaysWhenTheWholeClusterStalls(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.stall(400 * ms)
		w.load(perSecond, 2*time.Second)
		w.wantHomes(near)
		if most := uint64(20 + perSecond/4); w.router.hedged > most || w.router.resent > 0 {
			w.t.Errorf("%d hedges and %d resends, want %d at most and none", w.router.hedged, w.router.resent, most)
		}
	})
}

func TestLeavesAVoterThatSlowsGradually(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		for i := range 500 {
			w.after(time.Duration(i)*20*ms, func() { w.voters[near].commit += ms / 4 })
		}
		w.load(perSecond, 10*time.Second)
		w.wantHomes(near, second)
		w.wantWorstUnder(100 * ms)
	})
}

func TestOverloadCausesNoStormAndEndsQuickly(t *testing.T) {
	for _, longestQueue := range []time.Duration{80 * ms, 300 * ms} {
		t.Run(longestQueue.String(), func(t *testing.T) { testOverload(t, longestQueue, false) })
		t.Run(longestQueue.String()+" with refusals", func(t *testing.T) { testOverload(t, longestQueue, true) })
	}
}

// testOverload has each voter grant what its queue holds: from the start, or only once it has had to refuse.
func testOverload(t *testing.T, longestQueue time.Duration, refuses bool) {
	t.Helper()
	const capacity = 1000
	w := newWorld(t)
	credit := int(capacity * longestQueue.Seconds())
	if !refuses {
		w.grantAll(credit)
	}
	for _, v := range w.voters {
		v.perCommand, v.longestQueue, v.creditOnceFull = time.Second/capacity, longestQueue, &credit
	}
	// Other clients keep the other voters just as busy.
	for i := range 5000 {
		w.after(time.Duration(i)*ms, func() {
			w.voters[far].busyUntil, w.voters[second].busyUntil = w.voters[near].busyUntil, w.voters[near].busyUntil
		})
	}
	w.load(2*capacity, 5*time.Second)
	saved, sent := len(w.latencies), w.voters[near].received+w.voters[second].received+w.voters[far].received
	if saved < 5*capacity*9/10 || sent > saved*115/100 || w.router.pending > capacity {
		t.Errorf("saved %d with %d copies and %d left waiting; want 90%% of %d, 15%% extra copies at most, and under a second's backlog",
			saved, sent, w.router.pending, 5*capacity)
	}
	if refuses && w.router.resent == 0 {
		t.Error("no command was refused")
	}
	w.load(capacity/2, 2*time.Second)
	w.load(capacity/2, time.Second)
	w.wantHomes(near)
	w.wantWorstUnder(20 * ms)
}

func TestSurvivesEveryVoterRefusing(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		for _, v := range w.voters {
			v.unavailable = true
			w.after(time.Second, func() { v.unavailable = false })
		}
		w.load(perSecond, 4*time.Second)
		w.wantWorstUnder(time.Second + 2*maxPause)
		if w.router.home.seat != near {
			w.t.Errorf("it ends at seat %d", w.router.home.seat)
		}
	})
}

func TestGivingUpSaysWhetherTheCommandWasSent(t *testing.T) {
	w := newWorld(t)
	submit := func() *error {
		ctx, cancel := context.WithCancel(context.Background())
		outcome := new(error)
		k := &call{ctx: ctx, done: func(_ Receipt, err error) { *outcome = err }}
		w.after(0, func() { *outcome = w.router.submit(k, w.now) })
		w.after(100*ms, cancel)
		w.run(time.Second)
		return outcome
	}
	w.stall(time.Hour)
	if err := *submit(); !errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("a command that was sent ends with: %v", err)
	}
	for seat := range w.voters {
		w.kill(seat, time.Hour)
	}
	if err := *submit(); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrUnknown) {
		t.Errorf("a command that was never sent ends with: %v", err)
	}
}

func TestAbandonedCommandsDoNotHoldTheWindow(t *testing.T) {
	w := newWorld(t)
	const credit = 2
	w.voters[near].credit = new(credit)
	w.run(2 * pingInterval) // The next pong brings that credit.
	w.voters[near].stalledUntil = w.now.Add(time.Hour)
	for range credit {
		k := &call{ctx: context.Background()}
		if err := w.router.submit(k, w.now); err != nil || !w.router.finish(k) {
			t.Fatal(err)
		}
	}
	w.load(10, 2*deadAfter)
	w.wantHomes(near, second)
	w.wantWorstUnder(deadAfter + 200*ms)
}

func TestItsOwnPauseIsNotHeldAgainstTheVoter(t *testing.T) {
	w := newWorld(t)
	w.load(1000, time.Second)
	w.freeze(80 * ms)
	w.run(time.Second)
	w.wantHomes(near)
	if w.router.hedged+w.router.resent > 0 {
		t.Errorf("%d hedges and %d resends", w.router.hedged, w.router.resent)
	}
}

func TestTheBacklogOfAnOutageCostsNoCommand(t *testing.T) {
	w := newWorld(t)
	for seat, v := range w.voters {
		v.perCommand, v.longestQueue = ms, 100*ms
		w.kill(seat, 3*time.Second)
	}
	w.load(300, 10*time.Second)
	w.wantWorstUnder(6 * time.Second)
}

// Thousands of quiet clients meet a stall together, so what each adds to it counts.
func TestAQuietClientAddsLittleToAStall(t *testing.T) {
	w := newWorld(t)
	w.load(10, 5*time.Second)
	w.stall(time.Second)
	w.load(10, time.Second)
	if pings := w.voters[near].pings + w.voters[second].pings + w.voters[far].pings; pings > 8 || w.router.hedged > 6 || w.ticks > 50 {
		t.Errorf("%d pings, %d hedges and %d ticks for 10 commands", pings, w.router.hedged, w.ticks)
	}
}

// A voter with a full disk answers pings, and one that is cut off soon withdraws its credit.
func TestNoCommandIsLeftAtAFormerHome(t *testing.T) {
	for name, reconnecting := range map[string]bool{"its disk is full": false, "it is cut off": true} {
		t.Run(name, func(t *testing.T) {
			start := time.Unix(1_800_000_000, 0)
			w := &world{t: t, start: start, now: start, router: newRouter(defaultMaxPending), due: start.Add(time.Hour), leader: -1}
			w.voters[far] = &modelVoter{roundTrip: 22 * ms, commit: 24 * ms, credit: new(100)}
			w.voters[near] = &modelVoter{roundTrip: ms / 4, commit: 14 * ms, credit: new(100)}
			w.voters[second] = &modelVoter{roundTrip: 12 * ms, commit: 14 * ms, credit: new(100), stalledUntil: start.Add(time.Hour)}
			for seat, handshake := range [...]time.Duration{second: 24 * ms, near: 30 * ms, far: 44 * ms} {
				if reconnecting {
					w.router.disconnected(w.router.routes[seat], errSilent, start)
				}
				w.after(handshake, func() { w.router.connected(w.router.routes[seat], w.now) })
			}
			if reconnecting {
				w.after(50*ms, func() { *w.voters[second].credit = 0 })
			}
			if err := w.router.submit(&call{ctx: t.Context(), done: func(Receipt, error) {}}, w.now); err != nil {
				t.Fatal(err)
			}
			w.run(time.Second)
			if w.voters[second].received != 1 || w.router.pending != 0 {
				t.Errorf("the failed voter got %d commands, and %d have no receipt", w.voters[second].received, w.router.pending)
			}
		})
	}
}

func TestSendsNoCopiesWhileItsOwnLineIsFull(t *testing.T) {
	w := newWorld(t)
	w.load(133, 2*time.Second)
	w.voters[near].pausedUntil = w.now.Add(2 * time.Second) // as its pings wait behind a long request
	for i := range 21 {
		w.after(time.Duration(i)*100*ms, func() { w.router.lineFull = w.now.Add(lineFullFor) })
	}
	w.load(133, 2*time.Second)
	if w.router.hedged+w.router.resent > 0 {
		t.Errorf("%d hedges and %d resends", w.router.hedged, w.router.resent)
	}
}

func TestAClientWhoseReceiptsComeInTimeSeldomTicks(t *testing.T) {
	w := newWorld(t)
	w.load(133, 5*time.Second)
	w.load(133, 10*time.Second)
	if w.ticks > 200 {
		t.Errorf("%d ticks in 10 s", w.ticks)
	}
}
