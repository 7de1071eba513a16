//go:build knownbugs

package alarms_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

func TestASuccessorInheritsNoFalseSearchOfItsSurvivor(t *testing.T) {
	c, a := hostVoterOf(t, testcluster.Options{NoNotaries: true})
	notes, lost := withSmallRuns(t, c), c.Voters[1:]
	notes.sendAndOutlastGrace()
	notes.falsify(a)
	c.Await(func() error { // Only a leader votes for a batch that no other voter has.
		c.AwaitVoting()
		leader := a.Status().GetVoter().GetLeader()
		for _, n := range lost {
			if n.Name == leader {
				n.Stop()
				n.Start()
			}
		}
		if leader != a.Name {
			return fmt.Errorf("%q leads", leader)
		}
		return nil
	})
	sender, repeat := c.ClientOnlyOf("admin", a.Node, false), notes.command(0)
	time.Sleep(time.Second) // Both peers say that they can search.
	logtest.Must(sender.Submit(c.Context(), client.LedgerCommand(ledger.Note(""), "")))
	for _, n := range lost {
		n.Pause()
	}
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	_, _ = sender.Submit(ctx, repeat) // No quorum answers.
	sender.Close()
	for _, n := range lost {
		n.Kill()
	}
	a.stop()

	fenced := filepath.Join(t.TempDir(), "a.json")
	c.MustRun("successor", "fence", fenced, "--config", a.Dir)
	founded := c.MustRun("successor", "found", c.Dir, fenced, "--voter", "d="+lost[0].Address, "--voter", "e="+lost[1].Address, "--dry-run")
	if strings.Contains(founded, repeat.ID.String()) {
		knownbugs.Show(t, "the successor inherits the repeat %v behind a search that misses its reference", repeat.ID)
	}
}
