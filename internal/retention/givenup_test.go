package retention

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// checkServed reads some entries, each with both of its proofs.
func (h *history) checkServed(t *testing.T, s node, indexes ...uint64) {
	t.Helper()
	for _, index := range indexes {
		r, err := s.Record(index)
		entries, entriesErr := s.ProveInclusion(store.EntryTree, index, s.Size())
		results, resultsErr := s.ProveInclusion(store.ResultTree, index, s.Size())
		if err = errors.Join(err, entriesErr, resultsErr); err != nil || r.Entry.Leaf() != h.Entries[index].Leaf() || string(r.Result) != string(resultOf(index)) ||
			!slices.Equal(entries, h.Tree.Inclusion(index, s.Size())) || !slices.Equal(results, h.results.Inclusion(index, s.Size())) {
			t.Fatalf("entry %d is not served: %v", index, err)
		}
	}
}

func TestALogThatStartsInsideAGivenUpPackPrunesOnAndServesItsPart(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100, 20)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		s := open(t, o)
		testkit.Must(t, s.Install(h.anchor(pack+700), h.Handovers))
		h.fill(t, s)
		testkit.Must(t, s.checkpoint())
		before := bytesIn(o.FS, testDir)
		objects.lose(t, "*04096.*")
		s.SetFloor(s.Size())
		testkit.Must(t, errors.Join(o.Archive.GiveUp(t.Context(), pack, 2*pack), retainAWhile(s), s.Close()))
		s = open(t, o)
		if kept := bytesIn(o.FS, testDir); s.First() < 4*pack || kept > before*2/3 {
			t.Fatalf("it starts at index %d, and keeps %d bytes of %d", s.First(), kept, before)
		}
		h.checkServed(t, s, 7, pack+700, pack+3001, 2*pack-1, 2*pack)
		_, err := s.Record(pack + 699)
		testkit.WantError(t, err, store.ErrPruned)
		wantVerdict(t, s, 4*pack, Keep, "set-aside/1")
	})
}

func TestALogThatWasSetAsideWithWrongResultsIsNotServed(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.fillTo(t, s, 20)
	testkit.Must(t, s.ReplaceResults(5, [][]byte{[]byte("wrong")}))
	h.jump(t, s, 20, 2*pack+7)
	objects.lose(t, "*00000.*")
	_, err := s.Record(5)
	testkit.WantError(t, err, store.ErrPruned)
	_, err = s.Root(store.ResultTree, 0, 6)
	testkit.WantError(t, err, store.ErrPruned)
}

func TestAVoterSavesEveryDamagedSealAgain(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		s.options.Voter = true
		seals := objects.objects(filepath.Join("seals", "*", "*"))
		for _, name := range seals {
			testkit.Must(t, os.Truncate(name, 100))
		}
		objects.lose(t, "*08192.*")
		testkit.Must(t, errors.Join(s.options.Archive.GiveUp(t.Context(), 2*pack, 3*pack), retainAWhile(s)))
		var sizes []uint64
		for sealed, err := range s.options.Archive.Seals(t.Context()) {
			sizes = append(sizes, logtest.Must(sealed, err).Anchor.Size())
		}
		if len(seals) < 2 || len(sizes) != len(seals)+1 || sizes[0] != 2*pack { // The one before the gap is new.
			t.Fatalf("%d seals were damaged, and these sizes are sealed: %v", len(seals), sizes)
		}
	})
}

func TestAThinLogThatALossHasStoppedHasRoomToSetItsPartAside(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(fsys, objects)
		o.Thin = true
		s := open(t, o)
		h.fill(t, s)
		testkit.Must(t, s.checkpoint())
		fsys.SetCapacity(bytesIn(fsys, testDir) * 2)
		objects.lose(t, "*00000.*")
		follow(s, 5*pack, true)
		for s.Ready() == nil && s.checkpoint() == nil && s.Sync() == nil {
			h.Fill(333)
			testkit.Must(t, h.add(s, len(h.Blocks)-1))
		}
		testkit.Must(t, o.Archive.GiveUp(t.Context(), 0, pack))
		if err := retainAWhile(s); s.First() < 4*pack || s.Ready() != nil {
			t.Fatalf("%+v: %v", s.Status(), err)
		}
	})
}
