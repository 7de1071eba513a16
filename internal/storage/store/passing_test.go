package store

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestReadErrorsThatPassChangeNoByte(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 10)
	for _, failing := range []string{logDir, indexDir, segmentSuffix} {
		fsys, _ := h.stopped(t)
		before, faulty := fsys.Clone(), disktest.Wrap(fsys)
		o := h.options(faulty)
		o.Fetch = h.fetch
		s := open(t, o)
		faulty.Set(disktest.Failing("read", failing))
		_, _ = s.Record(300)
		faulty.Set(nil)
		names, _ := files(t, before, testDir)
		for _, name := range names {
			if strings.HasSuffix(name, segmentSuffix) && !bytes.Equal(logtest.Must(disk.ReadFile(before, name)), logtest.Must(disk.ReadFile(fsys, name))) {
				t.Errorf("reads of %q failed, and %s has changed", failing, name)
			}
		}
	}
}

func TestEntriesOnAnUnreadablePageAreKeptBesideIt(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 10)
	fsys, old := h.stopped(t)
	at := slotOf(t, old, tileWidth).bytes.at
	o := h.options(withBadPage(fsys, old.log, at))
	o.Fetch = h.fetch
	s := open(t, o)
	h.check(t, s, 0)
	testkit.Must(t, s.Err())
	h.check(t, open(t, h.options(withBadPage(fsys.Crash(nil), old.log, at))), 0) // It has no peer.

	recovered := fsys.Crash(nil) // The page can be read again, and has all that rebuilds the index.
	testkit.Must(t, disk.RemoveAll(recovered, old.tiles.dir))
	if s = open(t, h.options(recovered)); s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
	}
}

func TestAnUnreadableBridgeCutsNoLog(t *testing.T) {
	t.Parallel()
	h := newHistory(2000, 30)
	fsys, s := h.stopped(t)
	testkit.Must(t, fsys.Remove(s.log.name(s.log.length)))
	o := h.options(fsys)
	o.Fetch = h.fetch
	s = open(t, o)
	testkit.Must(t, errors.Join(s.repairs.mendFiles(), s.Close(), disk.RemoveAll(fsys, s.tiles.dir)))
	faulty := disktest.Wrap(fsys)
	faulty.Set(disktest.Failing("read", bridgeSuffix))
	_, err := Open(h.options(faulty))
	testkit.WantError(t, err, syscall.EIO)
	if s = open(t, h.options(fsys)); s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
	}
}

func TestAFolderWhoseReservationCannotBeReadIsNotTaken(t *testing.T) {
	t.Parallel()
	faulty := disktest.Wrap(disk.NewMem())
	testkit.Must(t, errors.Join(faulty.MkdirAll(testDir), Reserve(faulty, testDir, logtest.New("other").Genesis.ID())))
	faulty.Set(disktest.Failing("read", reservedName))
	_, err := Open(newHistory(0, 0).options(faulty))
	testkit.WantError(t, err, syscall.EIO)
}

func TestAJournalThatIsGivenUpIsSetAside(t *testing.T) {
	t.Parallel()
	h := newHistory(300, 20)
	for _, checkpointed := range []bool{false, true} {
		fsys := disk.NewMem()
		s := open(t, h.options(fsys))
		h.fill(t, s)
		s.Stage([]byte("an earlier vote"))
		s.Stage(make([]byte, 2*s.log.length))
		damaged := s.Stage(make([]byte, 2*s.log.length))
		s.Stage([]byte("a later vote"))
		if testkit.Must(t, s.Sync()); checkpointed {
			testkit.Must(t, s.checkpoint())
		}
		flip(t, s.log, damaged)
		fsys = fsys.Clone()
		if !open(t, h.options(fsys)).Damaged() {
			t.Fatal("the damage went unseen")
		}
		names, _ := files(t, fsys.Crash(nil), testDir)
		for _, vote := range []string{"an earlier vote", "a later vote"} {
			if !slices.ContainsFunc(names, func(name string) bool {
				return strings.Contains(name, SetAsideDir) && bytes.Contains(logtest.Must(disk.ReadFile(fsys, name)), []byte(vote))
			}) {
				t.Errorf("checkpointed: %v; %s is not kept", checkpointed, vote)
			}
		}
	}
}

