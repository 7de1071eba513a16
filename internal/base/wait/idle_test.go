package wait

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestIdleReturnsThoughNoThreadEverIs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var returned atomic.Bool
	var busy sync.WaitGroup
	busy.Go(func() {
		for !returned.Load() {
			runtime.Gosched()
		}
	})
	Idle()
	returned.Store(true)
	busy.Wait()
}
