package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// prunedPastAHighTile returns a stopped folder whose log starts inside a block, with a full tile of level 1.
func prunedPastAHighTile(t *testing.T, segmentSize uint64) (h *history, fsys *disk.Mem, first uint64) {
	h, fsys = &history{Log: logtest.New("reindex")}, disk.NewMem()
	for len(h.Entries) < 17*pack {
		h.Tail.Forgotten = max(0, logtest.Start+int64(len(h.Entries)-3*pack))
		h.Fill(777)
	}
	h.catchUp()
	o := h.retaining(fsys, h.archived(t))
	o.SegmentSize = segmentSize
	s := open(t, o)
	h.fill(t, s)
	wrong := [][]byte{[]byte("x"), []byte("y")}
	testkit.Must(t, errors.Join(s.ReplaceResults(15*pack-1, wrong), s.ReplaceResults(15*pack-1, [][]byte{resultOf(15*pack - 1), resultOf(15 * pack)})))
	s.Release(s.Stage([]byte("vote")))
	testkit.Must(t, errors.Join(pruneTo(s, 15*pack), s.Close()))
	return h, fsys, 15 * pack
}

func (h *history) checkReindexed(t *testing.T, fsys disk.FS, first uint64) *Store {
	t.Helper()
	o := h.options(fsys)
	s := open(t, o)
	if s.First() != first || s.Size() != h.Tree.Size() || s.Damaged() || len(o.Alarms.List()) > 0 || !slices.Equal(journalOf(t, s), []string{"vote"}) {
		t.Fatalf("%+v; damaged: %v; %v", s.Status(), s.Damaged(), o.Alarms.List())
	}
	h.check(t, s, first)
	return s
}

func TestAPrunedStoreStartsWithoutAnyOneIndexFile(t *testing.T) {
	t.Parallel()
	h, fsys, first := prunedPastAHighTile(t, 1<<20)
	names, _ := files(t, fsys, filepath.Join(testDir, indexDir))
	for _, name := range names {
		left := fsys.Clone()
		testkit.Must(t, left.Remove(name))
		s := h.checkReindexed(t, left, first)
		remembered := h.Entries[first-1].ID
		if _, found, err := s.Lookup(remembered); !found && (!s.LacksIDs() || !errors.Is(err, ErrPruned)) {
			t.Fatalf("without %s a remembered id is denied: %v", name, err)
		}
		h.checkReindexed(t, left.Crash(nil), first)
	}
}

func TestCrashWhileAPrunedStoreRebuildsItsIndex(t *testing.T) {
	t.Parallel()
	h, fsys, first := prunedPastAHighTile(t, 16<<10) // so small that the first block's start is dropped
	testkit.Must(t, disk.RemoveAll(fsys, filepath.Join(testDir, indexDir)))
	random := rand.New(rand.NewPCG(9, 10))
	fsys.SetHook(func(_ disk.Op, name string) error {
		if filepath.Dir(name) == testDir || random.IntN(100) == 0 {
			t.Run("crash", func(t *testing.T) { h.checkReindexed(t, fsys.Crash(random), first) }) // Or all the copies stay in memory.
		}
		return nil
	})
	h.checkReindexed(t, fsys, first)
	fsys.SetHook(nil)
}
