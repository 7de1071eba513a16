package node

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/api/gen/tallyv1"
)

func TestLivenessFailsOnlyWhileTheNodesOwnWorkStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l liveness
		statuses := make(chan *tallyv1.NodeStatus)
		var running sync.WaitGroup
		running.Go(func() { l.run(t.Context(), func() *tallyv1.NodeStatus { return <-statuses }) })
		t.Cleanup(func() {
			close(statuses)
			running.Wait()
		})
		expect := func(want string) {
			t.Helper()
			synctest.Wait()
			if got := l.stuck(); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		time.Sleep(stuckAfter + time.Second)
		expect("has not answered")
		statuses <- &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{SyncMs: 40_000}}
		expect("") // That includes the wait for a notary. A hung disk raises disk_stuck.
		statuses <- &tallyv1.NodeStatus{ClockMs: 60_000, Alarms: []*tallyv1.Alarm{{Code: "machine_stuck", Detail: "Apply hangs"}}}
		expect("Apply hangs")
		statuses <- &tallyv1.NodeStatus{ClockMs: 21_000, Alarms: []*tallyv1.Alarm{{Code: "disk_stuck", Detail: "a sync hangs"}}}
		expect("a sync hangs")
		statuses <- &tallyv1.NodeStatus{ClockMs: 19_000, Alarms: []*tallyv1.Alarm{{Code: "disk_stuck", Detail: "a sync hangs"}}}
		expect("")
		statuses <- &tallyv1.NodeStatus{ClockMs: 60_000, NotReady: "no quorum", Alarms: []*tallyv1.Alarm{{Code: "no_quorum"}}}
		expect("")
	})
}

func TestANodeThatHasFailedEndsThoughAPartHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, failure := &node{failed: make(chan error, 1)}, errors.New("the disk failed")
		n.failed <- failure
		if err := n.awaitEnd(t.Context(), nil); !errors.Is(err, failure) {
			t.Error(err)
		}
	})
}
