//go:build slow

package releases

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

func TestOneUpgradedVoterAddsTheRootsToAnArchiveThatTheLastReleaseGoesOnUsing(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	r := startReleased(t, testprogram.Release5, testcluster.Options{Args: []string{"--archive", place, "--retain", "1MiB"}})
	r.run("archive", "init", place)
	r.Prune(2*archive.PackSize, r.nodes()...)
	upgraded := r.Voters[0]
	r.stop(syscall.SIGTERM, upgraded)
	upgraded.Start()
	upgraded.AwaitReady()
	r.Prune(upgraded.Status().GetVerifiedIndex(), r.nodes()...)
	r.Await(func() error {
		heads, roots := logtest.Must(filepath.Glob(place+"/*/packs/*/*.head")), logtest.Must(filepath.Glob(place+"/*/roots/*/*"))
		if len(roots) != len(heads) {
			return fmt.Errorf("%d of %d packs have their roots", len(roots), len(heads))
		}
		return nil
	})
	r.run("entry", "1", "--node", r.Voters[1].Address)
	r.run("audit", place)
}
