// Package duetimers tests tools/race-overlay.sh. It lies outside ./..., because without the overlay it crashes the race detector.
package duetimers

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheDetectorSurvivesTimersThatAreDueAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutines, rounds = 8, 200
		var fired atomic.Int64
		var all sync.WaitGroup
		shared := time.NewTicker(time.Millisecond)
		defer shared.Stop()
		for range goroutines {
			all.Go(func() {
				for i := range rounds {
					for range 200 {
						<-time.After(0)
					}
					time.AfterFunc(time.Duration(i%2)*time.Millisecond, func() { fired.Add(1) })
					shared.Reset(time.Millisecond)
					select {
					case <-shared.C:
					case <-time.After(time.Millisecond):
					}
				}
			})
		}
		all.Wait()
		time.Sleep(time.Second)
		if got := fired.Load(); got != goroutines*rounds {
			t.Errorf("%d of %d timers have fired", got, goroutines*rounds)
		}
	})
}
