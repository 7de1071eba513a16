package backup_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestWhatRootRestoresBelongsToTheNodesUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this takes root")
	}
	c := testcluster.Start(t, testcluster.Options{})
	const user = 61234
	taken, data := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.MustRun("backup", taken, "--config", c.Voters[0].Dir)
	testkit.Must(t, os.Chown(data, user, user))
	c.MustRun("restore", taken, "--config", c.Voters[0].Dir, "--data", data)
	testkit.Must(t, filepath.WalkDir(data, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && logtest.Must(entry.Info()).Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is root's", name)
		}
		return err
	}))
}
