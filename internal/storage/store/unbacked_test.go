package store

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAVoterIsUnbackedUntilTheArchiveHasWhatOthersHoldBeforeItsSnapshot(t *testing.T) {
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, holder := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Voter, o.HasKeys = true, true
		s := open(t, o)
		s.Stage([]byte("a stamp"))
		testkit.Must(t, errors.Join(os.RemoveAll(objects.objects("")[0]), s.Install(h.anchor(3*pack+7), h.Handovers)))
		expect := func(when string, unbacked bool) {
			t.Helper()
			testkit.Must(t, s.Close())
			s = open(t, o)
			s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, HeldFrom: new(holder.First()), AsOf: s.Size()})
			if err := retainAWhile(s); s.Unbacked() != unbacked {
				t.Fatalf("%s, Unbacked is %v: %v", when, !unbacked, err)
			}
		}
		expect("with no label", true)
		testkit.Must(t, o.Archive.Label(t.Context()))
		expect("with no packs", true)
		testkit.Must(t, o.Archive.GiveUp(t.Context(), 0, 4*pack))
		expect("before the other voter has saved what was given up", true)
		testkit.Must(t, retainAWhile(holder))
		expect("after that", false)
		testkit.Must(t, os.RemoveAll(objects.objects("")[0]))
		expect("at a later loss", false)
	})
}

func TestAVoterWaitsForNothingThatNobodyHolds(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	o.Voter = true
	s := open(t, o)
	objects.lose(t, "*")
	testkit.Must(t, errors.Join(s.Install(h.anchor(3*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), 0, 4*pack)))
	s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, HeldFrom: new(uint64(3*pack + 1)), AsOf: s.Size()})
	if err := retainAll(s); s.Unbacked() {
		t.Fatalf("it still waits: %v", err)
	}
}

func TestAVoterIsUnbackedUntilOthersHaveSavedAGivenUpRangeThatEndsBeforeItsSnapshot(t *testing.T) {
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, holder := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Voter = true
		s := open(t, o)
		objects.lose(t, "*04096.*") // The range is wider than the loss.
		testkit.Must(t, errors.Join(s.Install(h.anchor(4*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), 0, 3*pack)))
		s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, HeldFrom: new(uint64(7)), AsOf: s.Size()})
		if err := retainAWhile(s); !s.Unbacked() {
			t.Fatalf("it does not wait: %v", err)
		}
		if err := errors.Join(retainAWhile(holder), retainAWhile(s)); s.Unbacked() {
			t.Fatalf("it still waits: %v", err)
		}
	})
}

func TestAVoterIsUnbackedWhileAnotherMissesObjectsOrItsFactsAreOld(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	o.Voter = true
	s := open(t, o)
	testkit.Must(t, s.Install(h.anchor(4*pack+7), h.Handovers))
	for i, use := range []ArchiveUse{{AsOf: pack}, {AsOf: s.Size(), Doubted: true}, {AsOf: s.Size()}} {
		use.Archive, use.Keep, use.Known = o.Archive, true, true
		s.UseArchive(use)
		if err := retainAll(s); s.Unbacked() != (i < 2) {
			t.Fatalf("with %+v, Unbacked is %v: %v", use, s.Unbacked(), err)
		}
	}
}

func TestAVoterThatIsRestoredFromAPrunedBackupIsUnbacked(t *testing.T) {
	h := forgetfulHistory(100)
	for _, floor := range []uint64{0, 2 * pack} {
		_, s := h.archived(t)
		s.SetFloor(floor)
		testkit.Must(t, errors.Join(retainAll(s), s.MarkRestored(), s.Close()))
		o := s.options
		o.Voter, o.HasKeys = true, true
		if s = open(t, o); s.Unbacked() != (floor > 0) {
			t.Errorf("from index %d, Unbacked is %v", s.First(), s.Unbacked())
		}
	}
}

func TestAVoterOnAPrunedFolderThatWasNotItsOwnIsUnbacked(t *testing.T) {
	h := forgetfulHistory(100)
	for _, c := range []struct {
		floor         uint64
		own, unbacked bool
	}{{0, false, false}, {2 * pack, true, false}, {2 * pack, false, true}} {
		_, s := h.archived(t)
		s.SetFloor(c.floor)
		testkit.Must(t, retainAll(s))
		o := s.options
		o.Voter = true
		for _, o.HasKeys = range []bool{c.own, true} { // The first start makes the keys.
			testkit.Must(t, s.Close())
			if s = open(t, o); s.Unbacked() != c.unbacked {
				t.Errorf("%+v: with HasKeys %v, Unbacked is %v", c, o.HasKeys, s.Unbacked())
			}
		}
	}
}

// Under rules 1 no voter logs where its log starts, or that it misses objects.
func TestAWipedVoterWaitsForWhatWasGivenUpUnderTheFirstRules(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	o.Voter = true
	s := open(t, o)
	objects.lose(t, "*04096.*")
	testkit.Must(t, errors.Join(s.Install(h.anchor(4*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), pack, 2*pack)))
	for _, others := range []struct {
		from     uint64
		silence  error
		unbacked bool
	}{{3 * pack, errors.New("no answer"), true}, {pack, nil, true}, {pack + 1, nil, false}} {
		ask := func(context.Context) (uint64, error) { return others.from, others.silence }
		s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, AsOf: s.Size(), AskHeldFrom: ask})
		if err := retainAll(s); s.Unbacked() != others.unbacked {
			t.Fatalf("with %+v, Unbacked is %v: %v", others, s.Unbacked(), err)
		}
	}
}

