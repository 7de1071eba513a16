//go:build knownbugs

package alarms_test

import (
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestTwoWrongClocksDoNotMoveLogTimeAfterAllVotersHaveStopped(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	c.Voters[2].Stop()
	startAhead(hosts, time.Hour)
	tail := logtest.Must(c.Client("admin").Certificate(c.Context(), client.Freshness{Barrier: true}))
	if ahead := time.Until(time.UnixMilli(tail.Time)); ahead > time.Minute {
		knownbugs.Show(t, "log time is %v ahead", ahead)
	}
}
