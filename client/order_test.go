package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
)

// countOvertaken counts, from now on, the commands that are logged after a later one.
func (w *world) countOvertaken(count *int) {
	var newest uint64
	seen := map[uint64]bool{}
	w.logged = func(c *tallyv1.Command) {
		if serial := c.GetChecksum(); !seen[serial] {
			if serial < newest {
				*count++
			}
			seen[serial], newest = true, max(newest, serial)
		}
	}
}

// overtakers runs a load through random faults, and counts the commands that were logged before an earlier one.
func overtakers(t *testing.T, seed uint64, order *sequence) (count int) {
	w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
	w.router.sequence = order
	w.countOvertaken(&count)
	for range 8 {
		seat, lasts := random.IntN(3), time.Duration(20+random.IntN(600))*ms
		switch v := w.voters[seat]; random.IntN(5) {
		case 0:
			w.kill(seat, lasts)
		case 1:
			v.pausedUntil = w.now.Add(lasts)
		case 2:
			v.stalledUntil = w.now.Add(lasts)
		case 3:
			w.stall(lasts)
		case 4:
			v.unavailable = true
			w.after(lasts+maxPause, func() { v.unavailable = false })
		}
		w.load(1000, lasts+time.Duration(300+random.IntN(300))*ms)
	}
	if w.run(2 * time.Second); w.router.pending != 0 {
		t.Errorf("seed %d: %d commands never got a receipt", seed, w.router.pending)
	}
	return count
}

func TestCommandsInOrderKeepItWhicheverVoterFails(t *testing.T) {
	t.Parallel()
	unordered := 0
	for seed := range uint64(40) {
		unordered += overtakers(t, seed, nil)
		if count := overtakers(t, seed, new(sequence)); count > 0 {
			t.Errorf("seed %d: %d commands were overtaken", seed, count)
		}
	}
	if t.Logf("%d commands were overtaken without InOrder", unordered); unordered == 0 {
		t.Error("these faults upset no order")
	}
}

func TestCommandsInOrderKeepItWhenAVoterRefusesOneAndHasRoomForTheNext(t *testing.T) {
	t.Parallel()
	w, overtaken := newWorld(t), 0
	w.router.sequence = new(sequence)
	w.countOvertaken(&overtaken)
	for _, v := range w.voters {
		v.roundTrip, v.perCommand, v.longestQueue = 12*ms, 2*ms, 20*ms
	}
	w.load(1000, 200*ms)
	if w.run(5 * time.Second); overtaken > 0 || w.router.pending > 0 || w.router.resent == 0 {
		t.Errorf("%d commands were overtaken, %d have no receipt, and %d were sent again", overtaken, w.router.pending, w.router.resent)
	}
}

func TestAVoterThatOnceRefusedACommandInOrderCanStillWinARace(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.router.sequence = new(sequence)
	for _, seat := range []int{near, second} {
		w.voters[seat].unavailable = true
	}
	w.load(100, time.Second)
	w.voters[near].unavailable, w.voters[second].unavailable = false, false
	w.voters[far].stalledUntil = w.now.Add(time.Minute)
	w.load(100, time.Second)
	if w.run(time.Second); w.router.pending > 0 {
		t.Errorf("%d commands still wait for the voter that has stalled", w.router.pending)
	}
}
