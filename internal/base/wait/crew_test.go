package wait

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestNoTaskWaitsForAnotherAndFewGoroutinesStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		crew := NewCrew(ctx)
		const tasks = 3 * maxIdle
		for range 2 { // the second round starts with idle goroutines
			var started atomic.Int32
			release := make(chan struct{})
			for range tasks {
				crew.Go(func() {
					started.Add(1)
					<-release
				})
			}
			if synctest.Wait(); started.Load() != tasks {
				t.Errorf("%d of %d tasks have started", started.Load(), tasks)
			}
			close(release)
			if synctest.Wait(); crew.idle.Load() == 0 || crew.idle.Load() > maxIdle {
				t.Errorf("%d goroutines are idle, and the bound is %d", crew.idle.Load(), maxIdle)
			}
		}
		end()
		crew.Wait()
	})
}
