package store

import (
	"errors"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestALogIsWholeOnceWhatNobodyHasIsGivenUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.fill(t, s)
	removeObjects(t, objects, "*00000.*")
	testkit.Must(t, errors.Join(s.Close(), s.options.FS.Remove(s.log.name(0)), s.options.Archive.Label(t.Context())))
	s = open(t, h.retaining(s.options.FS, objects))
	if s.repairs.mendFiles() == nil || s.Whole() || logtest.Must(s.PassLostPack(0, 2*pack)) {
		t.Fatal("it does without entries that nobody has given up")
	}
	testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, pack))
	if err := s.repairs.mendFiles(); !s.Whole() || s.Sound() {
		t.Fatalf("whole: %v; sound: %v: %v", s.Whole(), s.Sound(), err)
	}
	if !logtest.Must(s.PassLostPack(0, 2*pack)) || s.First() != pack {
		t.Fatalf("the log starts at index %d", s.First())
	}
	testkit.Must(t, s.repairs.mendFiles())
	h.check(t, s, pack)

	testkit.Must(t, s.Install(h.anchor(s.Size()), h.Handovers)) // The rest of its files go too.
	kept := logtest.Must(s.OpenSetAside(logtest.Must(s.SkippedLogs())[0].Dir))
	defer kept.Close()
	h.check(t, kept, pack-tileWidth)
}

func TestAReadErrorSetsNoPackAside(t *testing.T) {
	t.Parallel()
	h, faulty := forgetfulHistory(100), disktest.Wrap(disk.NewMem())
	objects := h.archived(t)
	s := open(t, h.retaining(faulty, objects))
	h.fill(t, s)
	removeObjects(t, objects, "*00000.*")
	testkit.Must(t, errors.Join(s.Sync(), s.options.Archive.Label(t.Context()), s.options.Archive.GiveUp(t.Context(), 0, pack)))
	faulty.Set(disktest.Failing("read", s.log.name(0)))
	if passed, _ := s.PassLostPack(0, 2*pack); passed {
		t.Fatal("it gave a sound pack up")
	}
}