func TestAWipedVoterWaitsForWhatAnotherHasSetAside(t *testing.T) {
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		holder, o := open(t, h.retaining(disk.NewMem(), objects)), h.retaining(disk.NewMem(), objects)
		h.jump(t, holder, 30, 4*pack+7)
		h.fill(t, holder)
		o.Voter = true
		s := open(t, o)
		objects.lose(t, "*00000.*")
		testkit.Must(t, errors.Join(s.Install(h.anchor(4*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), 0, pack)))
		s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, AsOf: s.Size(), HeldFrom: new(holder.First()), HeldAside: logtest.Must(holder.SetAside())})
		if err := retainAWhile(s); !s.Unbacked() {
			t.Fatalf("it does not wait: %v", err)
		}
		if err := errors.Join(retainAWhile(holder), retainAWhile(s)); s.Unbacked() {
			t.Fatalf("it still waits: %v", err)
		}
	})
}

func TestAVoterIsUnbackedOnAnotherNodesPrunedLogBesideItsOwnKeys(t *testing.T) {
	h := forgetfulHistory(100)
	for _, last := range []string{"a", "learner-1"} {
		_, s := h.archived(t)
		s.SetFloor(2 * pack)
		testkit.Must(t, errors.Join(retainAll(s), s.Close()))
		o := s.options
		o.Node = last
		s = open(t, o)
		testkit.Must(t, errors.Join(s.Claim(), s.Close()))
		o.Node, o.Voter, o.HasKeys = "refused", true, true
		s = open(t, o)
		o.Node = "a"
		for range 2 {
			testkit.Must(t, s.Close())
			s = open(t, o)
			if testkit.Must(t, s.Claim()); s.Unbacked() != (last != "a") {
				t.Errorf("after %s, Unbacked is %v", last, s.Unbacked())
			}
		}
		testkit.Must(t, errors.Join(s.confirmBacked(ArchiveUse{AsOf: s.Size()}, s.First()), s.Close()))
		if s = open(t, o); s.Claim() != nil || s.Unbacked() {
			t.Errorf("after %s, the log has not become the voter's own", last)
		}
	}
}

func TestAVoterAsksWhereTheLogsStartIfOneHasNotLoggedThat(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	o := h.retaining(disk.NewMem(), objects)
	o.Voter = true
	s := open(t, o)
	objects.lose(t, "*04096.*")
	testkit.Must(t, errors.Join(s.Install(h.anchor(4*pack+7), h.Handovers), o.Archive.GiveUp(t.Context(), pack, 2*pack)))
	for _, from := range []uint64{0, 2 * pack} {
		ask := func(context.Context) (uint64, error) { return from, nil }
		s.UseArchive(ArchiveUse{Archive: o.Archive, Keep: true, Known: true, AsOf: s.Size(), HeldFrom: new(uint64(3 * pack)), StartUnlogged: true, AskHeldFrom: ask})
		if err := retainAll(s); s.Unbacked() != (from == 0) {
			t.Fatalf("beside a log from index %d, Unbacked is %v: %v", from, s.Unbacked(), err)
		}
	}
}

func TestAVoterLooksInAnArchiveThatOnlyItsFolderNames(t *testing.T) {
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o, origin := h.retaining(disk.NewMem(), objects), objects.objects("")[0]
		o.Voter, o.Retain = true, 0
		s := open(t, o)
		testkit.Must(t, errors.Join(s.Install(h.anchor(5*pack+7), h.Handovers), os.Remove(origin+"/label"), os.Rename(origin, origin+".away"))) // The second release wrote no label.
		s.UseArchive(ArchiveUse{Archive: o.Archive, AsOf: s.Size()})
		if err := retainAWhile(s); !s.Unbacked() {
			t.Fatalf("it does not wait: %v", err)
		}
		testkit.Must(t, os.Rename(origin+".away", origin))
		if err := retainAWhile(s); s.Unbacked() {
			t.Fatalf("it still waits: %v", err)
		}
	})
}

func TestAVoterIsUnbackedOnAnEarlierReleasesLearnersPrunedLogBesideItsOwnKeys(t *testing.T) {
	h := forgetfulHistory(100)
	for _, c := range []struct{ voters, named bool }{{false, false}, {false, true}, {true, false}} {
		_, s := h.archived(t)
		s.SetFloor(2 * pack)
		if !c.voters {
			s.Release(endless) // A learner has no journal.
		}
		testkit.Must(t, errors.Join(retainAll(s), s.Close()))
		o := s.options
		o.Node, o.Voter, o.HasKeys = "voter", true, true
		if c.named { // The copy has left the voter's file in place.
			testkit.Must(t, disk.WriteFile(o.FS, s.path(holderName), []byte(o.Node)))
		}
		for range 2 { // A voter writes to its journal, and may stop before its claim.
			if s = open(t, o); s.Unbacked() == c.voters {
				t.Errorf("%+v: Unbacked is %v", c, s.Unbacked())
			}
			s.Stage([]byte("a stamp"))
			testkit.Must(t, s.Close())
		}
	}
}
