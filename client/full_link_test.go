package client_test

import (
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestLargeCommandsFillANarrowLinkWithNoChangeOfLeader(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		const rate, size, senders, each = 4 << 20, 1 << 19, 12, 3
		c := testcluster.Start(t, testcluster.Options{})
		user := c.Client("admin")
		logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("first")}))
		c.AwaitVoting()
		c.Narrow(rate)
		term, began := c.Voters[0].Status().GetVoter().GetTerm(), time.Now()
		var flood sync.WaitGroup
		for range senders {
			flood.Go(func() {
				for range each {
					if _, err := user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Attachment: make([]byte, size)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		flood.Wait()
		share := senders * each * size / time.Since(began).Seconds() / rate
		if terms := c.Voters[0].Status().GetVoter().GetTerm() - term; terms > 0 || share < 0.8 {
			t.Errorf("%.2f of the link was used, with %d changes of term", share, terms)
		}
	})
}
