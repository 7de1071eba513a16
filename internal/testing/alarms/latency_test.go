package alarms_test

import (
	"regexp"
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestSlowCommandsNameTheirStage(t *testing.T) {
	testkit.Slow(t)
	mustNameASlowDisk(t, testcluster.Options{NoNotaries: true}, testing.TB.Errorf)
}

func mustNameASlowDisk(t *testing.T, options testcluster.Options, fail func(testing.TB, string, ...any)) {
	c, a := hostVoterOf(t, options)
	c.Voters[2].Stop() // so that every command needs the slow disk
	a.disk.Set(func(op, _ string) error {
		if op == "sync" {
			time.Sleep(400 * time.Millisecond)
		}
		return nil
	})
	load := c.StartLoad()
	c.AwaitAnyAlarm("commands_slow")
	// The other voter sees that disk as a wait for agreement.
	if out := c.Run("status").Stdout; !regexp.MustCompile(`ALARM commands_slow .* largest stage is (sync|agreement)`).MatchString(out) {
		fail(t, "the status is:\n%s", out)
	}
	a.disk.Set(nil)
	c.Voters[2].Start()
	load.Finish()
	c.AwaitCleared("commands_slow")
}
