package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"tally/internal/credentials/pki"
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

func folderOnDisk(t *testing.T) string {
	onDisk, err := os.MkdirTemp("/var/tmp", "tally") // The test's own folder may be in memory.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(onDisk) })
	return onDisk
}

func TestCredentialFilesAreDurableBeforeARunningNodeTakesThem(t *testing.T) {
	t.Parallel()
	onDisk, voter := folderOnDisk(t), testcluster.New(t, testcluster.Options{}).Voters[0]
	paths := []string{filepath.Join(onDisk, config.CredentialFile), filepath.Join(onDisk, pki.CAFile)}
	send := func(ending string) {
		for _, path := range paths {
			text := logtest.Must(os.ReadFile(filepath.Join(voter.Dir, filepath.Base(path))))
			testkit.Must(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, append(text, ending...), 0o600)))
		}
	}
	send("")
	credentials := logtest.Must(pki.Load(paths[0], paths[1]))
	if send("\n"); !slices.ContainsFunc(paths, isDirty) {
		t.Skip("this kernel or file system does not show what is unwritten")
	}
	testkit.Must(t, credentials.Reload())
	if slices.ContainsFunc(paths, isDirty) {
		t.Error("a file in force is not on the disk")
	}
}

func TestSettingsThatWereJustCopiedAreDurableBeforeANodeAnswers(t *testing.T) {
	t.Parallel()
	onDisk := folderOnDisk(t)
	c := testcluster.New(t, testcluster.Options{})
	for _, n := range []*testcluster.Node{c.Notaries[0], c.Voters[0]} {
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
