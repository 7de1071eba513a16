package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABacklogWaitsOnlyForABusyMachineAndStillGainsOnTheLog(t *testing.T) {
	for _, c := range []struct {
		name          string
		bytes         int
		covers, busy  time.Duration
		least, latest time.Duration
	}{
		{"an idle machine", chunkBytes, time.Second, 0, 0, 0},
		{"a node that keeps up", liveBytes, time.Second, time.Hour, 0, 0},
		{"a busy moment", chunkBytes, 3 * time.Second, 100 * time.Millisecond, 100 * time.Millisecond, 140 * time.Millisecond},
		{"a fast log", chunkBytes, 24 * time.Millisecond, time.Hour, 8 * time.Millisecond, 8 * time.Millisecond},
		{"a slow log", chunkBytes, time.Hour, time.Hour, maxCourtesy, maxCourtesy},
		{"a block that is held already", chunkBytes, -time.Second, time.Hour, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			const held = 1_000_000
			began := time.Now()
			polite, a := courtesy{overloaded: func() bool { return time.Since(began) < c.busy }}, &arrival{bytes: c.bytes}
			a.Certificate.Time = held + c.covers.Milliseconds()
			var work workMeter
			work.busy()
			polite.admit(t.Context(), a, &work, held)
			waited := time.Since(began)
			if waited < c.least || waited > c.latest {
				t.Errorf("%s: it waited %v", c.name, waited)
			}
			if own := waited > 0; polite.recent() != own || work.busy() != own {
				t.Errorf("%s: a wait of %v is put down to the wrong node", c.name, waited)
			}
			if time.Sleep(min(courtesyWeight*waited, trailTime)); polite.recent() {
				t.Errorf("%s: a wait of %v still accounts for a slow stream", c.name, waited)
			}
		})
	}
}

func TestRunnableThreadsAreRead(t *testing.T) {
	for load, want := range map[string]int{"57.80 22.39 8.12 412/5310 8350\n": 412, "": 0} {
		if got := runnable(load); got != want {
			t.Errorf("%q gives %d", load, got)
		}
	}
}
