package retention

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// loseRoots leaves a node and its archive as if an earlier release had saved and pruned the log.
func loseRoots(t *testing.T, objects *flaky, s node) {
	testkit.Must(t, os.RemoveAll(objects.objects("roots")[0]))
	loseOwnRoots(t, s)
}

func loseOwnRoots(t *testing.T, s node) {
	files := store.RootFiles(s.options.FS, testDir)
	for _, f := range logtest.Must(files.FS.List(files.Dir)) {
		if roots.IsFile(f.Name) {
			testkit.Must(t, files.FS.Remove(filepath.Join(files.Dir, f.Name)))
		}
	}
}

// goBackTo leaves an archive with its first packs and no seals, and returns what it has lost of the others.
func (f *flaky) goBackTo(t *testing.T, packs uint64) map[string][]byte {
	lost := map[string][]byte{}
	for _, name := range f.objects("packs/*/*") {
		if packOf(name) >= packs {
			lost[name] = logtest.Must(os.ReadFile(name))
			testkit.Must(t, os.Remove(name))
		}
	}
	for _, seal := range f.objects("seals/*/*") {
		testkit.Must(t, os.Remove(seal))
	}
	return lost
}

func (f *flaky) losePacks(t *testing.T, packs ...uint64) {
	for _, name := range f.objects("packs/*/*") {
		if slices.Contains(packs, packOf(name)) {
			testkit.Must(t, os.Remove(name))
		}
	}
}

func packOf(name string) (n uint64) {
	_, _ = fmt.Sscanf(filepath.Base(name), "%d.", &n)
	return n / pack
}

// restarted returns a node that keeps the archive, and has none of it in memory.
func (h *history) restarted(t *testing.T, s node, objects *flaky) node {
	testkit.Must(t, s.Close())
	s = open(t, h.retaining(s.options.FS, objects))
	s.SetAgreed(s.Size())
	s.UseArchive(Use{Archive: s.options.Archive, Keep: true, Known: true})
	return s
}

// wantSavingButNoPruning lets a node work on an archive that lacks packs before its log.
func wantSavingButNoPruning(t *testing.T, s node, alarm string) {
	t.Helper()
	first, a := s.First(), s.options.Archive
	s.SetFloor(s.Size())
	s.reportArchive(retainAWhile(s), 2*archiveGrace)
	testkit.Must(t, a.CheckRange(t.Context(), packEnd(first), 5*pack))
	if sealed := logtest.Must(a.Newest(t.Context())).Anchor.Size(); sealed != 5*pack || s.First() != first {
		t.Fatalf("%d entries are sealed, and the log's start has gone from %d to %d", sealed, first, s.First())
	}
	if alarms := s.options.Alarms.List(); len(alarms) != 1 || alarms[0].Code != alarm || strings.Contains(fmt.Sprint(alarms), "saves no later packs") {
		t.Fatalf("its alarms are %v", alarms)
	}
}

func TestAnArchiveThatHasLostItsEndGetsTheLaterPacks(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, c := range []struct{ left, pruned uint64 }{{1, 2}, {0, 1}, {0, 4}, {1, 4}, {2, 3}, {3, 4}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			s.SetFloor(c.pruned * pack)
			testkit.Must(t, retainAll(s))
			lost := objects.goBackTo(t, c.left)
			if s = h.restarted(t, s, objects); s.First() != c.pruned*pack {
				t.Fatalf("with %+v, the log starts at %d", c, s.First())
			}
			wantSavingButNoPruning(t, s, alarmArchiveIncomplete)
			for name, data := range lost {
				if packOf(name) < c.pruned {
					testkit.Must(t, os.WriteFile(name, data, 0o600))
				} else if !bytes.Equal(data, logtest.Must(os.ReadFile(name))) {
					t.Errorf("with %+v, %s is not as it was", c, name)
				}
			}
			if s.reportArchive(retainAWhile(s), 2*archiveGrace); s.First() < 4*pack || len(s.options.Alarms.List()) > 0 {
				t.Fatalf("with %+v and the packs back, the log starts at %d, and the alarms are %v", c, s.First(), s.options.Alarms.List())
			}
			h.check(t, s, 0)
		})
	}
}

