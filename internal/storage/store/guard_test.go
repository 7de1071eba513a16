package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestNoSyncSucceedsOnceTheFolderHasChanged(t *testing.T) {
	t.Parallel()
	newest := func(s *Store) string { return s.log.name(0) }
	for name, change := range map[string]func(s *Store, older string) error{
		"removed": func(s *Store, _ string) error { return os.RemoveAll(s.options.Dir) },
		"swapped": func(s *Store, older string) error {
			return errors.Join(os.Rename(s.options.Dir, older+".moved"), os.Rename(older, s.options.Dir))
		},
		"its newest file removed": func(s *Store, _ string) error { return os.Remove(newest(s)) },
		"its newest file overwritten": func(s *Store, older string) error {
			return os.WriteFile(newest(s), logtest.Must(os.ReadFile(filepath.Join(older, logDir, filepath.Base(newest(s))))), 0o600)
		},
		"its head removed": func(s *Store, _ string) error { return os.Remove(s.path(headName)) },
	} {
		t.Run(name, func(t *testing.T) {
			o, older := newHistory(0, 0).options(disk.OS{}), filepath.Join(t.TempDir(), "older")
			o.Dir = filepath.Join(t.TempDir(), "data")
			s := open(t, o)
			s.Stage([]byte("first"))
			testkit.Must(t, errors.Join(s.Sync(), os.CopyFS(older, os.DirFS(o.Dir))))
			s.Stage([]byte("second"))
			testkit.Must(t, errors.Join(s.Sync(), change(s, older)))
			s.Stage([]byte("third"))
			testkit.WantError(t, s.Sync(), disk.ErrReplaced)
			<-s.Failed()
		})
	}
}

func TestAnIdleStoreMendsOrStopsWhenAnyFileIsRemoved(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 30)
	stopped, _ := h.stopped(t)
	names, _ := files(t, stopped, testDir)
	for _, name := range names {
		synctest.Test(t, func(t *testing.T) {
			fsys := stopped.Clone()
			o := h.options(fsys)
			o.Manual, o.Fetch = false, h.fetch
			s := open(t, o)
			time.Sleep(time.Minute) // past the first scrub
			testkit.Must(t, fsys.Remove(name))
			time.Sleep(3 * time.Second)
			if mustStop := filepath.Base(name) == headName || strings.Contains(name, indexDir); mustStop {
				testkit.WantError(t, s.Err(), disk.ErrReplaced)
				return
			}
			testkit.Must(t, s.Err())
			logtest.Must(disk.ReadFile(fsys, name))
			h.check(t, open(t, h.options(fsys.Crash(nil))), 0)
		})
	}
}

func TestAStoreStopsWhenAFileThatItsNextStartNeedsIsRemoved(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(900, 30), disk.NewMem()
	s := open(t, h.options(fsys))
	testkit.Must(t, s.checkpoint())
	h.fill(t, s)
	testkit.Must(t, errors.Join(s.Sync(), fsys.Remove(s.log.name(s.log.length))))
	_, err := newGuard().check(s)
	testkit.WantError(t, err, disk.ErrReplaced)
}

// noInodes is a disk with room for bytes, and none for another file.
type noInodes struct{ *disk.Mem }

func (noInodes) Space(string) (disk.Space, error) {
	return disk.Space{Free: 1 << 40, Total: 1 << 40, TotalInodes: 1000}, nil
}

func TestTheAlarmsOfAFullDiskNameTheInodes(t *testing.T) {
	t.Parallel()
	o := newHistory(0, 0).options(noInodes{disk.NewMem()})
	new(spaceWatch).check(open(t, o), ErrFull, noon)
	alarms := o.Alarms.List()
	if len(alarms) != 2 || !strings.Contains(alarms[0].Detail, "inodes") || !strings.Contains(alarms[1].Detail, "inodes") {
		t.Fatal(alarms)
	}
}
