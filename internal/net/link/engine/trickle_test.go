package engine

import (
	"testing"
	"time"
)

// The feed fills a link to a voter that is catching up, while only a few messages go beside it.
func TestATrickleBesideTCPKeepsItsWindow(t *testing.T) {
	w, a := ready(t, wide(path{rate: 25e6, queue: 20 * ms}))
	before := a.sender.control.window
	newRival(a.out)
	a.vote(200_000, 10*time.Second)
	w.run(10 * time.Second)
	if got := a.sender.control.window; got < before || a.counts.Lost == 0 {
		t.Errorf("after %d losses its window is %.0f bytes, of %.0f", a.counts.Lost, got, before)
	}
}