func TestALogThatStartsInsideTheLostEndSavesItsWholePacksAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		testkit.Must(t, s.Install(h.anchor(pack+7), h.Handovers))
		h.fill(t, s)
		testkit.Must(t, s.checkpoint())
		lost := objects.goBackTo(t, 1)
		s = h.restarted(t, s, objects)
		if wantSavingButNoPruning(t, s, alarmArchiveFailing); s.Archived() > pack+7 {
			t.Fatalf("it counts %d entries as archived", s.Archived())
		}
		for name, data := range lost {
			if packOf(name) == 1 {
				testkit.Must(t, os.WriteFile(name, data, 0o600))
			}
		}
		inspectAll := func() {
			a := logtest.Must(archive.New(objects, h.Genesis))
			for n := range uint64(5) {
				testkit.Must(t, a.Inspect(t.Context(), h.anchor(5*pack), n, func([]archive.Record) error { return nil }))
			}
		}
		inspectAll() // The node did not know the ids of that pack, so its heads are not the first ones.
		if testkit.Must(t, retainAWhile(s)); s.First() < 4*pack {
			t.Fatalf("with the pack back, the log starts at %d", s.First())
		}
		inspectAll()
		h.check(t, s, 0)
	})
}

func TestNoPackIsSavedAfterTheLostEndOfAnotherHistory(t *testing.T) {
	t.Parallel()
	h, other := forgetfulHistory(100), &history{Log: logtest.New("retain")}
	other.Append(logtest.Entry(1 << 20))
	other.Fill(pack)
	other.catchUp()
	synctest.Test(t, func(t *testing.T) {
		_, s := losesItsEnd(t, h)
		theirs, _ := other.archived(t)
		before := len(theirs.objects("packs/*/*"))
		s = h.restarted(t, s, theirs)
		s.reportArchive(retainAWhile(s), 0)
		if names, alarms := theirs.objects("packs/*/*"), fmt.Sprint(s.options.Alarms.List()); len(names) != before || !strings.Contains(alarms, "saves no later packs") {
			t.Fatalf("the objects are %v, and the alarms %s", names, alarms)
		}
	})
}

func TestALostEndThatIsGivenUpAfterLaterPacksWereSavedIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("late")}
	for range 5 {
		h.Tail.Time += 2 * h.Genesis.HorizonMS
		h.Fill(pack)
	}
	h.catchUp()
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		testkit.Must(t, s.Prune(logtest.Must(s.Prunable(2*pack))))
		objects.goBackTo(t, 0)
		s = h.restarted(t, s, objects)
		wantSavingButNoPruning(t, s, alarmArchiveIncomplete)
		testkit.Must(t, errors.Join(s.options.Archive.GiveUp(t.Context(), 0, 2*pack), retainAWhile(s)))
		if from, proved, err := s.options.Archive.IDsFrom(t.Context(), h.anchor(5*pack), h.Tail.Time-h.Genesis.HorizonMS); err != nil || !proved || from < 2*pack {
			t.Fatalf("the ids start at %d, proved: %v: %v", from, proved, err)
		}
	})
}

func TestARunningNodeSavesItsPartOfALossThatBeginsBeforeItsLog(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for name, lost := range map[string][]uint64{"the end": {1, 2, 3, 4}, "the middle": {0, 1, 2, 3}, "two runs": {0, 3}, "all but its first": {1, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				objects, s := h.archived(t)
				s.SetFloor(2 * pack)
				testkit.Must(t, retainAll(s))
				objects.losePacks(t, lost...)
				wantSavingButNoPruning(t, s, alarmArchiveIncomplete)
			})
		})
	}
}

func TestARunningNodeThatCannotSaveItsPartOfALossKeepsItsPlace(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		s.SetFloor(2 * pack)
		testkit.Must(t, retainAll(s))
		loseRoots(t, objects, s)
		s = h.restarted(t, s, objects)
		testkit.Must(t, retainAll(s))
		objects.losePacks(t, 0, 1, 2, 3)
		if err := retainAWhile(s); !errors.Is(err, archive.ErrMissing) || s.Archived() != 5*pack {
			t.Fatalf("it would save on from %d: %v", s.Archived(), err)
		}
	})
}
