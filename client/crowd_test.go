package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

func grantingWorld(t *testing.T) *world {
	w := newWorld(t)
	for _, v := range w.voters {
		v.credit = new(1000)
	}
	w.load(100, 3*time.Second)
	return w
}

func (w *world) pings() (n int) {
	for _, v := range w.voters {
		n, v.pings = n+v.pings, 0
	}
	return n
}

func TestAnIdleClientPingsLittleButItsOwnVoter(t *testing.T) {
	t.Parallel()
	w := grantingWorld(t)
	w.run(5 * time.Second)
	w.pings()
	w.run(time.Minute)
	own := w.voters[near].pings
	if all := w.pings(); own < 55 || all > 80 {
		t.Errorf("in a minute it sent %d pings, %d of them to its own voter", all, own)
	}
}

func TestALongStallGetsFewerAndFewerPingsAndCopies(t *testing.T) {
	t.Parallel()
	w := grantingWorld(t)
	w.stall(10 * time.Second)
	w.load(10, 10*time.Second)
	if pings := w.pings(); pings > 40 || w.router.hedged > 20 {
		t.Errorf("ten seconds cost %d pings and %d copies", pings, w.router.hedged)
	}
}

// All that the process does, its timers and its reading of each connection, comes up to 100 ms late.
func TestAStarvedProcessDoesNotBlameItsVoter(t *testing.T) {
	t.Parallel()
	w, random := grantingWorld(t), rand.New(rand.NewPCG(1, 2))
	w.tickLag = func() time.Duration { return time.Duration(random.IntN(100)) * ms }
	for _, v := range w.voters {
		var starve func()
		starve = func() {
			v.pausedUntil = w.now.Add(w.tickLag())
			w.at(v.pausedUntil.Add(ms), starve)
		}
		starve()
	}
	w.load(100, 2*time.Second)
	w.load(100, 30*time.Second)
	if pings, copies := w.pings(), w.router.hedged+w.router.resent; pings > 100 || copies > 30 {
		t.Errorf("3,000 commands cost %d pings and %d copies", pings, copies)
	}
}

func TestABusyVoterIsLeftToClientsThatHaveNoOther(t *testing.T) {
	t.Parallel()
	dials := func(busy bool, others int) (n int) {
		var r redial
		for at := time.Duration(0); at < time.Minute; at += r.next(false, busy, others) {
			n++
		}
		return n
	}
	if needy, patient, down := dials(true, 0), dials(true, 2), dials(false, 2); needy < 120 || patient > 18 || down < 48 {
		t.Errorf("in a minute, a busy voter gets %d dials from a client with no other and %d from one with two; one that is down gets %d", needy, patient, down)
	}
}
