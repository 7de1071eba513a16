package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
)

// overtakers runs a load through random faults, and counts the commands that were logged before an earlier one.
func overtakers(t *testing.T, seed uint64, order *sequence) (count int) {
	w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
	w.router.sequence = order
	var newest uint64
	seen := map[uint64]bool{}
	w.logged = func(c *tallyv1.Command) {
		if serial := c.GetChecksum(); !seen[serial] {
			if serial < newest {
				count++
			}
			seen[serial], newest = true, max(newest, serial)
		}
	}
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
