package stage

import (
	"testing"
	"time"
)

func TestOnlyWaitsThatKeepComingMakeAProcessStarved(t *testing.T) {
	var h hunger
	now := time.Now()
	// sample takes samples for some time, every so many of which are late, and gives the last verdict.
	sample := func(lasting time.Duration, every int, late time.Duration) (starved bool) {
		for i, end := 0, now.Add(lasting); now.Before(end); i++ {
			wait := ms
			if i%every == 0 {
				wait = late
			}
			now = now.Add(sampleEvery + wait)
			starved = h.note(wait, now)
		}
		return starved
	}
	if sample(time.Minute, 20, 30*ms) {
		t.Error("a host that pauses it for a fifth of the time starves it")
	}
	if sample(time.Second, 1, time.Minute) {
		t.Error("one long pause starves it")
	}
	if !sample(time.Second, 3, 50*ms) {
		t.Error("it is not starved, though it runs for a quarter of the time")
	}
	if !sample(starvedFor/2, 1, ms) || sample(starvedFor, 1, ms) {
		t.Errorf("the verdict does not last for about %v", starvedFor)
	}
}