func TestAPruneUnderARepairIsNoDamage(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	o := h.retaining(disk.NewMem(), h.archived(t))
	var s *Store
	prune := sync.OnceValue(func() error { return pruneTo(s, s.Size()) })
	o.Fetch = func(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
		testkit.Must(t, prune())
		return h.fetch(ctx, from, to)
	}
	s = open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.checkpoint())
	flip(t, s.log, slotOf(t, s, 3).bytes.at+20)
	_, err := s.Record(3)
	_, gone := disk.ReadFile(o.FS, s.log.name(0))
	if err != nil || s.First() == 0 || !s.Sound() || hasAlarm(o, alarmDamaged) || gone == nil {
		t.Fatalf("got %v; alarms: %v; the pruned file gives %v", err, o.Alarms.List(), gone)
	}
}

func TestARestartForgetsNoDamage(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	for _, spoilNote := range []bool{false, true} {
		fsys, s := h.stopped(t)
		flip(t, s.log, slotOf(t, s, 600).bytes.at+20)
		synctest.Test(t, func(t *testing.T) {
			start := func(fetch Fetch) {
				fsys = fsys.Crash(nil)
				o := h.options(fsys)
				o.Manual, o.Fetch = false, fetch
				s = open(t, o)
			}
			start(nil)
			if time.Sleep(time.Minute); spoilNote {
				testkit.Must(t, disk.WriteFile(fsys, filepath.Join(logPath, "unmended"), []byte("rot")))
			}
			start(nil)
			for range 600 {
				if s.Sound() || !hasAlarm(s.options, alarmDamaged) {
					t.Fatalf("sound: %v; alarms: %v", s.Sound(), s.options.Alarms.List())
				}
				time.Sleep(100 * time.Millisecond)
			}
			start(h.fetch)
			if time.Sleep(time.Minute); !s.Sound() || hasAlarm(s.options, alarmDamaged) {
				t.Fatalf("after the repair: %v", s.options.Alarms.List())
			}
			if start(nil); !s.Sound() {
				t.Fatal("a restart forgets the repair")
			}
		})
	}
}

func TestAlarmsEndWithTheReadErrorsThatRaisedThem(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, _ := h.stopped(t)
	synctest.Test(t, func(t *testing.T) {
		faulty := disktest.Wrap(fsys)
		o := h.options(faulty)
		o.Manual, o.Fetch = false, h.fetch
		s := open(t, o)
		faulty.Set(disktest.Failing("read", segmentSuffix))
		_, err := s.Record(300)
		if time.Sleep(time.Minute); err == nil || !hasAlarm(o, alarmIndexDamaged) {
			t.Fatalf("got %v, and alarms %v", err, o.Alarms.List())
		}
		faulty.Set(nil)
		if time.Sleep(time.Minute); len(o.Alarms.List()) > 0 || !s.Sound() {
			t.Fatal(o.Alarms.List())
		}
	})
}

func TestAFolderThatWasJustMovedOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, _ := h.stopped(t)
	key := filepath.Join(testDir, "keys", "signing")
	testkit.Must(t, errors.Join(fsys.MkdirAll(filepath.Dir(key)), disk.WriteFile(fsys, key, []byte("key"))))
	moved := logtest.Must(disktest.CopyUnsynced(fsys, testDir))
	open(t, h.options(moved))
	left := moved.Crash(nil)
	s := open(t, h.options(left))
	if kept, err := disk.ReadFile(left, key); string(kept) != "key" || s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("the key is %q (%v), with %d entries; damaged: %v", kept, err, s.Size(), s.Damaged())
	}
	h.check(t, s, 0)
}
