package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestMemBehavesLikeOS(t *testing.T) {
	for name, fsys := range map[string]disk.FS{"os": disk.OS{}, "mem": disk.NewMem()} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "a")
			file := filepath.Join(dir, "file")
			expect := func(err, want error) {
				t.Helper()
				if !errors.Is(err, want) {
					t.Fatalf("got %v, want %v", err, want)
				}
			}
			expect(disk.WriteFile(fsys, file, nil), fs.ErrNotExist)
			testkit.Must(t, fsys.MkdirAll(filepath.Join(dir, "b")))
			testkit.Must(t, disk.WriteFile(fsys, file, []byte("hello")))
			_, err := fsys.OpenFile(file, os.O_RDWR|os.O_CREATE|os.O_EXCL)
			expect(err, fs.ErrExist)

			f := logtest.Must(fsys.OpenFile(file, os.O_RDWR))
			testkit.Must(t, f.Truncate(2))
			logtest.Must(f.WriteAt([]byte("y"), 4))
			f.WriteOut(0, 5)
			f.Evict(0, 0)
			testkit.Must(t, errors.Join(f.Sync(), f.Close()))
			if got := logtest.Must(disk.ReadFile(fsys, file)); string(got) != "he\x00\x00y" {
				t.Fatalf("read %q", got)
			}
			if list := logtest.Must(fsys.List(dir)); len(list) != 2 || !list[0].IsDir || list[1] != (disk.Info{Name: "file", Size: 5}) {
				t.Fatalf("listed %v", list)
			}

			lock := logtest.Must(fsys.Lock(file))
			_, err = fsys.Lock(file)
			expect(err, disk.ErrLocked)
			testkit.Must(t, errors.Join(lock.Close(), logtest.Must(fsys.Lock(file)).Close()))

			expect(fsys.Remove(dir), syscall.ENOTEMPTY)
			testkit.Must(t, errors.Join(disk.RemoveAll(fsys, dir), disk.RemoveAll(fsys, dir)))
			_, err = fsys.List(dir)
			expect(err, fs.ErrNotExist)
		})
	}
}

func TestCrashKeepsWhatIsSyncedAndReplaysFromASeed(t *testing.T) {
	m := disk.NewMem()
	synced, unsynced := bytes.Repeat([]byte{1}, 700), bytes.Repeat([]byte{2}, 4000)
	testkit.Must(t, disk.WriteFile(m, "/log", synced))
	logtest.Must(logtest.Must(m.OpenFile("/log", os.O_RDWR)).WriteAt(unsynced, 700))
	testkit.Must(t, logtest.Must(disk.Create(m, "/unnamed")).Sync())

	if list := logtest.Must(m.Crash(nil).List("/")); !slices.Equal(list, []disk.Info{{Name: "log", Size: 700}}) {
		t.Fatalf("what is durable is %v", list)
	}
	holes := 0
	for seed := range uint64(50) {
		left := logtest.Must(disk.ReadFile(m.Crash(rand.New(rand.NewPCG(seed, 0))), "/log"))
		if again := logtest.Must(disk.ReadFile(m.Crash(rand.New(rand.NewPCG(seed, 0))), "/log")); !bytes.Equal(left, again) || !bytes.HasPrefix(left, synced) {
			t.Fatalf("seed %d lost synced bytes, or gave two results", seed)
		}
		if bytes.Contains(left, []byte{0, 2}) {
			holes++
		}
	}
	if holes == 0 {
		t.Fatal("no crash kept a later sector and lost an earlier one")
	}
}

func TestFailedSyncLeavesBytesOnlyInTheCache(t *testing.T) {
	m := disk.NewMem()
	testkit.Must(t, disk.WriteFile(m, "/log", []byte("old")))
	f := logtest.Must(m.OpenFile("/log", os.O_RDWR))
	logtest.Must(f.WriteAt([]byte("new"), 0))
	m.SetHook(func(disk.Op, string) error { return syscall.EIO })
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	m.SetHook(nil)
	testkit.Must(t, f.Sync())
	cached, durable := logtest.Must(disk.ReadFile(m.Clone(), "/log")), logtest.Must(disk.ReadFile(m.Crash(nil), "/log"))
	f.Evict(0, 0)
	if evicted := logtest.Must(disk.ReadFile(m, "/log")); string(cached) != "new" || string(durable) != "old" || string(evicted) != "old" {
		t.Fatalf("cached %q, durable %q, after eviction %q", cached, durable, evicted)
	}
}

func TestWriteFileIsAtomic(t *testing.T) {
	m, random := disk.NewMem(), rand.New(rand.NewPCG(1, 1))
	old, replacement := bytes.Repeat([]byte{1}, 2000), bytes.Repeat([]byte{2}, 3000)
	testkit.Must(t, disk.WriteFile(m, "/file", old))
	m.SetCapacity(4000)
	if err := disk.WriteFile(m, "/file", replacement); !disk.IsFull(err) || logtest.Must(m.Space("/")).Free != 2000 {
		t.Fatalf("on a full disk: %v, leaving %+v", err, logtest.Must(m.Space("/")))
	}
	m.SetCapacity(5000)
	m.SetHook(func(op disk.Op, _ string) error {
		for range 20 {
			if left := logtest.Must(disk.ReadFile(m.Crash(random), "/file")); !bytes.Equal(left, old) && !bytes.Equal(left, replacement) {
				t.Fatalf("a crash before the %s left a mixture", op)
			}
		}
		return nil
	})
	testkit.Must(t, disk.WriteFile(m, "/file", replacement))
	if !bytes.Equal(logtest.Must(disk.ReadFile(m.Crash(nil), "/file")), replacement) {
		t.Fatal("the file is not durable")
	}
}
