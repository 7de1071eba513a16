//go:build knownbugs

package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAFolderThatAStoppedNodeHasLeftBehindIsNotBackedUp(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	n, moved := c.Learners[0], filepath.Join(t.TempDir(), "data")
	n.Stop()
	testkit.Must(t, os.CopyFS(moved, os.DirFS(n.DataDir)))
	n.Start("--data", moved)
	c.StartLoad().Finish(n)
	n.Stop()
	if out := c.Run("backup", filepath.Join(t.TempDir(), "monday"), "--config", n.Dir); out.Code == 0 {
		knownbugs.Show(t, "the old folder was backed up: %s", out.Stdout)
	}
}
