package alarms_test

import (
	"fmt"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// hostTwoVoters moves the first two voters into the test's process.
func hostTwoVoters(t *testing.T) (*testcluster.Cluster, [2]*host) {
	c, a := hostVoter(t)
	c.Voters[1].Stop()
	b := newHost(t, c, c.Voters[1])
	b.start()
	b.awaitReady()
	return c, [2]*host{a, b}
}

func TestTwoClocksThatLeapDoNotMoveLogTime(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	for _, h := range hosts {
		h.ahead.Store(int64(1000 * time.Hour))
	}
	for _, h := range hosts {
		h.AwaitOwnAlarm("clock_stepped")
	}
	saved := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	if ahead := time.Until(time.UnixMilli(saved.Certificate.Time)); ahead > time.Minute {
		t.Errorf("log time is %v ahead", ahead)
	}
	hosts[0].ahead.Store(0)
	hosts[0].AwaitCleared("clock_stepped")
}

func TestTwoClocksThatAreWrongAtAStartDoNotMoveLogTime(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	for _, h := range hosts {
		h.stop()
		h.ahead.Store(int64(time.Hour))
		h.start()
		h.awaitReady()
	}
	wantLogTimeKept(t, c, hosts[1])
}

func TestLogTimeInTheFutureRaisesAnAlarmUntilItComes(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	c.Voters[2].Stop() // With no clock that has run on, a leap looks like an outage.
	startAhead(hosts, time.Hour)
	c.Voters[2].Start()
	c.Await(func() error {
		if logged := time.UnixMilli(c.Voters[2].Status().GetLogTimeMs()); time.Until(logged) < time.Minute {
			return fmt.Errorf("log time is still %v", logged)
		}
		return nil
	})
	startAhead(hosts, 0)
	c.Voters[2].AwaitOwnAlarm("log_time_ahead")
	logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	startAhead(hosts, time.Hour)
	c.Voters[2].AwaitCleared("log_time_ahead")
}

func startAhead(hosts [2]*host, ahead time.Duration) {
	for _, h := range hosts {
		h.stop()
		h.ahead.Store(int64(ahead))
	}
	for _, h := range hosts {
		h.start()
	}
	for _, h := range hosts {
		h.awaitReady()
	}
}

func TestTwoVotersThatStartTogetherWithWrongClocksDoNotMoveLogTime(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	startAhead(hosts, time.Hour)
	wantLogTimeKept(t, c, hosts[1])
}

func wantLogTimeKept(t *testing.T, c *testcluster.Cluster, wrong *host) {
	saved := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	if ahead := time.Until(time.UnixMilli(saved.Certificate.Time)); ahead > time.Minute {
		t.Fatalf("log time is %v ahead", ahead)
	}
	wrong.AwaitOwnAlarm("clock_stepped")
}
