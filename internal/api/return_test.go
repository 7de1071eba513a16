package api_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAVoterThatReturnsGivesItsStreamsCreditByDegrees(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		c.Voters[0].Stop()
		c.Fill(5000, 0)
		// With its peers away it stays unfit until all the streams are there.
		c.Voters[1].Stop()
		c.Voters[2].Stop()
		c.Voters[0].Start()
		c.Voters[0].Status()
		streams := make([]*rawStream, 400)
		for i := range streams {
			streams[i] = dialRaw(t, c)
			if credit := streams[i].exchange(&tallyv1.SubmitStreamRequest{Ping: true}).GetCredit(); credit > 0 {
				t.Fatalf("a voter that is alone gives a credit of %d", credit)
			}
		}
		times := make([]time.Time, len(streams))
		var waiting sync.WaitGroup
		for i, s := range streams {
			waiting.Go(func() {
				for logtest.Must(s.Receive()).GetCredit() == 0 {
				}
				times[i] = time.Now()
			})
		}
		c.Voters[1].Start()
		c.Voters[2].Start()
		waiting.Wait()
		slices.SortFunc(times, time.Time.Compare)
		if first, all := times[200].Sub(times[0]), times[len(times)-1].Sub(times[0]); first > 10*time.Millisecond || all < 50*time.Millisecond || all > time.Second {
			t.Errorf("half of the streams have credit %v after the first, and all after %v", first, all)
		}
	})
}
