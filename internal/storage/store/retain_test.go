package store

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const pack = archive.PackSize

var errDown = errors.New("the archive is down")

// flaky is an archive's folder that can be taken down.
type flaky struct {
	bucket.Bucket
	dir   string
	down  atomic.Bool
	local bool // one node cannot label it
}

func (f *flaky) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	if f.down.Load() {
		return false, errDown
	}
	return f.Bucket.Holds(ctx, name, data)
}

func (f *flaky) Remote() bool { return !f.local }

func newBucket(t *testing.T) *flaky {
	dir := t.TempDir()
	return &flaky{Bucket: logtest.Must(bucket.Open(dir)), dir: dir}
}

// forgetfulHistory has five packs and a bit, and forgets ids that are more than window entries old.
func forgetfulHistory(window int) *history {
	h := &history{Log: logtest.New("retain")}
	for len(h.Entries) < 5*pack+300 {
		h.Tail.Forgotten = max(0, logtest.Start+int64(len(h.Entries)-window))
		if h.Fill(333); len(h.Blocks) == 5 {
			h.Readmit(1)
		}
	}
	h.catchUp()
	return h
}

func (h *history) retaining(fsys disk.FS, objects bucket.Bucket) Options {
	o := h.options(fsys)
	o.Archive, o.Retain = logtest.Must(archive.New(objects, h.Genesis)), 100<<10
	return o
}

func retainAll(s *Store) error {
	for {
		if more, err := s.retain(); !more {
			return err
		}
	}
}

func TestOldEntriesMoveToTheArchiveAndAreStillAnswered(t *testing.T) {
	h, fsys, objects := forgetfulHistory(100), disk.NewMem(), newBucket(t)
	s := open(t, h.retaining(fsys, objects))
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	_, before := files(t, fsys, logPath)
	for _, step := range []struct{ floor, first uint64 }{{0, 0}, {2*pack - 1, pack}, {s.Size(), 4 * pack}} {
		s.SetFloor(step.floor)
		if testkit.Must(t, retainAll(s)); s.First() != step.first {
			t.Fatalf("with the floor at %d the log starts at %d, want %d", step.floor, s.First(), step.first)
		}
		h.check(t, s, 0)
	}
	if _, after := files(t, fsys, logPath); after > before/3 || s.Status().Archived != 5*pack {
		t.Fatalf("the log went from %d to %d bytes; %+v", before, after, s.Status())
	}
	_, err := s.Read(0, 1)
	testkit.WantError(t, err, ErrPruned)
	s = open(t, h.retaining(fsys.Crash(nil), objects))
	if h.check(t, s, 0); s.Damaged() || len(s.Handovers()) != 1 || s.LacksIDs() {
		t.Fatalf("damaged: %v, with %d handovers", s.Damaged(), len(s.Handovers()))
	}
}

var logPath = filepath.Join(testDir, logDir)

func TestRetentionKeepsRememberedIDsAndTheJournal(t *testing.T) {
	h, fsys := forgetfulHistory(3*pack), disk.NewMem()
	s := open(t, h.retaining(fsys, newBucket(t)))
	for n, v := range h.verified {
		if n == 30 {
			s.Stage([]byte("an old vote"))
		}
		testkit.Must(t, s.Append(v, nil, resultsOf(v.Block())))
	}
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))

	s = open(t, h.options(fsys.Crash(nil))) // With no archive to fall back on.
	next := uint64(h.Tail.Forgotten - logtest.Start + 1)
	testkit.Must(t, s.IDsAfter(h.Tail.Forgotten, func(k Known) error {
		if leaf, err := s.Leaf(next); k != (Known{h.Entries[next].ID, next, leaf}) || leaf != h.Entries[next].Leaf() {
			t.Fatalf("got %+v at index %d: %v", k, next, err)
		}
		next++
		return nil
	}))
	if journal := journalOf(t, s); next != s.Size() || s.First() != 4*pack || !slices.Equal(journal, []string{"an old vote"}) {
		t.Fatalf("ids end at %d; journal %q; %+v", next, journal, s.Status())
	}
}

func TestAddedIDsDoNotHoldTheLogAfterThemBack(t *testing.T) {
	h, fsys, objects := forgetfulHistory(6*pack), disk.NewMem(), newBucket(t)
	peer, s := open(t, h.retaining(disk.NewMem(), objects)), open(t, h.retaining(fsys, objects))
	old := Known{h.Entries[99].ID, 99, h.Entries[99].Leaf()}
	testkit.Must(t, errors.Join(s.Install(h.anchor(100), h.Handovers), s.AddIDs([]Known{old}, true)))
	for _, s := range []*Store{peer, s} {
		h.fill(t, s)
		s.SetFloor(s.Size())
		testkit.Must(t, retainAll(s))
	}
	if _, held := files(t, fsys, logPath); held > 700<<10 || s.Status().Written < 1200<<10 {
		t.Fatalf("%d bytes of log are held; %+v", held, s.Status())
	}
	s = open(t, h.options(fsys.Crash(nil)))
	if index, found, err := s.Lookup(old.ID); !found || index != old.Index || s.LacksIDs() {
		t.Fatalf("the id is at %d, %v: %v", index, found, err)
	}
}

func TestNothingIsDroppedWhileTheArchiveIsDown(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	objects.down.Store(true)
	synctest.Test(t, func(t *testing.T) {
		o := h.retaining(disk.NewMem(), objects)
		o.manual = false
		s := open(t, o)
		h.fill(t, s)
		s.SetFloor(s.Size())
		if time.Sleep(5 * time.Second); s.First() != 0 || !hasAlarm(o, "archive_failing") {
			t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
		}
		objects.down.Store(false)
		if time.Sleep(5 * time.Second); s.First() != 4*pack || hasAlarm(o, "archive_failing") {
			t.Fatalf("%+v; %v", s.Status(), o.Alarms.List())
		}
	})
}

