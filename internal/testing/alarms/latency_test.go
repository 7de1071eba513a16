package alarms_test

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestSlowCommandsNameTheirStage(t *testing.T) {
	testkit.Slow(t)
	for name, options := range map[string]testcluster.Options{"with notaries": {}, "without": {NoNotaries: true}} {
		t.Run(name, func(t *testing.T) { mustNameASlowDisk(t, options) })
	}
}

func mustNameASlowDisk(t *testing.T, options testcluster.Options) {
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
	named := regexp.MustCompile(`ALARM commands_slow .* largest stage is (sync|agreement)`)
	c.Await(func() error {
		out := c.Run("status").Stdout
		if named.MatchString(out) {
			return nil
		}
		// A host that stalls for longer than the disk rightly has another stage named, and the alarm then blames the processors.
		if strings.Contains(out, "ALARM commands_slow") && !strings.Contains(out, "each wait for a processor") {
			t.Fatalf("the status is:\n%s", out)
		}
		return errors.New(out)
	})
	a.disk.Set(nil)
	c.Voters[2].Start()
	load.Finish()
	c.AwaitCleared("commands_slow")
}

func TestSlowCommandsNameASlowNotary(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.Voters[2].Stop() // so that every command needs the slow notary
	stalling, stop := context.WithCancel(t.Context())
	var stalls sync.WaitGroup
	defer stalls.Wait()
	defer stop()
	stalls.Go(func() {
		for wait.Sleep(stalling, 10*time.Millisecond) {
			c.Notaries[0].Pause()
			wait.Sleep(stalling, 300*time.Millisecond)
			c.Notaries[0].Resume()
		}
	})
	load := c.StartLoad()
	named := regexp.MustCompile(`ALARM commands_slow .* each call to this voter's notary takes .*\n.*Check this voter's notary`)
	c.Await(func() error {
		if out := c.Run("status").Stdout; !named.MatchString(out) {
			return errors.New(out)
		}
		return nil
	})
	stop()
	load.Finish()
}
