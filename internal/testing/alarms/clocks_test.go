package alarms_test

import (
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

func TestLogTimeInTheFutureRaisesAnAlarmUntilItComes(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	restartAt(time.Hour, hosts)
	awaitLeap(c)
	restartAt(0, hosts)
	c.Voters[2].AwaitOwnAlarm("log_time_ahead")
	logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	restartAt(time.Hour, hosts)
	c.Voters[2].AwaitCleared("log_time_ahead")
}