func TestRetentionFreesAFullDisk(t *testing.T) {
	h, fsys := forgetfulHistory(100), disk.NewMem()
	s := open(t, h.retaining(fsys, newBucket(t)))
	for n := range 40 {
		testkit.Must(t, h.add(s, n))
	}
	testkit.Must(t, s.checkpoint())
	_, used := files(t, fsys, testDir)
	fsys.SetCapacity(used)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), ErrFull)
	s.SetFloor(s.Size())
	testkit.Must(t, errors.Join(retainAll(s), s.Sync()))
	h.check(t, s, 0)
}

func TestCrashAtEveryStepOfPruningAndInstalling(t *testing.T) {
	h, fsys, random := forgetfulHistory(100), disk.NewMem(), rand.New(rand.NewPCG(7, 8))
	o := h.retaining(fsys, newBucket(t))
	o.SegmentSize = 256 << 10
	s := open(t, o)
	for n := range 40 {
		testkit.Must(t, h.add(s, n))
	}
	testkit.Must(t, s.Sync())
	size, firsts := s.Size(), map[uint64]bool{}
	fsys.SetHook(func(op disk.Op, name string) error {
		left := open(t, h.options(fsys.Crash(random)))
		if firsts[left.First()] = true; left.Damaged() || left.Size() < size {
			t.Fatalf("before %s of %s: %+v", op, name, left.Status())
		}
		h.check(t, left, left.First())
		return nil
	})
	s.SetFloor(size)
	testkit.Must(t, errors.Join(retainAll(s), s.Install(h.anchor(4*pack+7), h.Handovers)))
	if fsys.SetHook(nil); len(firsts) != 3 {
		t.Fatalf("the crashes left the log starting at %v", firsts)
	}
}

func TestThinAndInstalledNodesWaitForOthersToArchive(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	thinOptions := h.retaining(disk.NewMem(), objects)
	thinOptions.Thin = true
	thin, installed, full := open(t, thinOptions), open(t, h.retaining(disk.NewMem(), objects)), open(t, h.retaining(disk.NewMem(), objects))
	testkit.Must(t, installed.Install(h.anchor(pack+100), h.Handovers))
	for _, s := range []*Store{thin, installed, full} {
		h.fill(t, s)
		s.SetFloor(s.Size())
	}
	for _, s := range []*Store{thin, installed} {
		if testkit.WantError(t, retainAll(s), archive.ErrMissing); s.First() > pack+100 {
			t.Fatalf("dropped entries that no archive has: %+v", s.Status())
		}
	}
	for _, s := range []*Store{full, thin, installed} {
		if testkit.Must(t, retainAll(s)); s.First() != 4*pack {
			t.Fatalf("%+v", s.Status())
		}
		h.check(t, s, 0)
	}
}

func TestDamageThatPeersHaveDroppedIsRepairedFromTheArchive(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	peer := open(t, h.retaining(disk.NewMem(), objects))
	h.fill(t, peer)
	peer.SetFloor(peer.Size())
	testkit.Must(t, retainAll(peer))

	fsys, s := h.stopped(t)
	flip(t, s.log, slotOf(t, s, 10).bytes.at+30)
	flip(t, s.log, slotOf(t, s, pack+10).bytes.at+30)
	flip(t, s.tiles, tileOf(t, s, 0, pack/tileWidth).at)
	o := h.retaining(fsys, objects)
	o.Fetch = func(context.Context, uint64, uint64) ([]verify.Entry, error) { return nil, ErrPruned }
	s = open(t, o)
	s.SetFloor(s.Size())
	if testkit.Must(t, retainAll(s)); s.First() != 4*pack || s.Status().Repaired != 3 {
		t.Fatalf("%+v", s.Status())
	}
}

func TestTamperedArchiveIsNotServed(t *testing.T) {
	h, objects := forgetfulHistory(100), newBucket(t)
	o := h.retaining(disk.NewMem(), objects)
	s := open(t, o)
	h.fill(t, s)
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))
	old, forged := h.Entries[77].Append(nil), h.Entries[77]
	forged.Attachment = []byte("memo 99")
	testkit.Must(t, filepath.WalkDir(objects.dir, func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		return os.WriteFile(name, bytes.ReplaceAll(logtest.Must(os.ReadFile(name)), old, forged.Append(nil)), 0o600)
	}))
	if _, err := s.Record(77); !errors.Is(err, archive.ErrDamaged) || !hasAlarm(o, "archive_damaged") {
		t.Fatalf("got %v, and alarms %v", err, o.Alarms.List())
	}
}

func TestReadsGoOnWhileRetentionDropsTheirData(t *testing.T) {
	h := forgetfulHistory(100)
	s := open(t, h.retaining(disk.NewMem(), newBucket(t)))
	h.fill(t, s)
	done := make(chan error)
	go func() {
		var err error
		for floor := uint64(pack); floor < s.Size(); floor += pack {
			s.SetFloor(floor)
			err = errors.Join(err, retainAll(s))
		}
		done <- err
	}()
	for {
		index := s.First() + 5
		if r, err := s.Record(index); err != nil || r.Entry.ID != h.Entries[index].ID {
			t.Errorf("entry %d: %v", index, err)
		}
		select {
		case err := <-done:
			testkit.Must(t, err)
			return
		default:
		}
	}
}
