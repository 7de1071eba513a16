package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/feed/local"
	"tally/internal/feed/route"
)

// growingLog gains an entry in each millisecond.
type growingLog struct {
	Log
	began time.Time
}

func (g growingLog) Head() local.Head {
	next := make(chan struct{})
	time.AfterFunc(time.Millisecond, func() { close(next) })
	return local.Head{Size: 100 + uint64(time.Since(g.began).Milliseconds()), Next: next}
}

func TestRowsAreSignedAtABlocksEndWhileBlocksComeAtTheirPace(t *testing.T) {
	t.Parallel()
	const past, patience = 90, 30
	for name, c := range map[string]struct {
		notice, next route.Notice // heard at once, and after 5 ms
		size         uint64
		waits        time.Duration
	}{
		"a block that the log has passed":  {notice: route.Notice{Size: 95, Heads: 1, Period: rowsEvery}, size: 95},
		"one that it is about to reach":    {notice: route.Notice{Size: 103, Heads: 1, Period: rowsEvery}, size: 103, waits: 3},
		"one that is signed, and the next": {route.Notice{Size: past, Heads: 1, Period: rowsEvery}, route.Notice{Size: 102, Heads: 1, Period: rowsEvery}, 102, 5},
		"a sealer that falls silent":       {notice: route.Notice{Size: past, Heads: 1, Period: rowsEvery}, size: 100 + patience, waits: patience},
		"one that is far ahead":            {notice: route.Notice{Size: 1000, Heads: 1, Period: rowsEvery}, size: 100 + patience, waits: patience},
		"no learners":                      {notice: route.Notice{Size: 95, Period: rowsEvery}, size: 100},
		"rare blocks":                      {notice: route.Notice{Size: 95, Heads: 1, Period: 4 * rowsEvery}, size: 100},
		"frequent blocks":                  {notice: route.Notice{Size: 95, Heads: 1, Period: rowsEvery / 4}, size: 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSealer(&Node{ctx: t.Context(), cfg: Config{Log: growingLog{began: time.Now()}}, started: time.Now()})
			hear := func(n route.Notice) {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.beat.hear(s.now(), n)
			}
			hear(c.notice)
			defer time.AfterFunc(5*time.Millisecond, func() { hear(c.next) }).Stop()
			began := s.now()
			if size, _ := s.awaitBeat(past, began+patience*time.Millisecond); size != c.size || s.now()-began != c.waits*time.Millisecond {
				t.Errorf("%s: it signs at %d after %v", name, size, s.now()-began)
			}
		})
	}
}
