package retention

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestWhatIsSpoiltBeforeItIsPrunedIsSavedAgain(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, pattern := range []string{"*04096.[0-9a-f]*", "*04096.head", "*16384.head"} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			spoilt := objects.objects("packs/*/" + pattern)[0]
			testkit.Must(t, os.Truncate(spoilt, 0))
			s.SetFloor(s.Size())
			if testkit.Must(t, retainAWhile(s)); s.First() != 4*pack || logtest.Must(os.Stat(spoilt)).Size() == 0 {
				t.Fatalf("with %s spoilt: %+v", pattern, s.Status())
			}
			h.check(t, s, 0)
		})
	}
}

func TestAFollowerDropsNothingOnAnOldFinding(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := h.keeping(t, "learner", objects)
		follow(s, 5*pack, false)
		origin := objects.objects("")[0]
		testkit.Must(t, os.Rename(origin, origin+".away"))
		if testkit.WantError(t, retainAWhile(s), archive.ErrUnlabelled); s.First() > 0 {
			t.Fatalf("it pruned into a bare mount point: %+v", s.Status())
		}
		testkit.Must(t, os.Rename(origin+".away", origin))
		testkit.Must(t, os.Remove(objects.objects("packs/*/*04096.[0-9a-f]*")[0]))
		if testkit.Must(t, retainAWhile(s)); s.First() != 4*pack {
			t.Fatalf("%+v", s.Status())
		}
		h.check(t, s, 0) // It has put its copy of the missing part back.
	})
}

func TestAFollowerDropsNoGoodCopyOfAChangedObject(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, setAside := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			edit(t, disk.OS{}, objects.objects("packs/*/*04096.[0-9a-f]*")[0], func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
			o := h.retaining(disk.NewMem(), readOnly{objects})
			s := open(t, o)
			if setAside {
				h.jump(t, s, 30, 4*pack+7)
			}
			h.fill(t, s)
			follow(s, 5*pack, false)
			s.reportArchive(retainAWhile(s), 2*archiveGrace)
			if kept := s.First() <= pack || setAside && len(setAsideIn(o.FS)) > 0; !kept || len(o.Alarms.List()) == 0 {
				t.Fatalf("with no right to write: %+v; %v", s.Status(), o.Alarms.List())
			}
			testkit.Must(t, s.Close())
			s = open(t, h.retaining(o.FS, objects))
			follow(s, 5*pack, false)
			if testkit.Must(t, retainAWhile(s)); s.First() < 4*pack {
				t.Fatalf("%+v", s.Status())
			}
			h.check(t, s, 0)
		})
	}
}

func TestAFollowerPrunesWithoutWriting(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := h.keeping(t, "learner", readOnly{objects})
	follow(s, 5*pack, false)
	if testkit.Must(t, retainAll(s)); s.First() != 4*pack {
		t.Fatalf("%+v", s.Status())
	}
}

func TestAKeeperNeedsNoRightToSealWhatOthersHaveSealedPast(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := h.keeping(t, "learner", readOnly{objects})
	s.SetFloor(3 * pack) // The voter has no seal of this size.
	if testkit.Must(t, retainAll(s)); s.First() != 3*pack {
		t.Fatalf("%+v", s.Status())
	}
}

func TestAFollowerThatWasThinPrunes(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("thin")}
	e := logtest.Entry(0)
	e.Attachment = make([]byte, 1000)
	h.Append(e)
	for len(h.Entries) < 5*pack {
		h.Fill(500)
	}
	h.catchUp()
	objects, _ := h.archived(t)
	s, first := open(t, h.retaining(disk.NewMem(), objects)), h.Blocks[0]
	first.Runs = []verify.Run{logtest.Must(verify.ParseRun(e.Thin().Append(nil)))}
	_, thin, err := verify.NewTrust(h.History()).Extend(first)
	testkit.Must(t, errors.Join(err, s.Append(thin, nil, resultsOf(first))))
	h.fill(t, s)
	follow(s, 5*pack, false)
	if testkit.Must(t, retainAll(s)); s.First() == 0 {
		t.Fatalf("%+v", s.Status())
	}
	h.check(t, s, 0)
}

func TestAKeepersOwnCheckOverridesALoggedDoubt(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	_, s := h.archived(t)
	s.UseArchive(Use{Archive: s.options.Archive, Keep: true, Known: true, Doubted: true})
	s.SetFloor(s.Size())
	if testkit.Must(t, retainAll(s)); s.First() != 4*pack {
		t.Fatalf("%+v", s.Status())
	}
}

