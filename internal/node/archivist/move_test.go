package archivist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestARunningClusterMovesItsArchive(t *testing.T) {
	t.Parallel()
	from, to := t.TempDir(), t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", from, "--retain", "1MiB"}})
	c.MustRun("archive", "init", from)
	c.Prune(archive.PackSize, c.Voters...)
	c.MustRun("archive", "move", from, to, "--keep")
	copied := c.Voters[0].Status().GetVerifiedIndex()
	c.Prune(copied+archive.PackSize, c.Voters...) // These packs are now only in the old place.
	for _, n := range c.Voters {
		n.Stop()
		n.Start("--archive", to)
		c.AwaitVoting()
	}
	if out := c.MustRun("archive", "move", from, to); !strings.Contains(out, "no longer the archive") || len(logtest.Must(filepath.Glob(from+"/*/packs"))) > 0 {
		t.Errorf("the move says %q", out)
	}
	c.Prune(c.Voters[0].Status().GetVerifiedIndex(), c.Voters...)
	for _, index := range []uint64{1, copied} {
		logtest.Must(c.Client("admin").Entry(c.Context(), index, client.Freshness{}))
	}
	c.MustRun("audit", to)
	c.MustFail(1, []string{"archive", "move", t.TempDir(), to}, "no label")
}

func TestAnArchiveWithNoLabelIsNotSound(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", place, "--retain", "1MiB"}})
	c.MustRun("archive", "init", place)
	c.Prune(archive.PackSize, c.Voters...)
	c.MustRun("audit", place)
	testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(place + "/*/label"))[0]))
	if out := c.Run("audit", place); out.Code != 7 || !strings.Contains(out.Stderr, "no label") {
		t.Errorf("the audit gives %+v", out)
	}
}
