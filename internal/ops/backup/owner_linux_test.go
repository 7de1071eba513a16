package backup_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tally/internal/storage/store"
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

func TestARefusedRestoreGivesAwayOnlyWhatItHasMade(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this takes root")
	}
	c := testcluster.New(t, testcluster.Options{})
	const user = 61234
	dir, foreign, own := c.Voters[0].Dir, t.TempDir(), t.TempDir()
	log, fresh := filepath.Join(foreign, "log"), filepath.Join(t.TempDir(), "tally", "data")
	testkit.Must(t, errors.Join(os.Chown(filepath.Join(dir, "credential.pem"), user, user), os.Chown(own, user, user), os.Mkdir(log, 0o700)))
	for _, data := range []string{foreign, own, fresh} {
		if out := c.Run("restore", t.TempDir(), "--config", dir, "--data", data); out.Code == 0 {
			t.Fatalf("restore says %+v", out)
		}
	}
	for name, want := range map[string]uint32{foreign: 0, log: 0, fresh: user, filepath.Dir(fresh): user, filepath.Join(fresh, "..", ".."): 0,
		filepath.Join(fresh, store.LockName): user, filepath.Join(own, store.LockName): user} {
		if got := logtest.Must(os.Stat(name)).Sys().(*syscall.Stat_t).Uid; got != want {
			t.Errorf("%s belongs to user %d, want %d", name, got, want)
		}
	}
}
