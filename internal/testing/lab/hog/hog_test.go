package hog

import (
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/testing/lab/scenario"
)

func TestTurnsMakeTheirShare(t *testing.T) {
	var start time.Time
	var taken time.Duration
	for begin, end := range TurnsOf(scenario.Event{Percent: 25}).From(start, rand.New(rand.NewPCG(1, 0))) {
		if end.Sub(start) > time.Hour {
			break
		}
		turn := end.Sub(begin)
		if taken += turn; turn < 5*time.Millisecond || turn > 100*time.Millisecond {
			t.Fatalf("a turn lasts %v", turn)
		}
	}
	if taken.Round(time.Minute) != 15*time.Minute {
		t.Errorf("the turns of an hour last %v", taken)
	}
}
