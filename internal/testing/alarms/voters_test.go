package alarms_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestNodesThatAreDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	a, b, third, fed, down := c.Voters[0], c.Voters[1], c.Voters[2], c.Learners[0], c.Learners[1]
	for _, n := range []*testcluster.Node{b, third, down} {
		n.Stop()
	}
	c.AwaitAlarm("", "no_quorum")
	c.AwaitAlarm("b", "voter_unreachable")
	a.AwaitOwnAlarm("voter_unreachable_b")
	fed.AwaitOwnAlarm("feed_no_source")
	c.AwaitAnyAlarm("learner_unreachable")
	for _, n := range []*testcluster.Node{b, third, down} {
		n.Start()
	}
	c.AwaitCleared("no_quorum")
	c.AwaitCleared("voter_unreachable")
	a.AwaitCleared("voter_unreachable_b")
	fed.AwaitCleared("feed_no_source")
	c.AwaitCleared("learner_unreachable")
}

func TestAStrangerAtASeatsAddress(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a, third, stranger := c.Voters[0], c.Voters[2], c.AddNode("stranger", pki.Learner)
	third.Stop()
	stranger.Start("--listen", third.Address)
	a.AwaitOwnAlarm("peer_refuses_c")
	stranger.Stop()
	third.Start()
	a.AwaitCleared("peer_refuses_c")
}

func TestARebootedVoter(t *testing.T) {
	c, a := hostVoter(t)
	third := c.Voters[2]
	third.Stop()
	// Status speaks for a voter only until that has an alarm of its own, a second after each start.
	restarting, stop := context.WithCancel(t.Context())
	var reboots sync.WaitGroup
	reboots.Go(func() {
		for ; restarting.Err() == nil; wait.Sleep(restarting, time.Second) {
			a.stop()
			a.LoseMark()
			a.start()
		}
	})
	defer reboots.Wait()
	defer stop()
	c.AwaitAlarm("a", "voter_not_voting")
	stop()
	reboots.Wait()
	a.AwaitOwnAlarm("voter_unproven")
	third.Start()
	a.AwaitCleared("voter_unproven")
	c.AwaitCleared("voter_not_voting")
}

func TestAVoterThatIsBehindOnASlowDisk(t *testing.T) {
	c, a := hostVoter(t)
	load := c.StartLoad()
	a.slow("sync", 300*time.Millisecond)
	c.Voters[1].AwaitOwnAlarm("voter_slow_disk_a")
	a.stop()
	for range 100 {
		c.Fill(10, 30_000)
	}
	a.slow("write", 300*time.Millisecond)
	a.start()
	a.AwaitOwnAlarm("voter_catching_up")
	a.disk.Set(nil)
	a.AwaitCleared("voter_catching_up")
	a.awaitReady()
	c.Voters[1].AwaitCleared("voter_slow_disk_a")
	load.Finish()
}

func TestAClockThatIsOffIsNamed(t *testing.T) {
	c, a := hostVoter(t)
	a.ahead.Store(int64(-5 * time.Second))
	blames := func(says func() string, whose string) {
		const verdict = " is the one that is off"
		var detail string
		c.Await(func() error {
			if detail = says(); !strings.Contains(detail, verdict) { // The alarm can come before the third clock is heard.
				return errors.New(detail)
			}
			return nil
		})
		if !strings.Contains(detail, whose+verdict) {
			t.Errorf("%s clock is off, and the alarm says: %s", whose, detail)
		}
	}
	blames(func() string { return c.Voters[1].AwaitOwnAlarm("clock_apart_a").GetDetail() }, "seat a's")
	blames(func() string { return a.AwaitOwnAlarm("clock_apart_b").GetDetail() }, "this voter's")
	a.ahead.Store(0)
	c.Voters[1].AwaitCleared("clock_apart_a")
}

func TestAVoterThatLostItsSeat(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	b, b2 := c.Voters[1], c.AddNode("b2", pki.Voter)
	b2.Start()
	c.MustRun("replace", "b", "--with", b2.Address)
	b.AwaitOwnAlarm("voter_retired")
	b.Stop()
	c.AwaitCleared("voter_retired")
}

func TestASecondProcessWithAVotersCredential(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a, first := c.Voters[0], c.PlanVoter("first")
	a.Stop()
	testkit.Must(t, os.CopyFS(first.Dir, os.DirFS(a.Dir)))
	testkit.Must(t, errors.Join(os.Rename(a.MarkDir, first.MarkDir), os.RemoveAll(first.DataDir), os.Rename(a.DataDir, filepath.Join(first.Dir, "data"))))
	first.Start("--listen", first.Address)
	first.Status()
	first.Pause()
	a.Start()
	a.AwaitReady()
	first.Resume()
	first.AwaitOwnAlarm("voter_displaced")
	first.Stop()
	c.AwaitCleared("voter_displaced")
}

func TestALearnerThatHasServedAnotherHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{Learners: 1, NoNotaries: true, Unattended: true})
	learner, virgin := c.Learners[0], t.TempDir()
	live := func(commands int) {
		for _, n := range c.Voters {
			n.Start()
		}
		// The admin's own folder would remember the first history, and refuse a second.
		admin := t.TempDir()
		testkit.Must(t, os.CopyFS(admin, os.DirFS(filepath.Join(virgin, "admin"))))
		c.Resume("--connection", admin)
		c.Fill(commands, 10)
	}
	for _, n := range c.Voters {
		testkit.Must(t, os.CopyFS(filepath.Join(virgin, n.Name), os.DirFS(n.DataDir)))
	}
	testkit.Must(t, os.CopyFS(filepath.Join(virgin, "admin"), os.DirFS(c.UserDir("admin"))))
	live(10)
	learner.Start()
	learner.AwaitReady()
	c.MustRun("entry", "5", "--node", learner.Address)
	learner.Stop()
	learner.Wipe()
	for _, n := range c.Voters {
		n.Stop()
	}
	for _, n := range c.Voters {
		n.Wipe()
		n.LoseMark()
		testkit.Must(t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(virgin, n.Name))))
	}
	live(5000)
	learner.Start()
	learner.AwaitOwnAlarm("exposed_prefix_dropped")
	learner.Stop()
	learner.Wipe()
	learner.LoseMark()
	learner.Start()
	learner.AwaitReady()
	learner.AwaitCleared("exposed_prefix_dropped")
}
