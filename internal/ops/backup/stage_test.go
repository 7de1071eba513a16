package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// outgrown returns a stopped node whose log has grown since its backup.
func outgrown(t *testing.T) (*node, Manifest) {
	n := newNode(t)
	m := logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	return n, m
}

func TestARestoreAcrossClustersNamesBothAndMakesNoFile(t *testing.T) {
	t.Parallel()
	n, _ := outgrown(t)
	other := &node{Log: logtest.New("other"), t: t}
	fsys, root := disk.OS{}, t.TempDir() // Only a real lock makes a file.
	for name, text := range contents(n.fs, copied) {
		testkit.Must(t, errors.Join(fsys.MkdirAll(filepath.Dir(root+name)), disk.WriteFile(fsys, root+name, []byte(text))))
	}
	testkit.Must(t, errors.Join(other.open(fsys, root+"/other").Close(), fsys.Remove(root+"/other/"+store.LockName)))
	restore := func(cluster *node, data string, overwrite bool) error {
		_, err := Restore(t.Context(), root+copied, Target{FS: fsys, Data: root + data, Genesis: cluster.Genesis, Overwrite: overwrite}, nil)
		return err
	}
	before := contents(fsys, root)
	for _, err := range []error{
		restore(other, "/new", false), restore(other, "/other", false), restore(other, "/other", true), restore(n, "/other", true),
	} {
		if !errors.Is(err, verify.ErrCluster) || !strings.Contains(err.Error(), n.Genesis.ID().String()) || !strings.Contains(err.Error(), other.Genesis.ID().String()) {
			t.Errorf("the refusal does not name both clusters: %v", err)
		}
	}
	if !maps.Equal(contents(fsys, root), before) {
		t.Error("a refusal changed a folder")
	}
}

func TestARefusedRestoreLeavesNoStagedCopy(t *testing.T) {
	t.Parallel()
	n, m := outgrown(t)
	before, refusal := contents(n.fs, data), errors.New("a voter is down")
	for _, f := range m.Files {
		damaged, name := n.fs.Clone(), filepath.Join(copied, f.Name)
		testkit.Must(t, disk.WriteFile(damaged, name, bytes.Repeat([]byte{1}, max(1, int(f.Bytes)))))
		testkit.WantError(t, n.restore(Target{FS: damaged, Data: data, Overwrite: true}), ErrDamaged)
		if !maps.Equal(contents(damaged, data), before) {
			t.Errorf("a backup with a damaged %s changed the folder", f.Name)
		}
	}
	var killed *disk.Mem
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true, MayReplace: func(context.Context, verify.Membership) error {
		killed = n.fs.Crash(nil)
		return refusal
	}}), refusal)
	if !maps.Equal(contents(n.fs, data), before) {
		t.Error("a refusal changed the folder")
	}

	staging := filepath.Join(data, store.StagingDir)
	if staged := contents(killed, staging); len(staged) != len(m.Files) {
		t.Errorf("%d of %d files were copied during the check", len(staged), len(m.Files))
	}
	s := n.open(killed, data)
	if s.Size() != n.Tree.Size() || s.Restored() {
		t.Errorf("a killed restore cost the node its log: %+v", s.Status())
	}
	testkit.Must(t, s.Close())
	_, err := killed.List(staging)
	testkit.WantError(t, err, fs.ErrNotExist)
}

// cramped claims so much free room, and has none for a staged copy while the old log is there.
type cramped struct {
	disk.FS
	free uint64
}

func (c cramped) Space(string) (disk.Space, error) { return disk.Space{Free: c.free}, nil }

func (c cramped) OpenFile(name string, flag int) (disk.File, error) {
	if old, _ := c.List(data + "/log"); len(old) > 0 && strings.Contains(name, store.StagingDir+"/log") {
		return nil, syscall.ENOSPC
	}
	return c.FS.OpenFile(name, flag)
}

func TestARestoreNeedsNoRoomBesideTheOldLog(t *testing.T) {
	t.Parallel()
	for _, free := range []uint64{0, 1 << 40} {
		n, m := outgrown(t)
		testkit.Must(t, n.restore(Target{FS: cramped{n.fs, free}, Data: data, Overwrite: true}))
		n.expectRestored(n.fs.Crash(nil), data, m)
	}
}

func TestABackupThatChangesAfterItsCheckIsNotInstalled(t *testing.T) {
	t.Parallel()
	n, _ := outgrown(t)
	testkit.WantError(t, n.restore(Target{FS: cramped{n.fs, 0}, Data: data, Overwrite: true, MayReplace: func(context.Context, verify.Membership) error {
		return disk.Overwrite(n.fs, copied+"/log/0000000000000000.seg", []byte("damage"))
	}}), ErrDamaged)
	if _, err := store.Open(store.Options{FS: n.fs, Dir: data, Genesis: n.Genesis}); err == nil {
		t.Fatal("the node may start")
	}
}

// metered counts the bytes that are read from the backup's log.
type metered struct {
	disk.FS
	read atomic.Int64
}

type meteredFile struct {
	disk.File
	read *atomic.Int64
}

func (m *metered) OpenFile(name string, flag int) (disk.File, error) {
	f, err := m.FS.OpenFile(name, flag)
	if err != nil || filepath.Dir(name) != copied+"/log" {
		return f, err
	}
	return meteredFile{f, &m.read}, nil
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.read.Add(int64(n))
	return n, err
}

func TestABackupDoesNotReadItsLogBack(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	fsys := &metered{FS: n.fs}
	logtest.Must(Take(t.Context(), Source{fsys, data, n.Genesis, 0}, copied, nil))
	testkit.Must(t, CheckFiles(t.Context(), n.fs, copied))
	if read, size := fsys.read.Load(), logtest.Must(n.fs.List(copied + "/log"))[0].Size; read > size/2 {
		t.Errorf("it read %d of its %d bytes back", read, size)
	}
}
