package client

import (
	"testing"
	"time"
)

// grant has a voter change its credit, and say so unasked.
func (w *world) grant(seat, credit int) {
	v := w.voters[seat]
	v.credit = &credit
	w.after(v.roundTrip/2, func() {
		w.router.granted(w.router.routes[seat], credit, w.now)
		w.router.drain(w.now)
	})
}

func (w *world) grantAll(credit int) {
	for seat := range w.voters {
		w.grant(seat, credit)
	}
}

func (w *world) received() int {
	return w.voters[near].received + w.voters[second].received + w.voters[far].received
}

func TestMovesWhenItsVoterWithdrawsItsCreditAndBack(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		const lasts = 2 * time.Second
		w.grantAll(1000)
		w.run(time.Second)
		w.stall(85 * ms)
		w.voters[near].stalledUntil = w.now.Add(lasts)
		w.after(48*ms, func() { w.grant(near, 0) })
		w.after(lasts, func() { w.grant(near, 1000) })
		w.load(perSecond, lasts)
		w.wantHomes(near, second)
		w.wantWorstUnder(110 * ms)
		if w.router.hedged > 0 {
			w.t.Errorf("%d commands were raced against a voter that had said it was out", w.router.hedged)
		}
		w.load(perSecond, 3*time.Second)
		w.wantHomes(second, near)
	})
}

func TestLeavesAVoterThatGrantsCreditAndSavesNothing(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.grantAll(1000)
		w.voters[near].stalledUntil = w.now.Add(2 * time.Second)
		w.load(perSecond, 2*time.Second)
		w.wantHomes(near, second)
		w.wantWorstUnder(200 * ms)
	})
}

func TestAChangeOfLeaderCostsNoCopy(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.grantAll(1000)
		w.stall(75 * ms)
		w.load(perSecond, time.Second)
		if w.received() != perSecond && w.received() != perSecond+1 || w.router.hedged+w.router.resent > 0 {
			w.t.Errorf("%d copies of %d commands, with %d hedges", w.received(), perSecond, w.router.hedged)
		}
	})
}

func TestAQueueCostsNoCopy(t *testing.T) {
	w := newWorld(t)
	w.grantAll(100)
	w.voters[near].perCommand, w.voters[near].longestQueue = ms, 110*ms
	w.load(2000, 5*time.Second)
	if saved := len(w.latencies); saved < 4900 || w.received() > saved+100 || w.router.hedged+w.router.resent > 0 {
		t.Errorf("saved %d of 5,000 with %d copies, %d hedges and %d resends", saved, w.received(), w.router.hedged, w.router.resent)
	}
	w.load(500, time.Second)
	w.load(500, time.Second)
	w.wantWorstUnder(20 * ms)
}

func TestABacklogWaitsInTheClientUntilThereIsCredit(t *testing.T) {
	w := newWorld(t)
	w.grantAll(0)
	w.run(time.Second)
	w.load(1000, 3*time.Second)
	if w.received() > 0 {
		t.Errorf("voters that gave no credit got %d commands", w.received())
	}
	w.grant(second, 50)
	w.run(20 * ms)
	if w.received() != 50 {
		t.Errorf("with a credit of 50, %d commands were sent", w.received())
	}
	w.run(2 * time.Second)
	if w.router.pending > 0 || w.received() != 3000 {
		t.Errorf("%d commands still wait, and %d copies were sent", w.router.pending, w.received())
	}
}

func TestReturnsAtOnceAfterAShortPause(t *testing.T) {
	atRates(t, func(w *world, perSecond int) {
		w.grantAll(1000)
		w.voters[near].pausedUntil = w.now.Add(90 * ms)
		w.load(perSecond, 100*ms)
		w.run(100 * ms)
		w.load(perSecond, time.Second)
		w.wantHomes(near)
	})
}

// In an overload a stream's turn comes seldom, and a lone copy at another voter always passes it.
func TestAVoterWithALongQueueIsNotLeftForALoneCopy(t *testing.T) {
	w := newWorld(t)
	w.grantAll(1000)
	w.voters[near].commit = 150 * ms
	w.voters[second].commit, w.voters[far].commit = 150*ms, 150*ms
	w.load(100, 3*time.Second)
	w.voters[second].commit, w.voters[near].stalledUntil = 14*ms, w.now.Add(250*ms)
	w.router.nextTrial = w.now.Add(time.Hour)
	w.load(100, time.Second)
	w.wantHomes(near)
	if w.router.hedged == 0 {
		t.Error("no race was run")
	}
}

// A starved voter saves in fits, and withdraws its credit in between.
func TestASmallQueueIsNeverRefusedForItsAge(t *testing.T) {
	w := newWorld(t)
	w.grantAll(1000)
	for i := range 10 {
		at := time.Duration(i) * 500 * ms
		w.after(at, func() {
			w.grantAll(0)
			w.stall(400 * ms)
		})
		w.after(at+480*ms, func() { w.grantAll(1000) })
	}
	w.load(200, 6*time.Second)
	w.wantWorstUnder(time.Second)
}

// As an overload begins, each voter's queue is the longest for a moment. Copies would take the room of first commands.
func TestAVoterThatIsLeftForBeingSlowKeepsTheCommandsThatItIsSaving(t *testing.T) {
	w := newWorld(t)
	w.grantAll(5000)
	w.voters[near].perCommand, w.voters[near].longestQueue = ms, time.Hour
	w.load(500, 2*time.Second)
	w.load(2000, time.Second)
	if w.homes[1] != second || w.router.resent > 0 {
		t.Errorf("new commands went to seats %v in turn, and %d were sent again", w.homes, w.router.resent)
	}
}
