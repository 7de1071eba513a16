package client

import (
	"slices"
	"testing"
	"time"
)

func TestAClientWhoseVoterIsOutGoesRoundTheTriangle(t *testing.T) {
	for name, seats := range map[string][2]int{"the nearer leads": {second, far}, "the farther leads": {far, second}} {
		t.Run(name, func(t *testing.T) {
			atRates(t, func(w *world, perSecond int) {
				leader, follower := seats[0], seats[1]
				w.kill(near, 3*time.Second)
				w.leader, w.voters[second].commit, w.voters[far].commit = leader, 28*ms, 28*ms
				w.load(perSecond, time.Second)
				w.run(200 * ms)
				w.load(perSecond, time.Second)
				w.wantHomes(leader)
				w.wantWorstUnder(31 * ms) // there and back takes 40 at best
				if copies := w.voters[follower].received; copies > 0 {
					w.t.Errorf("the follower got %d commands", copies)
				}

				w.load(perSecond, 3*time.Second)
				if w.router.home.seat != near || w.router.pickup != nil {
					w.t.Errorf("with all three back, home is %d and pickup %v", w.router.home.seat, w.router.pickup)
				}
			})
		})
	}
}

func TestAClientBesideAVoterTakesNoDetour(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.kill(far, time.Hour)
		w.leader = second
		w.load(perSecond, 2*time.Second)
		w.wantHomes(near)
		if told := w.voters[near].expected + w.voters[second].expected; told > 0 {
			w.t.Errorf("voters were told to expect %d commands", told)
		}
	})
}

func TestACommandNeedsNoAnswerFromTheVoterThatExpectsIt(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.kill(near, time.Hour)
		w.leader, w.voters[far].expectsNothing = second, true // as an earlier release does
		w.run(time.Second)
		w.load(perSecond, 3*time.Second)
		w.wantWorstUnder(27 * ms)
		if w.voters[far].expected == 0 {
			w.t.Error("the follower was told to expect nothing, so no command took the detour")
		}
		w.run(2 * time.Second)
		if kept := slices.Concat(w.router.routes[far].expected.calls, w.router.routes[second].expected.calls); len(kept) > 0 {
			w.t.Errorf("%d finished commands are kept", len(kept))
		}
	})
}

// A voter that has come back, and was never needed since, has had no trial.
func TestTheDetourMayUseAVoterThatWasOutEarlier(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.kill(second, time.Second)
		w.load(perSecond, 5*time.Second)
		w.leader, w.voters[second].commit, w.voters[far].commit = far, 28*ms, 28*ms
		w.run(pingInterval)
		w.kill(near, 3*time.Second)
		w.load(perSecond, 500*ms)
		w.wantWorstUnder(31 * ms)
	})
}

func TestAClientGoesRoundAVoterThatFaltersAndComesBack(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.grantAll(1000)
		v := w.voters[near]
		w.leader, v.falters, w.voters[second].commit = second, true, 28*ms
		for i := range 50 {
			w.after(time.Duration(i)*90*ms, func() { v.pausedUntil = w.now.Add(30 * ms) })
		}
		w.load(perSecond, time.Second)
		w.load(perSecond, 4*time.Second)
		w.wantHomes(second)
		w.wantWorstUnder(31 * ms)
		if quickest := slices.Min(w.latencies); quickest > 21*ms || v.received > 0 {
			w.t.Errorf("the quickest command took %v, and the voter that falters got %d", quickest, v.received)
		}

		v.falters = false
		w.load(perSecond, time.Second)
		w.wantHomes(second, near)
	})
}

func TestAVoterThatFaltersServesOnceTheLeaderThatItNamesHasFailed(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.grantAll(1000)
		w.leader, w.voters[near].falters = second, true
		w.load(perSecond, time.Second)
		w.voters[near].expectsNothing, w.voters[far].expectsNothing = true, true
		w.voters[second].pausedUntil = w.now.Add(time.Hour)
		w.load(perSecond, 2*time.Second)
		w.wantHomes(second, near)
		w.wantWorstUnder(150 * ms)
	})
}

func TestAVoterThatComesBackFalteringSendsReceiptsAtOnce(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.kill(near, time.Second)
		w.leader, w.voters[near].falters, w.voters[second].commit = second, true, 28*ms
		w.load(perSecond, 1200*ms)
		w.load(perSecond, time.Second)
		w.wantWorstUnder(21 * ms)
	})
}

func TestCommandsThatLeaveAFailedLeaderTakeTheDetourBeforeTheNextIsNamed(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.leader = near
		w.load(perSecond, 2*time.Second)
		w.kill(near, time.Hour)
		w.load(perSecond, 100*ms)
		if w.voters[far].expected == 0 {
			w.t.Error("the follower was told to expect nothing")
		}
		w.run(maxPause)
		before := w.voters[far].expected
		if w.load(perSecond, time.Second); w.voters[far].expected > before {
			w.t.Error("the detour went on, though the voters still name the same leader")
		}
	})
}

func TestAClientLeavesASilentLeaderOnItsSuccessorsWordAndReturnsIfThatWasWrong(t *testing.T) {
	for pause, want := range map[time.Duration]int{time.Hour: second, 0: near} {
		atRates(t, func(w *world, perSecond int) {
			w.leader = near
			w.grantAll(1000)
			w.load(perSecond, 2*time.Second)
			w.voters[near].pausedUntil = w.now.Add(pause)
			w.after(26*ms, func() {
				w.router.succeeding(w.router.routes[second], w.now)
				w.router.drain(w.now)
			})
			w.load(perSecond, 150*ms)
			w.wantWorstUnder(26*ms + 14*ms + 27*ms)
			if got := w.router.home.seat; got != want {
				w.t.Errorf("after a pause of %v its home is %d, and not %d", pause, got, want)
			}
		})
	}
}

func TestAQueueDoesNotPassForADistance(t *testing.T) {
	w := newWorld(t)
	w.leader = second
	w.load(100, time.Second)
	w.kill(far, time.Hour)
	for _, v := range w.voters {
		v.roundTrip += 10 * ms
	}
	w.load(100, 20*time.Second)
	if w.wantHomes(near); w.voters[near].expected > 0 {
		t.Errorf("its own voter was told to expect %d commands", w.voters[near].expected)
	}
}

func TestNoDetourIsTakenWhileReceiptsWaitInAQueue(t *testing.T) {
	w := newWorld(t)
	w.leader = second
	w.kill(near, time.Hour)
	w.load(100, time.Second)
	w.voters[second].commit, w.voters[far].commit = 200*ms, 200*ms
	w.load(100, time.Second)
	before := w.voters[far].expected
	if w.load(100, time.Second); before == 0 || w.voters[far].expected > before {
		t.Errorf("the follower was told to expect %d commands, and %d more behind a queue", before, w.voters[far].expected-before)
	}
	w.voters[second].commit, w.voters[far].commit = 14*ms, 24*ms
	if w.load(100, swampedFor+2*time.Second); w.voters[far].expected == before {
		t.Error("the detour was not taken again")
	}
}
