package wait

import (
	"testing"
	"time"
)

func TestASleepEndsWhenItIsDueOrClosed(t *testing.T) {
	t.Parallel()
	timer, err := NewTimer(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(time.Minute, func() { panic("a sleep has not ended") }).Stop()
	for _, d := range []time.Duration{-time.Second, 0, time.Microsecond, 2 * time.Millisecond} {
		start := time.Now()
		if timer.Sleep(d); time.Since(start) < d {
			t.Errorf("a sleep of %v was short", d)
		}
	}
	time.AfterFunc(time.Millisecond, timer.Close)
	timer.Sleep(time.Hour)
}
