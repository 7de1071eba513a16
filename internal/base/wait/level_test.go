package wait

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestALevelWakesOnlyThoseThatItSatisfies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var level Level[uint64]
		var reached, gaveUp atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		for _, least := range []uint64{7, 0, 3, 9, 3, 5, 9} {
			go func() {
				if level.Await(ctx, least) {
					reached.Add(1)
				} else {
					gaveUp.Add(1)
				}
			}()
		}
		for value, want := range []int32{1, 1, 1, 3, 3, 4, 4} {
			level.Set(uint64(value))
			if synctest.Wait(); reached.Load() != want || gaveUp.Load() != 0 {
				t.Errorf("at %d, %d have gone on and %d have given up", value, reached.Load(), gaveUp.Load())
			}
		}
		cancel()
		if synctest.Wait(); gaveUp.Load() != 3 || len(level.waiters) != 0 {
			t.Errorf("%d have given up, and %d are still listed", gaveUp.Load(), len(level.waiters))
		}
	})
}
