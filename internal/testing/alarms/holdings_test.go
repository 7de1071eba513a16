package alarms_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// withAVoterThatHangs has the second voter sign some commands that it does not apply, until release is called.
func withAVoterThatHangs(t *testing.T) (c *testcluster.Cluster, slow *testcluster.Node, release func()) {
	t.Parallel()
	released := filepath.Join(t.TempDir(), "released")
	c = testcluster.Start(t, testcluster.Options{Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	slow = c.Voters[1]
	slow.Stop()
	slow.Start(counter.Flag + "hangs=" + released)
	c.MustRun("status", "--wait", "--timeout", "60s")
	c.Notaries[2].Stop() // So the slow voter signs them all.
	_, err := c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")})
	testkit.Must(t, err)
	c.Fill(300, 100)
	c.Notaries[2].Start()
	c.AwaitVoting()
	return c, slow, func() { testkit.Must(t, os.WriteFile(released, nil, 0o600)) }
}

// mustRefuse runs a command until it gives a reason. On a busy machine it may first give another, but it may never pass.
func mustRefuse(t *testing.T, c *testcluster.Cluster, reason string, args ...string) {
	t.Helper()
	c.Await(func() error {
		out := c.Run(append(args, "--timeout", "2s")...)
		if out.Code == 0 {
			t.Fatalf("tally %s passes: %s", args[0], out.Stdout)
		} else if !strings.Contains(out.Stdout+out.Stderr, reason) {
			return fmt.Errorf("tally %s says: %s%s", args[0], out.Stdout, out.Stderr)
		}
		return nil
	})
}

func TestNoVoterIsLetGoWhileAnotherHasYetToApplyWhatItSigned(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *testcluster.Cluster) []string{
		"status": func(*testing.T, *testcluster.Cluster) []string { return []string{"status", "--wait"} },
		"replace": func(_ *testing.T, c *testcluster.Cluster) []string {
			spare := c.AddNode("a2", pki.Voter)
			spare.Start()
			return []string{"replace", "a", "--with", spare.Address}
		},
		"restore": func(t *testing.T, c *testcluster.Cluster) []string {
			a, backup := c.Voters[0], filepath.Join(t.TempDir(), "monday")
			a.Stop()
			c.MustRun("backup", backup, "--config", a.Dir) // It has all that the log has.
			return []string{"restore", backup, "--config", a.Dir, "--overwrite", "--dry-run"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, slow, release := withAVoterThatHangs(t)
			command := prepare(t, c)
			mustRefuse(t, c, "", command...) // After some seconds the reason is that its state machine hangs.
			if seated := c.Voters[2].Status().GetMemberships(); seated[len(seated)-1].GetSeats()[0].GetIdentity() != "a" {
				t.Error("the seat has changed hands")
			}
			release()
			slow.AwaitReady()
			c.MustRun(append(command, "--timeout", "60s")...)
		})
	}
}

func TestADeadVoterIsReplacedWhileAnotherLacksItsRuns(t *testing.T) {
	c, a := hostVoter(t)
	notes := withSmallRuns(t, c)
	notes.send(ledger.OK)
	notes.awaitRuns(a.Node)
	c.Await(func() error { // The runs must have left memory.
		a.stop()
		a.fail("open", "runs", syscall.EACCES)
		a.start()
		a.awaitReady()
		if short := a.Status().GetVoter().GetHoldings().GetShortfalls(); !strings.Contains(fmt.Sprint(short), "runs of references") {
			return fmt.Errorf("it is ready, and lacks %v", short)
		}
		return nil
	})
	a.stop()
	a.start()
	mustRefuse(t, c, "runs of references", "status", "--wait")
	spare := c.AddNode("b2", pki.Voter)
	spare.Start()
	mustRefuse(t, c, "runs of references", "replace", "b", "--with", spare.Address)
	c.Voters[1].Kill()
	c.MustRun("replace", "b", "--with", spare.Address, "--timeout", "60s")
}

func TestAStoppedVoterAnswersForItsJournal(t *testing.T) {
	c, slow, _ := withAVoterThatHangs(t)
	applied := slow.Status().GetVerifiedIndex()
	slow.Kill()
	stopped := logtest.Must(datafolder.OpenStopped(logtest.Must(config.ReadNode(slow.Dir)), c.Genesis))
	held := logtest.Must(stopped.Copies(t.Context(), false))[0]
	if stopped.Close(); held.End > applied || held.Journal.End < applied+300 {
		t.Errorf("it had applied %d entries, and signed 300 more, but holds %+v", applied, held)
	}
	c.MustRun("release", "--config", slow.Dir, "--timeout", "60s")
}
