package wait

import (
	"testing"
	"time"
)

func TestATimerIsDueAtItsLastSetting(t *testing.T) {
	due := make(chan struct{})
	timer, err := NewTimer(func() { due <- struct{}{} })
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range []time.Duration{-time.Second, 0, 2 * time.Millisecond} {
		timer.Reset(time.Hour)
		start := time.Now()
		timer.Reset(d)
		if <-due; time.Since(start) < d {
			t.Errorf("a timer of %v was early", d)
		}
	}
	timer.Close()
	timer.Reset(0) // it must not touch a descriptor that is no longer its own
}