func TestAFullFollowerComparesForItself(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	objects, _ := h.archived(t)
	s := open(t, h.retaining(fsys, objects))
	for n := range 40 {
		testkit.Must(t, h.add(s, n))
	}
	testkit.Must(t, s.checkpoint())
	follow(s, 0, true)
	if testkit.Must(t, retainAll(s)); s.First() > 0 {
		t.Fatalf("%+v", s.Status())
	}
	used := bytesIn(fsys, testDir)
	fsys.SetCapacity(used)
	h.fill(t, s)
	testkit.WantError(t, s.Sync(), store.ErrFull)
	testkit.Must(t, errors.Join(retainAll(s), s.Sync()))
	h.check(t, s, 0)
}

func TestASnapshotSetsTheOldLogAsideUntilTheArchiveHasIt(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, role := range []string{"no retention", "keeper", "follower"} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			fsys, aside := disk.NewMem(), filepath.Join(testDir, store.SetAsideDir, "1")
			o := h.retaining(fsys, objects)
			if role == "no retention" {
				o.Retain = 0
			}
			s := open(t, o)
			for n := range 30 {
				testkit.Must(t, h.add(s, n))
			}
			held, part := s.Size(), objects.objects("packs/*/*04096.[0-9a-f]*")[0]
			testkit.Must(t, errors.Join(os.Rename(part, objects.dir+"/away"), s.Install(h.anchor(4*pack+7), h.Handovers)))
			if h.fill(t, s); role == "follower" {
				follow(s, 5*pack, false)
			}
			objects.down.Store(true) // Or it would save the part again.
			_ = retainAWhile(s)
			objects.down.Store(false)
			old := h.options(fsys.Crash(nil))
			old.Dir = aside
			if kept := open(t, old); kept.Size() != held {
				t.Fatalf("%s: %d of %d entries are set aside", role, kept.Size(), held)
			} else {
				h.check(t, kept, 0)
			}
			use := s.archiveUse()
			s.UseArchive(Use{Archive: o.Archive, Known: true}) // as at a start
			testkit.Must(t, errors.Join(os.Rename(objects.dir+"/away", part), retainAWhile(s)))
			logtest.Must(fsys.List(aside))
			s.UseArchive(use)
			testkit.Must(t, retainAWhile(s))
			if left := len(logtest.Must(fsys.List(filepath.Dir(aside)))) > 0; left != (o.Retain == 0) {
				t.Fatalf("%s: the old log is still there: %v", role, left)
			}
		})
	}
}

func TestANewArchiveIsUsedOnceWhatWasLostIsGivenUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, lost := range []uint64{pack, 2 * pack, 3 * pack} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			s.SetFloor(lost)
			testkit.Must(t, errors.Join(retainAll(s), os.RemoveAll(objects.objects("")[0]), s.options.Archive.Label(t.Context())))
			s.SetFloor(s.Size())
			if testkit.WantError(t, retainAWhile(s), archive.ErrMissing); s.First() != lost {
				t.Fatalf("%+v", s.Status())
			}
			testkit.Must(t, errors.Join(s.options.Archive.GiveUp(t.Context(), 0, lost), retainAWhile(s), s.Close()))
			if s = open(t, h.retaining(s.options.FS, objects)); s.First() != 4*pack {
				t.Fatalf("%+v", s.Status())
			}
			h.check(t, s, lost)
			_, _, err := s.Lookup(h.Entries[7].ID)
			testkit.WantError(t, err, store.ErrPruned)
		})
	}
}

func TestAKeeperSavesItsPartOfWhatIsGivenUpWithoutAPrune(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		s.SetFloor(pack)
		a := s.options.Archive
		testkit.Must(t, errors.Join(retainAll(s), os.RemoveAll(objects.objects("")[0]), a.Label(t.Context()), a.GiveUp(t.Context(), 0, 5*pack), retainAWhile(s)))
		testkit.Must(t, a.CheckRange(t.Context(), pack, 5*pack))
		if found := s.Report(); found.GivenUpTo != 5*pack || s.First() != pack {
			t.Fatalf("%+v; %+v", found, s.Status())
		}
	})
}

func TestNoFollowerPrunesByRootsAlone(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, thin := range []bool{false, true} {
		objects, _ := h.archived(t)
		testkit.Must(t, os.Truncate(objects.objects("packs/*/*04096.[0-9a-f]*")[0], 1)) // Only its bytes show that.
		o := h.retaining(disk.NewMem(), readOnly{objects})
		o.Thin = thin
		s := open(t, o)
		h.fill(t, s)
		follow(s, 5*pack, false)
		if err := retainAll(s); s.First() > pack || err == nil {
			t.Fatalf("thin %v: %+v; %v", thin, s.Status(), err)
		}
	}
}
