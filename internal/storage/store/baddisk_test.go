package store

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// badPage is a disk with one page of one file that cannot be read, nor written in part, until it is written whole or cut off.
type badPage struct {
	disk.FS
	name   string
	offset int64
	healed *atomic.Bool
}

type badPageFile struct {
	disk.File
	page badPage
}

func withBadPage(fsys disk.FS, in *stream, at Position) badPage {
	return badPage{fsys, in.name(at - at%in.length), int64(at%in.length) &^ int64(os.Getpagesize()-1), new(atomic.Bool)}
}

func (b badPage) OpenFile(name string, flag int) (disk.File, error) {
	f, err := b.FS.OpenFile(name, flag)
	if err != nil || name != b.name {
		return f, err
	}
	return badPageFile{f, b}, nil
}

func (b badPage) meets(offset int64, length int) bool {
	return !b.healed.Load() && offset < b.offset+int64(os.Getpagesize()) && offset+int64(length) > b.offset
}

func (f badPageFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.page.meets(offset, len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f badPageFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset <= f.page.offset && offset+int64(len(p)) >= f.page.offset+int64(os.Getpagesize()) {
		f.page.healed.Store(true)
	} else if f.page.meets(offset, len(p)) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}

func (f badPageFile) Truncate(size int64) error {
	f.page.healed.CompareAndSwap(false, size <= f.page.offset)
	return f.File.Truncate(size)
}

// withUnsyncedTail returns a killed node's folder, whose last three pages were written and never synced, and where those start.
func (h *history) withUnsyncedTail(t *testing.T, boot byte) (*disk.Mem, *Store, Position) {
	fsys := disk.NewMem()
	o := h.options(fsys)
	o.Boot[0], o.SegmentSize = boot, 1<<20
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	tail := s.Stage(make([]byte, 3*os.Getpagesize()))
	s.Stage([]byte("what follows"))
	testkit.Must(t, s.log.flush())
	return fsys.Clone(), s, tail
}

func TestAnUnreadableTailIsCutOnlyWhereTheHeadIsExact(t *testing.T) {
	t.Parallel()
	h := newHistory(100, 10)
	fsys, s, tail := h.withUnsyncedTail(t, 1)
	o := h.options(withBadPage(fsys, s.log, tail+Position(os.Getpagesize())))
	o.Boot[0] = 2
	_, err := Open(o)
	testkit.WantError(t, err, syscall.EIO)
	o.Boot[0] = 1
	if s = open(t, o); s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
	}
}

func TestWhatIsCutOffAfterAPowerCutIsKept(t *testing.T) {
	t.Parallel()
	h := newHistory(100, 10)
	for _, boot := range []byte{1, 2} {
		fsys, s, tail := h.withUnsyncedTail(t, 1)
		edit(t, fsys, s.log.name(0), func(data []byte) []byte { data[tail] ^= 1; return data })
		o := h.options(fsys)
		o.Boot[0] = boot
		damaged := open(t, o).Damaged()
		kept, _ := disk.ReadFile(fsys, filepath.Join(testDir, SetAsideDir, "1", logDir, filepath.Base(s.log.name(0))))
		if damaged || bytes.Contains(kept, []byte("what follows")) != (boot == 2) {
			t.Errorf("in boot %d, %d bytes are kept; damaged: %v", boot, len(kept), damaged)
		}
	}
}

// copying is a full disk on which no write finds room until the spare file has shrunk.
type copying struct{ *disk.Mem }

func (copying) Space(string) (disk.Space, error) {
	return disk.Space{Free: 1 << 30, Total: 1 << 30, CopyOnWrite: true}, nil
}

func TestAStartSpendsTheSpareFileWhereOverwritingTakesRoom(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(100, 10), disk.NewMem()
	s := open(t, h.options(copying{fsys}))
	h.fill(t, s)
	s.keepSpare()
	testkit.Must(t, s.Close())
	var spent atomic.Bool
	fsys.SetHook(func(op disk.Op, name string) error {
		if filepath.Base(name) == spareName && op == disk.OpSync {
			spent.Store(true)
		} else if op == disk.OpWrite && !spent.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	h.check(t, open(t, h.options(fsys)), 0)
}

func TestAStartNeedsNoInodeForTheIndex(t *testing.T) {
	t.Parallel()
	h, fsys := &history{Log: logtest.New("inodes")}, disk.NewMem()
	h.Fill(2 * tileWidth)
	h.catchUp()
	o := h.options(fsys)
	o.SegmentSize = 1 << 30
	s := open(t, o)
	testkit.Must(t, s.checkpoint())
	fsys.SetHook(func(_ disk.Op, name string) error {
		if strings.Contains(name, indexDir+"/") {
			return syscall.ENOSPC
		}
		return nil
	})
	results := make([][]byte, 2*tileWidth)
	for i := range results {
		results[i] = make([]byte, maxUnwritten/tileWidth)
	}
	testkit.Must(t, errors.Join(s.Append(h.verified[0], nil, results), s.Sync()))
	_ = s.Close() // It has no room for a checkpoint.
	if s = open(t, o); s.Size() != h.Tree.Size() {
		t.Fatalf("%+v", s.Status())
	}
}

func TestTheCacheKeepsFewLargeTiles(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("large")}
	h.Fill(6 * tileWidth)
	h.catchUp()
	o := h.options(disk.NewMem())
	o.SegmentSize = 1 << 20
	s, results := open(t, o), make([][]byte, 6*tileWidth)
	for i := range results {
		results[i] = make([]byte, largeTile/tileWidth)
	}
	testkit.Must(t, s.Append(h.verified[0], nil, results))
	for index := uint64(0); index < s.Size(); index += tileWidth {
		logtest.Must(s.Result(index))
		if n := index / tileWidth; s.cache.newest[n].Load() != nil || s.cache.read[n].Load() != nil {
			t.Fatalf("tile %d has a place of its own", n)
		}
	}
}

func TestReadsOfADamagedEntryShareOneRepairAndEndWithTheNode(t *testing.T) {
	h := newHistory(900, 30)
	fsys, s := h.stopped(t)
	flip(t, s.log, slotOf(t, s, 300).bytes.at+20)
	synctest.Test(t, func(t *testing.T) {
		o := h.options(fsys)
		o.Fetch = func(ctx context.Context, _, _ uint64) ([]verify.Entry, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		s := open(t, o)
		read := func() time.Duration {
			began := time.Now()
			var readers sync.WaitGroup
			for range 20 {
				readers.Go(func() {
					if _, err := s.Record(300); !errors.Is(err, ErrDamaged) {
						t.Error(err)
					}
				})
			}
			readers.Wait()
			return time.Since(began)
		}
		if took := read(); took > fetchAttempts*fetchTimeout {
			t.Errorf("the reads took %v", took)
		}
		time.AfterFunc(time.Second, s.StopFetching)
		if took := read(); took > time.Second {
			t.Errorf("the reads outlasted the stop by %v", took-time.Second)
		}
	})
}

func TestAFolderReservedForAnotherClusterIsLeftAlone(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(0, 0), disk.NewMem()
	testkit.Must(t, errors.Join(fsys.MkdirAll(testDir), Reserve(fsys, testDir, logtest.New("other").Genesis.ID())))
	_, err := Open(h.options(fsys))
	testkit.WantError(t, err, verify.ErrCluster)
	testkit.WantError(t, CheckOwner(fsys, testDir, h.Genesis), verify.ErrCluster)
	_, err = disk.ReadFile(fsys, filepath.Join(testDir, LockName))
	testkit.WantError(t, err, fs.ErrNotExist)
}
