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
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const pack = archive.PackSize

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

func (h *history) retaining(fsys disk.FS, place string) Options {
	o := h.options(fsys)
	o.Archive, o.Retain = logtest.Must(archive.Open(place, h.Genesis)), 100<<10
	return o
}

// archived returns the place of an archive with all of the history's whole packs.
func (h *history) archived(t *testing.T) (place string) {
	place, results := t.TempDir(), make([][]byte, len(h.Entries))
	for i := range results {
		results[i] = resultOf(uint64(i))
	}
	a := logtest.Must(archive.Open(place, h.Genesis))
	logtest.Must(a.Save(t.Context(), archivetest.NewSource(h.Log, results), 0, h.Tree.Size()))
	return place
}

func removeObjects(t *testing.T, place, pattern string) {
	for _, name := range logtest.Must(filepath.Glob(filepath.Join(place, "*/packs/*", pattern))) {
		testkit.Must(t, os.Remove(name))
	}
}

// pruneTo drops what is surplus before an index, as retention does once the archive has it.
func pruneTo(s *Store, index uint64) error {
	index, err := s.Surplus(index)
	if err == nil {
		index, err = s.Prunable(index)
	}
	if err != nil {
		return err
	}
	return s.Prune(index)
}

// jump sets the log up to a block aside, for a snapshot.
func (h *history) jump(t *testing.T, s *Store, blocks int, to uint64) {
	for n := range blocks {
		testkit.Must(t, h.add(s, n))
	}
	s.Release(endless)
	testkit.Must(t, s.Install(h.anchor(to), h.Handovers))
}

var logPath = filepath.Join(testDir, logDir)

func TestRetentionKeepsRememberedIDsAndTheJournal(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(3*pack), disk.NewMem()
	s := open(t, h.retaining(fsys, h.archived(t)))
	for n, v := range h.verified {
		if n == 30 {
			s.Stage([]byte("an old vote"))
		}
		testkit.Must(t, s.Append(v, nil, resultsOf(v.Block())))
	}
	testkit.Must(t, pruneTo(s, s.Size()))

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
	t.Parallel()
	h, fsys := forgetfulHistory(6*pack), disk.NewMem()
	objects := h.archived(t)
	s := open(t, h.retaining(fsys, objects))
	old := Known{h.Entries[99].ID, 99, h.Entries[99].Leaf()}
	testkit.Must(t, errors.Join(s.Install(h.anchor(100), h.Handovers), s.AddIDs([]Known{old}, true)))
	h.fill(t, s)
	testkit.Must(t, pruneTo(s, s.Size()))
	if _, held := files(t, fsys, logPath); held > 700<<10 || s.Status().Written < 1200<<10 {
		t.Fatalf("%d bytes of log are held; %+v", held, s.Status())
	}
	s = open(t, h.options(fsys.Crash(nil)))
	if index, found, err := s.Lookup(old.ID); !found || index != old.Index || s.LacksIDs() {
		t.Fatalf("the id is at %d, %v: %v", index, found, err)
	}
}

func TestCrashAtEveryStepOfPruningAndInstalling(t *testing.T) {
	t.Parallel()
	h, fsys, random := forgetfulHistory(100), disk.NewMem(), rand.New(rand.NewPCG(7, 8))
	o := h.retaining(fsys, h.archived(t))
	o.SegmentSize, o.Voter = 256<<10, true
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
		if first := left.First(); first > 0 && first%pack == 0 { // A voter's roots are durable before its prune is.
			logtest.Must(left.PackRoots(t.Context(), roots.Subtree{}, int(first/pack)))
		}
		return nil
	})
	testkit.Must(t, errors.Join(pruneTo(s, size), s.Install(h.anchor(4*pack+7), h.Handovers)))
	if fsys.SetHook(nil); len(firsts) != 3 {
		t.Fatalf("the crashes left the log starting at %v", firsts)
	}
}

