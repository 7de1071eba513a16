package oldcluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestAVoterOnAnotherVotersPrunedFolderIsNotReadyWhileTheArchiveIsAway(t *testing.T) {
	c := startOld(t, 0)
	a, b, was := c.Voters[0], c.Voters[1], c.Voters[0].DataDir+".was"
	c.Prune(1, c.Voters...)
	a.Stop()
	b.Stop()
	c.takeArchiveAway(t)
	keys := filepath.Join(a.DataDir, "keys")
	testkit.Must(t, errors.Join(os.Rename(a.DataDir, was), os.CopyFS(a.DataDir, os.DirFS(b.DataDir)), os.RemoveAll(keys), os.Rename(filepath.Join(was, "keys"), keys)))
	b.Start(c.retaining...)
	a.Start(c.retaining...)
	c.awaitUnbacked(t, a)
}

// awaitUnbacked waits until a voter votes, and demands that it is not ready.
func (c *old) awaitUnbacked(t *testing.T, a *testcluster.Node) {
	c.Await(func() error {
		if why := a.Status().GetNotReady(); why == "" {
			t.Error("it counts as back, though it has not seen the archive")
		} else if !strings.Contains(why, "last copy") {
			return fmt.Errorf("it says %q", why)
		}
		return nil
	})
}
