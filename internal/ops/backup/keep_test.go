package backup

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestALogThatCannotBeComparedIsKeptThroughAnyCrash(t *testing.T) {
	t.Parallel()
	n, other := forked(t)
	to := n.bringBackup(other)
	for _, name := range []string{"checkpoint.1", "checkpoint.2", "log/0000000000000000.seg"} { // The histories part behind this.
		testkit.Must(t, n.fs.Remove(filepath.Join(data, name)))
	}
	testkit.Must(t, n.fs.SyncDir(data))
	testkit.Must(t, n.fs.SyncDir(data+"/log"))
	old := map[string][]byte{}
	for _, f := range logtest.Must(listFiles(n.fs, data)) {
		if filepath.Dir(f.Name) == "log" {
			old[f.Name] = logtest.Must(disk.ReadFile(n.fs, filepath.Join(data, f.Name)))
		}
	}
	if len(old) == 0 {
		t.Fatal("nothing follows the damage")
	}
	mustHaveKept := func(fsys disk.FS) {
		for name, want := range old {
			if got, err := disk.ReadFile(fsys, filepath.Join(data, store.SetAsideDir, "1", name)); !bytes.Equal(got, want) {
				t.Errorf("%s is not kept: %v", name, err)
			}
		}
	}
	var crashing sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	n.fs.SetHook(func(op disk.Op, _ string) error {
		crashing.Lock()
		defer crashing.Unlock()
		if op == disk.OpRename && !t.Failed() {
			again := to
			again.FS = n.fs.Crash(random)
			if err := n.restore(again); err != nil {
				t.Error(err)
			}
			mustHaveKept(again.FS)
		}
		return nil
	})
	testkit.Must(t, n.restore(to))
	n.fs.SetHook(nil)
	mustHaveKept(n.fs)

	testkit.Must(t, n.restore(to))
	if folders := logtest.Must(n.fs.List(filepath.Join(data, store.SetAsideDir))); len(folders) != 1 {
		t.Errorf("a sound log is kept too: %v", folders)
	}
}
