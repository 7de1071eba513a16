//go:build knownbugs

package oldcluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestNoDiskIsReleasedInAMoveByHandOfWhichItsNodeHasNoNote(t *testing.T) {
	c, next := startOld(t, 0), t.TempDir()
	c.beginMove(next)
	a := c.Voters[0]
	a.Stop()
	testkit.Must(t, errors.Join(
		os.RemoveAll(filepath.Join(next, c.Genesis.ID().String(), "arrivals")), // cp leaves no mark.
		os.Remove(filepath.Join(a.DataDir, "archive-former")),
		os.Rename(c.archive, filepath.Join(a.DataDir, "exported"))))
	if out := c.Run("release", "--config", a.Dir, "--timeout", "60s"); out.Code == 0 {
		knownbugs.Show(t, "the folder has the last copy of some packs, and release says %s", out.Stdout)
	}
}

func TestADeadVotersDiskIsKeptWhileAllThreeVotersLieInMemory(t *testing.T) {
	c, onDisk := startInMemory(t)
	c.Voters[0].Kill()
	c.MustRun("replace", "a", "--with", onDisk.Address, "--timeout", "60s")
	onDisk.Kill()
	next := c.AddNode("e", pki.Voter)
	next.Start()
	if out := c.MustRun("replace", "a", "--with", next.Address, "--timeout", "60s"); !strings.Contains(out, "keep its disk") {
		knownbugs.Show(t, "no other voter has a disk, and replace says %s", out)
	}
}
