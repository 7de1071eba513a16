package route

import (
	"testing"
	"time"
)

func TestWhatWasQueuedOnReplacedLinksIsSentAgain(t *testing.T) {
	const outage = 2 * time.Second
	own := Holding{Size: 9000}
	for name, c := range map[string]struct {
		linkedAt time.Duration
		cursor   uint64
	}{"old links": {1, 2000}, "new links": {outage, 1000}} {
		f := Flow{Cursor: 1000}
		f.Sent(time.Second, Holding{Size: 2000}, 1000)
		f.Open(outage-ms, Herd{}, own)
		herd := Herd{Heads: 20, Applied: 1000, ReportedAt: outage, LinkedAt: c.linkedAt}
		if open := f.Open(outage, herd, own); open != (c.cursor == 2000) {
			t.Errorf("%s: the flow is open at once: %v", name, open)
		}
		if !f.Open(outage+LinkTime, herd, own) || f.Cursor != c.cursor {
			t.Errorf("%s: it does not go on from %d, and its cursor is %d", name, c.cursor, f.Cursor)
		}
	}
}

func TestASlowForestIsSentItsWindowAgainEverMoreRarely(t *testing.T) {
	f, copies := Flow{Cursor: 1000, slowest: 2 * time.Second}, 0
	for now := time.Second; now < 2*time.Minute; now += 100 * ms {
		if f.Open(now, Herd{Heads: 20, Applied: 1000, ReportedAt: now}, Holding{Size: 9000}); f.Cursor == 1000 {
			f.Sent(now, Holding{Size: 2000}, leastFlight)
			copies++
		}
	}
	atMost(t, "copies in two minutes", float64(copies), 5)
}

func TestABacklogWaitsUntilTheForestIsWhole(t *testing.T) {
	const back = 2 * time.Second
	f, own := Flow{Cursor: 1000, backlog: true, lately: mostFloor}, Holding{Size: 90_000}
	f.Sent(time.Second, Holding{Size: 2000}, 1000)
	now, herd := back, Herd{Heads: 20, Applied: 1000}
	for ; ; now += 10 * ms {
		if herd.ReportedAt, herd.LinkedAt = now, min(now, back+2*LinkTime); f.Open(now, herd, own) {
			break
		}
	}
	if now != back+3*LinkTime {
		t.Errorf("it goes on %v after the first head came back, and the others took %v", now-back, 2*LinkTime)
	}
	f.Sent(now, Holding{Size: 2000}, leastFlight)
	if f.Open(now+ms, herd, own) {
		t.Error("it sends more before the heads have shown that they get it")
	}
	herd.Applied = 2000
	f.Open(now+100*ms, herd, own)
	if f.Sent(now+100*ms, Holding{Size: 3000}, leastFlight); !f.Open(now+101*ms, herd, own) {
		t.Error("its window stays small")
	}
}

func TestTheFirstBlockAfterAnOutageIsSoonSentAgain(t *testing.T) {
	f, own := Flow{Cursor: 1000, applied: 1000, probing: true, quickest: 40 * ms, slowest: time.Second}, Holding{Size: 90_000}
	f.Sent(time.Second, Holding{Size: 2000}, 2*leastFlight)
	now := time.Second + lostAfter
	if !f.Open(now, Herd{Heads: 20, Applied: 1000, ReportedAt: now}, own) || f.Cursor != 1000 {
		t.Errorf("after %v it waits at %d", lostAfter, f.Cursor)
	}
}
