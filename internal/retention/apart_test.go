package retention

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func (h *history) wantServed(t *testing.T, s node, from, to uint64) {
	t.Helper()
	for index := from; index < to; index += max(1, min(97, to-1-index)) {
		if r, err := s.Record(index); err != nil || r.Entry.Leaf() != h.Entries[index].Leaf() {
			t.Fatalf("%v is set aside, and entry %d is not served: %v", setAsideIn(s.options.FS), index, err)
		}
	}
}

func TestPartOfALostPackIsServedFromALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 8, 2*pack+7) // Less than a pack.
	objects.lose(t, "*00000.*")
	s = h.restarted(t, s, objects)
	follow(s, 5*pack, false)
	_ = retainAll(s) // It reports the loss.
	end := logtest.Must(s.SkippedLogs())[0].End.Size()
	h.wantServed(t, s, 0, end)
	if _, err := s.Record(end); err == nil {
		t.Errorf("entry %d is nowhere, and is served", end)
	}
}

func TestALogThatWasSetAsideWhileTheArchiveWasAwayGetsItsHashesLater(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Retain = 0 // So that log stays.
		s, origin := open(t, o), objects.objects("")[0]
		testkit.Must(t, os.Rename(origin, origin+".away"))
		h.jump(t, s, 8, 2*pack+7)
		testkit.Must(t, os.Rename(origin+".away", origin))
		follow(s, 5*pack, false)
		testkit.Must(t, retainAWhile(s))
		objects.lose(t, "*00000.*")
		s = h.restarted(t, s, objects)
		h.wantServed(t, s, 0, logtest.Must(s.SkippedLogs())[0].End.Size())
	})
}

func TestAnArchiveThatHasLostItsEndGetsTheLaterPacksWithNoNodesRoots(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := losesItsEnd(t, h)
		loseOwnRoots(t, s)
		if err := retainAWhile(s); len(objects.objects("packs/*/*16384.head")) == 0 {
			t.Errorf("the last pack is not saved: %v", err)
		}
	})
}

func TestAVoterAddsTheRootsOfPacksThatAnEarlierReleaseSaved(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		s.SetFloor(s.Size())
		testkit.Must(t, retainAll(s))
		saved := map[string][]byte{}
		for _, name := range objects.objects("roots/*/*") {
			saved[name] = logtest.Must(os.ReadFile(name))
			testkit.Must(t, os.Remove(name))
		}
		if len(saved) != 5 || s.First() != 4*pack {
			t.Fatalf("%d packs have roots, and the log starts at %d", len(saved), s.First())
		}
		objects.losePacks(t, 1, 2) // Their roots still prove the others.
		s = h.restarted(t, s, objects)
		s.options.Voter = true
		testkit.WantError(t, retainAWhile(s), archive.ErrMissing)
		for name, want := range saved {
			if got, err := os.ReadFile(name); !bytes.Equal(got, want) {
				t.Errorf("%s is not as the pack's writer makes it: %v", name, err)
			}
		}
	})
}

func TestAVoterSaysWhichRootsItLacksUntilItHasThem(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o, origin := h.retaining(disk.NewMem(), objects), objects.objects("")[0]
		o.Voter, o.Manual = true, false
		s := open(t, o)
		testkit.Must(t, errors.Join(os.Rename(origin, origin+".away"), s.Install(h.anchor(4*pack+7), h.Handovers)))
		if sought, err := s.RootsShortfall(); err == nil || sought {
			t.Errorf("just after its snapshot: %v, %v", sought, err)
		}
		time.Sleep(time.Minute)
		if sought, err := s.RootsShortfall(); err == nil || !sought {
			t.Errorf("with no source: %v, %v", sought, err)
		}
		testkit.Must(t, os.Rename(origin+".away", origin))
		time.Sleep(time.Hour)
		_, err := s.RootsShortfall()
		testkit.Must(t, err)
	})
}
