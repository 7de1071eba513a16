package client

import (
	"bytes"
	"context"
	"testing"
	"time"
)

// commandSize is that of sendOverSlowPath's commands.
const commandSize = 1000

// sendOverSlowPath sends a backlog that takes 8 s to reach the nearest voter, or any, and counts the receipts of the first 5 s.
func sendOverSlowPath(t *testing.T, commands int, wholeLine bool) (_ *world, saved int) {
	w := newWorld(t)
	w.load(100, time.Second)
	arrives := w.now.Add(8 * time.Second)
	for seat, v := range w.voters {
		if seat == near || wholeLine {
			v.stalledUntil = arrives
		}
	}
	for i := range 80 {
		w.after(time.Duration(i)*100*ms, func() { w.router.receiving(w.router.routes[near], w.now) })
	}
	w.run(ms)
	for range commands {
		k := &call{ctx: context.Background(), done: func(Receipt, error) { saved++ }}
		k.message.Data = make([]byte, commandSize)
		if err := w.router.submit(k, w.now); err != nil {
			t.Fatal(err)
		}
	}
	w.carryOut()
	w.run(5 * time.Second)
	return w, saved
}

func TestLeavesASlowPathButNotASlowLine(t *testing.T) {
	const commands = 2000
	for _, wholeLine := range []bool{false, true} {
		w, saved := sendOverSlowPath(t, commands, wholeLine)
		if copies := w.router.hedged + w.router.resent; wholeLine && copies*commandSize > maxRequest {
			t.Errorf("%d copies were sent down a full line", copies)
		} else if !wholeLine && saved < commands {
			t.Errorf("%d of %d commands got past one slow path", saved, commands)
		}
	}
}

func TestCopiesLittleDownALineThatHasNoRoom(t *testing.T) {
	const commands, size = 2000, 1000
	for _, copiesArrive := range []time.Duration{time.Second, 8 * time.Second} {
		w := newWorld(t)
		w.load(100, time.Second)
		for _, v := range w.voters {
			v.stalledUntil = w.now.Add(copiesArrive)
		}
		w.voters[near].stalledUntil = w.now.Add(8 * time.Second)
		for i := range 80 {
			w.after(time.Duration(i)*100*ms, func() { w.router.receiving(w.router.routes[near], w.now) })
		}
		w.run(ms)
		for range commands {
			k := &call{ctx: context.Background(), done: func(Receipt, error) {}}
			k.message.Data = make([]byte, size)
			if err := w.router.submit(k, w.now); err != nil {
				t.Fatal(err)
			}
		}
		w.carryOut()
		w.run(5 * time.Second)
		if copies := w.router.hedged + w.router.resent; copies*size > maxRequest/16 {
			t.Errorf("%d copies were sent, though the first took until %v", copies, copiesArrive)
		}
	}
}

func TestAVoterWhoseResponseIsStillArrivingIsNotDead(t *testing.T) {
	now := time.Now()
	from := &route{pinged: now.Add(-2 * deadAfter), heard: now.Add(-2 * deadAfter)}
	half := bytes.NewBuffer([]byte{0, 0, 0, 2, 1})
	s := stream{Conn: &arrivals{ReadWriter: half, client: new(Client), from: from}, Limit: maxResponse}
	if _, err := s.ReceiveRaw(); err == nil || from.dead(now) {
		t.Errorf("after half a response and %v, it has been silent for %v", err, from.silence(now))
	}
}
