package store

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAStartThatRunsOutOfRoomDoesNotSplitWhatItSetsAside(t *testing.T) {
	t.Parallel()
	h := newHistory(2700, 9)
	fsys, s := h.stopped(t)
	for _, name := range checkpointNames {
		testkit.Must(t, fsys.Remove(s.path(name)))
	}
	files := len(logtest.Must(fsys.List(s.log.dir)))
	edit(t, fsys, s.log.name(0), func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
	fsys.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpCreate && strings.Contains(name, SetAsideDir) && strings.HasPrefix(filepath.Base(name), headName) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := Open(h.options(fsys))
	testkit.WantError(t, err, syscall.ENOSPC)
	fsys.SetHook(nil)
	open(t, h.options(fsys))
	folders := logtest.Must(fsys.List(s.path(SetAsideDir)))
	if kept := logtest.Must(fsys.List(filepath.Join(s.path(SetAsideDir), "1", logDir))); len(folders) != 1 || len(kept) != files || files < 2 {
		t.Fatalf("the first of %d folders has %d of %d files", len(folders), len(kept), files)
	}
}
