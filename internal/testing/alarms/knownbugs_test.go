//go:build knownbugs

package alarms_test

import (
	"fmt"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestTwoClocksThatAreWrongAtAStartDoNotMoveLogTime(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	for _, h := range hosts {
		h.stop()
		h.ahead.Store(int64(time.Hour))
		h.start()
		h.awaitReady()
	}
	c.Await(func() error {
		if ahead := time.Until(time.UnixMilli(c.Voters[2].Status().GetLogTimeMs())); ahead > time.Minute {
			knownbugs.Show(t, "log time is %v ahead", ahead)
			return nil
		}
		alarms := hosts[1].Status().GetAlarms()
		for _, alarm := range alarms {
			if alarm.GetCode() == "clock_stepped" {
				return nil
			}
		}
		return fmt.Errorf("the voter neither follows its clock nor doubts it: %v", alarms)
	})
}
