package store

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// killed returns the folder of a voter that synced the whole history and a vote, with a checkpoint part of the way.
func (h *history) killed(t *testing.T, o Options, checkpointAt int) *disk.Mem {
	t.Helper()
	s := open(t, o)
	for n := range h.verified {
		testkit.Must(t, h.add(s, n))
		if n == checkpointAt {
			testkit.Must(t, s.checkpoint())
			if o.Retain > 0 {
				testkit.Must(t, pruneTo(s, s.Size()))
			}
		}
	}
	s.Stage([]byte("vote"))
	testkit.Must(t, s.Sync())
	return o.FS.(*disk.Mem).Clone()
}

func TestNoFailingCallOfAStartCostsAnEntry(t *testing.T) {
	t.Parallel()
	young, old := newHistory(700, 60), forgetfulHistory(100)
	pruning := old.retaining(disk.NewMem(), old.archived(t))
	pruning.SegmentSize = 128 << 10
	for name, c := range map[string]struct {
		*history
		folder *disk.Mem
	}{
		"with no checkpoint": {young, young.killed(t, young.options(disk.NewMem()), -1)},
		"with a checkpoint":  {young, young.killed(t, young.options(disk.NewMem()), 15)},
		"pruned":             {old, old.killed(t, pruning, len(old.verified)-3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, lasting := range []bool{false, true} {
				for failing := 1; c.startFailing(t, c.folder.Clone(), failing, lasting); {
					failing++
				}
			}
		})
	}
}

// startFailing starts and stops a store on which a call fails, checks the next start, and reports whether that call was reached.
func (h *history) startFailing(t *testing.T, folder *disk.Mem, failing int, lasting bool) bool {
	t.Helper()
	calls, faulty := 0, disktest.Wrap(folder)
	faulty.Set(func(string, string) error {
		if calls++; calls == failing || lasting && calls > failing {
			return syscall.EIO
		}
		return nil
	})
	if s, err := Open(h.options(faulty)); err == nil {
		if s.Damaged() || s.Size() != h.Tree.Size() {
			t.Fatalf("after call %d failed, it has %d entries; damaged: %v", failing, s.Size(), s.Damaged())
		}
		_ = s.Close()
	}
	s := logtest.Must(Open(h.options(folder.Clone())))
	defer s.Close()
	if s.Damaged() || s.Size() != h.Tree.Size() || !slices.Contains(journalOf(t, s), "vote") {
		t.Fatalf("call %d failed, lastingly: %v. The next start has %d entries; damaged: %v", failing, lasting, s.Size(), s.Damaged())
	}
	h.check(t, s, max(s.First(), s.Size()-min(s.Size(), 700)))
	return calls >= failing
}

func TestALossThatASecondReadingDoesNotShowIsNone(t *testing.T) {
	t.Parallel()
	h := newHistory(700, 60)
	reads, faulty := 0, disktest.Wrap(h.killed(t, h.options(disk.NewMem()), -1))
	faulty.Set(func(op, name string) error {
		if op == "read" && strings.HasPrefix(name, logPath) {
			if reads++; reads == 5 {
				return io.EOF
			}
		}
		return nil
	})
	if s := open(t, h.options(faulty)); s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
	}
}

func TestWhatFollowsDamageIsSetAsideAndProvesNothingWhenPutBack(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 30)
	fsys := h.killed(t, h.options(disk.NewMem()), -1)
	whole := open(t, h.options(fsys.Clone()))
	damaged := slotOf(t, whole, 300).bytes.at
	log := newStream(newSegments(fsys, logPath, whole.log.length), newFailure())
	flip(t, log, damaged)

	o := h.options(fsys)
	s, kept := open(t, o), filepath.Join(testDir, SetAsideDir, "1")
	if s.Size() > 300 || !s.Damaged() || !strings.Contains(o.Alarms.List()[0].Action, kept) {
		t.Fatalf("%d entries, with alarms %v", s.Size(), o.Alarms.List())
	}
	s.Stage([]byte("I lost data"))
	testkit.Must(t, errors.Join(s.Sync(), s.Close(), s.removeCheckpoints()))

	names, _ := files(t, fsys, kept)
	for _, name := range append(names, filepath.Join(kept, headName)) {
		testkit.Must(t, copyFile(fsys, name, filepath.Join(testDir, strings.TrimPrefix(name, kept))))
	}
	flip(t, log, damaged)
	if s = open(t, o); s.Size() != h.Tree.Size() || !s.Damaged() || len(journalOf(t, s)) > 0 {
		t.Fatalf("%d entries came back; damaged: %v", s.Size(), s.Damaged())
	}
	h.check(t, s, 0)
}

func TestAPrunedLogWithNoCheckpointIsSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	fsys := h.killed(t, h.retaining(disk.NewMem(), h.archived(t)), len(h.verified)-1)
	_, before := files(t, fsys, logPath)
	for _, name := range checkpointNames {
		testkit.Must(t, fsys.Remove(filepath.Join(testDir, name)))
	}
	s := open(t, h.options(fsys))
	if _, kept := files(t, fsys, filepath.Join(testDir, SetAsideDir, "1", logDir)); kept != before || !s.Damaged() {
		t.Fatalf("%d bytes of %d were kept; damaged: %v", kept, before, s.Damaged())
	}
}
