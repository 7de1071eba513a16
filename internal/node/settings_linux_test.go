package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func isDirty(path string) bool {
	f := logtest.Must(os.Open(path))
	defer f.Close()
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty > 0
}

func TestSettingsThatWereJustCopiedAreDurableBeforeANodeAnswers(t *testing.T) {
	t.Parallel()
	onDisk, err := os.MkdirTemp("/var/tmp", "tally") // The test's own folder may be in memory.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(onDisk) })
	c := testcluster.New(t, testcluster.Options{Notaries: true})
	for _, n := range []*testcluster.Node{c.Voters[0], c.Notaries[0]} {
		var copies []string
		for _, name := range []string{config.NodeFile, config.GenesisFile, config.CredentialFile, "ca.pem"} {
			from, to := filepath.Join(n.Dir, name), filepath.Join(onDisk, n.Name+name)
			testkit.Must(t, errors.Join(os.WriteFile(to, logtest.Must(os.ReadFile(from)), 0o600), os.Remove(from), os.Symlink(to, from)))
			if copies = append(copies, to); !isDirty(to) {
				t.Skip("this kernel or file system does not show what is unwritten")
			}
		}
		n.Start()
		n.Status()
		for _, path := range copies {
			if isDirty(path) {
				t.Errorf("%s is not on the disk", path)
			}
		}
	}
}
