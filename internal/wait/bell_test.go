package wait

import (
	"runtime"
	"testing"
	"time"
)

func eachKindOfBell(t *testing.T, test func(t *testing.T, newBell func() *Bell)) {
	t.Run("channel", func(t *testing.T) { test(t, func() *Bell { return &Bell{rung: make(chan struct{}, 1)} }) })
	if runtime.GOOS == "linux" {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(KernelThreads))
		t.Run("kernel", func(t *testing.T) { test(t, NewBell) })
	}
}

func TestRingsCountAsOneUntilTheyAreHeard(t *testing.T) {
	eachKindOfBell(t, func(t *testing.T, newBell func() *Bell) {
		b := newBell()
		b.Ring()
		b.Ring()
		if first, second := b.Wait(0), b.Wait(time.Millisecond); !first || second {
			t.Errorf("two waits gave %v and %v", first, second)
		}
		if b.Ring(); !b.Wait(time.Hour) {
			t.Error("a ring after a wait in vain was not heard")
		}
	})
}

// A ring that was lost would hang this test.
func TestNoRingIsLostOrInvented(t *testing.T) {
	eachKindOfBell(t, func(t *testing.T, newBell func() *Bell) {
		const rounds = 2000
		ping, pong, answered := newBell(), newBell(), 0
		go func() {
			for range rounds {
				for !ping.Wait(time.Microsecond) {
				}
				answered++
				pong.Ring()
			}
		}()
		for round := 1; round <= rounds; round++ {
			if ping.Ring(); !pong.Wait(0) || answered != round {
				t.Fatalf("round %d ended after %d answers", round, answered)
			}
		}
	})
}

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
