package store

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// largePages is a disk whose cache holds each file as one page. As Linux does, it evicts only whole pages.
type largePages struct{ disk.FS }

type largePage struct{ disk.File }

func (l largePages) OpenFile(name string, flag int) (disk.File, error) {
	f, err := l.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return largePage{f}, nil
}

func (f largePage) Evict(offset, length int64) {
	if offset == 0 && (length == 0 || length >= logtest.Must(f.Size())) {
		f.File.Evict(0, 0)
	}
}

// rot changes a byte on the disk, and leaves the cache as it was.
func rot(t *testing.T, fsys *disk.Mem, in *stream, at Position) {
	t.Helper()
	f, offset, good := logtest.Must(fsys.OpenFile(in.name(at-at%in.length), os.O_RDWR)), int64(at%in.length), []byte{0}
	defer f.Close()
	logtest.Must(f.ReadAt(good, offset))
	logtest.Must(f.WriteAt([]byte{^good[0]}, offset))
	testkit.Must(t, f.Sync())
	logtest.Must(f.WriteAt(good, offset))
	fsys.SetHook(func(disk.Op, string) error { return syscall.EIO })
	defer fsys.SetHook(nil)
	testkit.WantError(t, f.Sync(), syscall.EIO)
}

func rereadAll(t *testing.T, s *Store) (err error) {
	t.Helper()
	for next := uint64(0); err == nil && next < s.Size(); {
		_, next, err = s.Reread(t.Context(), next, s.Size())
	}
	return err
}

func TestRereadingFindsDamageThatTheCacheHides(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, _ := h.stopped(t)
	synctest.Test(t, func(t *testing.T) {
		alone := fsys.Clone()
		s := open(t, h.options(largePages{alone}))
		rot(t, alone, s.log, slotOf(t, s, 256).bytes.at+20)
		if rereadAll(t, s) == nil {
			t.Error("a log that cannot be mended passes for sound")
		}

		o := h.options(largePages{fsys})
		o.Fetch = h.fetch
		s = open(t, o)
		for _, index := range []uint64{0, 255, 600} {
			rot(t, fsys, s.log, slotOf(t, s, index).bytes.at+20)
		}
		testkit.Must(t, rereadAll(t, s))
		h.checkFeed(t, open(t, h.options(fsys.Crash(nil))), 1)
	})
}

func TestRereadingTakesUnwrittenEntriesForSound(t *testing.T) {
	t.Parallel()
	h := newHistory(300, 30)
	synctest.Test(t, func(t *testing.T) {
		o := h.options(disk.NewMem())
		s := open(t, o)
		for n := range h.Blocks {
			testkit.Must(t, h.add(s, n))
		}
		if p := s.log.progress(); p.written == p.end {
			t.Fatal("all is written")
		}
		if err := rereadAll(t, s); err != nil || len(o.Alarms.List()) > 0 {
			t.Fatal(err, o.Alarms.List())
		}
	})
}
