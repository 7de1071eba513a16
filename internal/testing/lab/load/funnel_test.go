package load

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestAFunnelPassesEachSendersCommandsOnceAndInOrder(t *testing.T) {
	const each = 2000
	var f funnel[[2]int]
	var passed [8]int // with no lock, since one call runs at a time
	var senders sync.WaitGroup
	for sender := range passed {
		senders.Go(func() {
			for n := range each {
				f.pass([2]int{sender, n}, []*sync.WaitGroup{nil, &senders}[n%2], func(command [2]int) {
					sender, n := command[0], command[1]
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

func TestASenderWithHelpersDoesNotWaitForItsClient(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var f funnel[int]
		var helpers sync.WaitGroup
		returned := make(chan struct{})
		f.pass(0, &helpers, func(int) { <-returned })
		close(returned)
		helpers.Wait() // Otherwise the test has ended in a deadlock.
	})
}