func TestDamageThatPeersHaveDroppedIsRepairedFromTheArchive(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	fsys, s := h.stopped(t)
	flip(t, s.log, slotOf(t, s, 10).bytes.at+30)
	flip(t, s.log, slotOf(t, s, pack+10).bytes.at+30)
	flip(t, s.tiles, tileOf(t, s, 0, pack/tileWidth).at)
	o := h.retaining(fsys, objects)
	o.Fetch = func(context.Context, uint64, uint64) ([]verify.Entry, error) { return nil, ErrPruned }
	s = open(t, o)
	h.check(t, s, 0)
	if testkit.Must(t, pruneTo(s, s.Size())); s.First() != 4*pack || s.Status().Repaired != 3 {
		t.Fatalf("%+v", s.Status())
	}
}

func TestTamperedArchiveIsNotServed(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, pruneTo(s, s.Size()))
	old, forged := h.Entries[77].Append(nil), h.Entries[77]
	forged.Attachment = []byte("memo 99")
	testkit.Must(t, filepath.WalkDir(objects, func(name string, e fs.DirEntry, err error) error {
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
	t.Parallel()
	h := forgetfulHistory(100)
	s := open(t, h.retaining(disk.NewMem(), h.archived(t)))
	h.fill(t, s)
	done := make(chan error)
	go func() {
		var err error
		for floor := uint64(pack); floor < s.Size(); floor += pack {
			err = errors.Join(err, pruneTo(s, floor))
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

func TestASmallDiskThatFillsHasACheckpointToPruneTo(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, voter := range []bool{false, true} { // A voter has no room for its roots then, and takes them from the archive afterwards.
		fsys := disk.NewMem()
		fsys.SetCapacity(3 << 20)
		o := h.retaining(fsys, h.archived(t))
		o.Voter = voter
		s := open(t, o)
		for n := 0; s.upkeep(true) == nil && n < len(h.verified); n++ {
			testkit.Must(t, h.add(s, n))
		}
		_, used := files(t, fsys, testDir)
		fsys.SetCapacity(used)
		s.Stage(make([]byte, 64<<10))
		testkit.WantError(t, s.Sync(), ErrFull)
		if testkit.Must(t, pruneTo(s, s.Size())); s.First() == 0 {
			t.Fatalf("%+v", s.Status())
		}
		if voter {
			logtest.Must(s.fillRoots(&roots.Filler{Files: s.rootFiles()}))
			logtest.Must(s.PackRoots(t.Context(), roots.Subtree{}, int(s.First()/pack)))
		}
	}
}

func TestRememberedIDsAreReadFromTheArchive(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	const base = 4*pack + 77
	testkit.Must(t, s.Install(h.anchor(base), h.Handovers))
	for _, oldest := range []int{0, pack - 1, 2*pack + 5, 4 * pack, base} {
		var want []Known
		for i, e := range h.Entries[:base] {
			if i >= oldest && e.Kind.FromClient() {
				want = append(want, Known{e.ID, uint64(i), e.Leaf()})
			}
		}
		if got, err := s.ArchivedIDs(t.Context(), h.Entries[oldest].ID.Time()-1); err != nil || !slices.Equal(got, want) {
			t.Fatalf("from %d: %d ids, want %d: %v", oldest, len(got), len(want), err)
		}
	}
}

func TestALogThatWasSetAsideIsSoundToAReaderAndALossToANode(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	o := h.options(disk.NewMem())
	h.jump(t, open(t, o), 30, 4*pack+7)
	o.Dir = filepath.Join(testDir, SetAsideDir, "1")
	for _, o.ReadOnly = range []bool{true, false} {
		s := open(t, o)
		if h.check(t, s, 0); s.Damaged() == o.ReadOnly || s.Size() < 2*pack {
			t.Fatalf("read only: %v; damaged: %v; %+v", o.ReadOnly, s.Damaged(), s.Status())
		}
	}
}

func TestADamagedHeadRaisesItsAlarmThoughThePartsAnswer(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, errors.Join(pruneTo(s, s.Size()), os.Truncate(logtest.Must(filepath.Glob(objects + "/*/packs/*/*.head"))[0], 100_000)))
	if _, err := s.Record(77); err != nil || !hasAlarm(o, "archive_damaged") {
		t.Fatalf("got %v, and alarms %v", err, o.Alarms.List())
	}
}
