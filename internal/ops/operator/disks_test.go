package operator_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestRestoredBackupsAreNotTakenForCurrentDisks(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	third, backup := c.Voters[2], filepath.Join(t.TempDir(), "monday")
	mustSave(t, c, "open", third)
	third.Stop()
	c.MustRun("backup", backup, "--config", third.Dir)
	mustSave(t, c, "pay Alice")
	each(c.Voters[:2], (*testcluster.Node).Kill)
	for _, n := range c.Voters[:2] {
		c.MustRun("restore", backup, "--config", n.Dir, "--overwrite", "--risk-data-loss")
	}
	forget(t, c)
	for range 2 { // The loss outlives the start that found it.
		each(c.Voters, func(n *testcluster.Node) { reboot(t, n); n.Start() })
		c.MustFail(exitVetoed, resume("--no-witnesses"), "a: it has lost data", "b: it has lost data")
		each(c.Voters, (*testcluster.Node).Kill)
	}
}

func TestVotersOnEachOthersVolumesRefuseThemAndSpoilNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	receipt, mixed := mustSave(t, c, "pay Alice"), c.Voters[1:]
	each(mixed, (*testcluster.Node).Stop)
	for i, n := range mixed {
		other := mixed[1-i]
		n.Start("--data", other.DataDir)
		c.Await(func() error {
			if !strings.Contains(n.Log(), "is that of voter "+other.Name+", and this is voter "+n.Name) {
				return errors.New(n.Name + " has not refused the folder")
			}
			return nil
		})
		if n.Wait() == nil {
			t.Errorf("%s ended as if all were well", n.Name)
		}
	}
	each(mixed, start)
	mustSave(t, c, "pay Bob")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestACurrentDiskThatReturnsToAnOldHostIsNotLost(t *testing.T) {
	t.Parallel()
	for name, readmitted := range map[string]bool{"after its readmission elsewhere": true, "before it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
			receipt, movers := mustSave(t, c, "pay Alice"), c.Voters[:2]
			if !readmitted {
				c.Voters[2].Stop()
			}
			for _, n := range movers {
				n.Stop()
				n.MarkDir += "-standby"
				n.Start()
				if readmitted {
					c.AwaitVoting()
					continue
				}
				n.AwaitOwnAlarm("voter_unproven")
				n.Stop() // After this restart its journal no longer names a write of the first host.
				n.Start()
				n.AwaitOwnAlarm("voter_unproven")
			}
			each(movers, (*testcluster.Node).Kill)
			for _, n := range movers {
				testkit.Must(t, os.RemoveAll(n.MarkDir))
				n.MarkDir = strings.TrimSuffix(n.MarkDir, "-standby")
				n.Start()
			}
			c.MustRun(resume("--no-witnesses", "--old-host-off", "--without", "c")...)
			mustSave(t, c, "pay Bob")
			each(movers, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}
