package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/operator"
	"tally/internal/replica/snapshot"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// These tests run the nodes as processes.

func startCounters(t *testing.T) (*testcluster.Cluster, *testcluster.Node) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	return c, c.Learners[0]
}

func restartAs(n *testcluster.Node, build string) {
	n.Stop()
	n.Start(counter.Flag + build)
	n.AwaitReady()
}

func TestAlarmsOfAMachineThatPanics(t *testing.T) {
	c, n := startCounters(t)
	restartAs(n, "panics")
	c.MustFail(1, []string{"query", "odd", "--node", n.Address, "--unproved"}, "the state machine failed on it")
	n.AwaitOwnAlarm("query_panicked")
	c.MustRun("submit", "--apply", "odd")
	n.AwaitOwnAlarm("machine_failed")
	restartAs(n, "sound")
	n.AwaitCleared("query_panicked")
	n.AwaitCleared("machine_failed")
}

func TestAMachineThatHangsFailsLiveness(t *testing.T) {
	c, n := startCounters(t)
	release := filepath.Join(t.TempDir(), "release")
	restartAs(n, "hangs="+release)
	c.MustRun("submit", "--apply", "odd")
	n.AwaitOwnAlarm("machine_stuck")
	c.Await(func() error {
		if err := c.Operator.Probe(t.Context(), n.Address, operator.Live); err == nil || !strings.Contains(err.Error(), "does not return") {
			return errors.Join(errors.New("it counts as alive"), err)
		}
		return nil
	})
	testkit.Must(t, os.WriteFile(release, nil, 0o600))
	n.AwaitCleared("machine_stuck")
	n.AwaitReady()
}

func TestANodeThatReplaysIsAliveAndNotReady(t *testing.T) {
	c, n := startCounters(t)
	receipt := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")}))
	logtest.Must(c.Client("admin", n).Query(c.Context(), nil, receipt.Fresh()))
	n.Stop()
	release := filepath.Join(t.TempDir(), "release")
	n.Start(counter.Flag + "hangs=" + release)
	says := func(probe, want string) {
		t.Helper()
		c.Await(func() error {
			if err := c.Operator.Probe(c.Context(), n.Address, probe); !strings.Contains(fmt.Sprint(err), want) {
				return fmt.Errorf("%s gives %w", probe, err)
			}
			return nil
		})
	}
	c.Await(func() error { return c.Operator.Probe(c.Context(), n.Address, operator.Live) })
	says(operator.Ready, "is not ready: it is starting")
	says(operator.Live, "does not return")
	testkit.Must(t, os.WriteFile(release, nil, 0o600))
	n.AwaitReady()
	n.AwaitCleared("machine_stuck")
}

func TestAlarmOfAnOverlongResult(t *testing.T) {
	c, n := startCounters(t)
	c.MustRun("submit", "--apply", "long")
	n.AwaitOwnAlarm("result_too_long")
	restartAs(n, "sound")
	n.AwaitCleared("result_too_long")
}

func TestAlarmOfALearnerLeftBehind(t *testing.T) {
	c, n := startCounters(t)
	for _, voter := range c.Voters {
		restartAs(voter, "next")
	}
	c.MustRun("upgrade", "finish", "--leave-learners")
	n.AwaitOwnAlarm("build_too_old")
	restartAs(n, "next")
	n.AwaitCleared("build_too_old")
}

func TestAlarmsOfOneNodeWhoseStateDiffers(t *testing.T) {
	c, n := startCounters(t)
	voter, release := c.Voters[2], filepath.Join(t.TempDir(), "release")
	restartAs(n, "differs")
	restartAs(voter, "slips="+release)
	c.MustRun("submit", "--apply", "odd")
	n.AwaitOwnAlarm("state_mismatch")
	voter.AwaitOwnAlarm("state_outvoted")
	testkit.Must(t, os.WriteFile(release, nil, 0o600))
	restartAs(n, "sound")
	voter.AwaitCleared("state_outvoted")
	n.AwaitCleared("state_mismatch")
}

func TestAlarmOfVotersThatAllDiffer(t *testing.T) {
	c, n := startCounters(t)
	for _, voter := range c.Voters[1:] {
		restartAs(voter, "differs")
	}
	// The command would wait for two voters to agree on the result, which none do.
	_, err := c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")})
	testkit.Must(t, err)
	n.AwaitOwnAlarm("state_disputed")
	for _, voter := range c.Voters[1:] {
		voter.Stop()
		c.MustRun("state", "adopt", "--config", voter.Dir, "--from", c.Voters[0].Address)
		voter.Start()
		voter.AwaitReady()
	}
	c.AwaitCleared("state_disputed")
	c.Await(func() error {
		_, err := c.Client("admin", n).Query(t.Context(), nil, client.Freshness{Barrier: true})
		return err
	})
}

func TestAlarmOfAPrunedNodeWithNoSnapshot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	n := c.Learners[0]
	c.Prune(1, n)
	n.Stop()
	testkit.Must(t, os.RemoveAll(filepath.Join(n.DataDir, snapshot.Dir)))
	for _, voter := range c.Voters {
		voter.Pause()
	}
	n.Start()
	n.AwaitOwnAlarm("state_missing")
	for _, voter := range c.Voters {
		voter.Resume()
	}
	n.AwaitCleared("state_missing")
}

func TestAVoterWhoseCopyForQueriesIsWrongRefusesThem(t *testing.T) {
	c, _ := startCounters(t)
	n := c.Voters[0]
	restartAs(n, "forgets")
	settings := c.ClientConfig("admin", n)
	settings.Unproved = true // or the other two voters would answer
	admin := logtest.Must(client.New(settings))
	defer admin.Close()
	saved := logtest.Must(admin.Submit(c.Context(), client.NewCommand([]byte("add"), nil)))
	logtest.Must(admin.AwaitResult(c.Context(), saved.Index))
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if answer, err := admin.Query(brief, nil, client.Freshness{}); err == nil {
		t.Errorf("it answers %s from a copy that has lost its count", answer.Data)
	}
	n.AwaitOwnAlarm("machine_faulty")
	restartAs(n, "sound")
	n.AwaitCleared("machine_faulty")
}
