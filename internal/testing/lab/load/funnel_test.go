package load

import (
	"sync"
	"testing"
)

func TestAFunnelPassesEachSendersCommandsOnceAndInOrder(t *testing.T) {
	const each = 2000
	var f funnel
	var passed [8]int // with no lock, since one call runs at a time
	var senders sync.WaitGroup
	for sender := range passed {
		senders.Go(func() {
			for n := range each {
				f.pass(func() {
					if passed[sender] != n {
						t.Errorf("command %d came after %d others", n, passed[sender])
					}
					passed[sender]++
				})
			}
		})
	}
	senders.Wait()
	for sender, n := range passed {
		if n != each {
			t.Errorf("sender %d had %d passed", sender, n)
		}
	}
}
