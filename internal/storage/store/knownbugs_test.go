//go:build knownbugs

package store

import (
	"errors"
	"os"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestDamageToTheLastSyncedRecordsBeforeAPowerCutIsNoticed(t *testing.T) {
	h, fsys := newHistory(100, 10), disk.NewMem()
	o := h.options(fsys)
	o.Boot[0], o.SegmentSize = 1, 1<<20
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	last := s.Stage([]byte("a vote that was synced"))
	testkit.Must(t, s.Sync())
	cut := fsys.Crash(nil)
	edit(t, cut, s.log.name(0), func(data []byte) []byte { data[last] ^= 1; return data })
	o = h.options(cut)
	o.Boot[0] = 2
	if !open(t, o).Damaged() {
		knownbugs.Show(t, "a synced record was cut off as a torn tail")
	}
}

func TestALogIsWholeOnceWhatNobodyHasIsGivenUp(t *testing.T) {
	h := forgetfulHistory(100)
	objects, s := h.archived(t)
	objects.lose(t, "*00000.*")
	testkit.Must(t, errors.Join(s.Close(), s.options.FS.Remove(s.log.name(0)), s.options.Archive.GiveUp(t.Context(), 0, pack)))
	s = open(t, h.retaining(s.options.FS, objects))
	if err := s.mendFiles(); !s.Whole() {
		knownbugs.Show(t, "it still waits for its first file: %v", err)
	}
}

func TestRecentIDsAreReadFromAnArchiveThatHasGivenOldOnesUp(t *testing.T) {
	h := forgetfulHistory(100)
	objects, s := h.archived(t)
	s.SetFloor(2 * pack)
	testkit.Must(t, errors.Join(retainAll(s), os.RemoveAll(objects.objects("")[0]), s.options.Archive.Label(t.Context()), s.options.Archive.GiveUp(t.Context(), 0, 2*pack), s.Close()))
	testkit.Must(t, retainAgreed(open(t, h.retaining(s.options.FS, objects))))
	s = open(t, h.retaining(disk.NewMem(), objects))
	testkit.Must(t, s.Install(h.anchor(5*pack), h.Handovers))
	if _, err := s.ArchivedIDs(t.Context(), h.Entries[4*pack+100].ID.Time()); err != nil {
		knownbugs.Show(t, "ids from two packs after the gap: %v", err)
	}
}

func retainAgreed(s *Store) error {
	s.SetAgreed(s.Size())
	return retainAll(s)
}

func TestPartOfALostPackIsServedFromALogThatWasSetAside(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 8, 2*pack+7) // Less than a pack.
	objects.lose(t, "*00000.*")
	follow(s, 5*pack, false)
	_ = retainAll(s)
	if _, err := s.Record(0); err != nil {
		knownbugs.Show(t, "%v is set aside, and entry 0 is not served: %v", setAsideIn(s.options.FS), err)
	}
}
