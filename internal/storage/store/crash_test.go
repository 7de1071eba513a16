package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// promised is what a workload has been told is durable.
type promised struct {
	tail verify.Tail
	vote string
}

// vote plays a voter until the history ends or the store fails. It keeps p up to date.
func (h *history) vote(o Options, p *promised) (err error) {
	s, err := Open(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	for n, v := range h.verified {
		if err := h.add(s, n); err != nil {
			return err
		}
		vote := fmt.Sprintf("vote %04d", n)
		s.Stage([]byte(vote))
		switch {
		case n%3 == 0:
			if err = s.Sync(); err == nil {
				*p = promised{v.Block().Certificate.Tail, vote}
			}
		case n%7 == 0:
			err = s.checkpoint()
		case n%5 == 0:
			err = s.upkeep(false)
		default:
			err = s.log.flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRecovery opens what a crash left, and expects all that was promised and no alarm.
func (h *history) checkRecovery(t *testing.T, fsys disk.FS, p promised) *Store {
	t.Helper()
	s := open(t, h.options(fsys))
	last, _ := s.Last()
	if s.Damaged() || p.tail.After(last.Certificate.Tail) {
		t.Fatalf("recovered to slot %d of the %d promised; damaged: %v", last.Certificate.Slot, p.tail.Slot, s.Damaged())
	}
	// A vote may be gone only if a later one replaced it, or a later block released it.
	journal := journalOf(t, s)
	if p.vote != "" && last.Certificate.Tail == p.tail && !slices.Contains(journal, p.vote) {
		t.Fatalf("%q is not in the journal", p.vote)
	}
	h.check(t, s, 0)
	return s
}

func TestCrashAtEveryWriteAndSync(t *testing.T) {
	h, fsys := newHistory(800, 40), disk.NewMem()
	var p promised
	type crash struct {
		promised
		name string
		left *disk.Mem
	}
	var crashes []crash
	fsys.SetHook(func(op disk.Op, file string) error {
		name := fmt.Sprintf("%d before %s of %s", len(crashes), op, file)
		crashes = append(crashes, crash{p, name + ", killed", fsys.Clone()}, crash{p, name + ", all lost", fsys.Crash(nil)})
		for range 3 {
			crashes = append(crashes, crash{p, name + ", torn", fsys.Crash(rand.New(rand.NewPCG(uint64(len(crashes)), 0)))})
		}
		return nil
	})
	testkit.Must(t, h.vote(h.options(fsys), &p))
	if len(crashes) < 500 {
		t.Fatalf("only %d crashes", len(crashes))
	}
	for _, c := range crashes {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := h.checkRecovery(t, c.left, c.promised)
			// All that Open shows must be durable, and the store must carry on from it.
			last, _ := s.Last()
			h.checkRecovery(t, c.left.Crash(nil), promised{tail: last.Certificate.Tail})
			h.fill(t, s)
			testkit.Must(t, s.Sync())
			h.checkRecovery(t, c.left.Crash(nil), promised{tail: h.Tail})
		})
	}
}

func TestCrashDuringRecovery(t *testing.T) {
	h, random := newHistory(400, 40), rand.New(rand.NewPCG(1, 2))
	var p promised
	fsys, ops := disk.NewMem(), 0
	fsys.SetHook(func(disk.Op, string) error {
		if ops++; ops%5 != 0 {
			return nil
		}
		for _, left := range []*disk.Mem{fsys.Crash(random), fsys.Clone()} {
			left.SetHook(func(disk.Op, string) error {
				h.checkRecovery(t, left.Crash(random), p)
				return nil
			})
			h.checkRecovery(t, left, p)
			left.SetHook(nil)
		}
		return nil
	})
	testkit.Must(t, h.vote(h.options(fsys), &p))
}

func TestEveryOperationFailsOnce(t *testing.T) {
	h := newHistory(500, 40)
	for failing, reached := 0, true; reached; failing++ {
		fsys, ops := disk.NewMem(), 0
		var p, atFailure promised
		reached = false
		fsys.SetHook(func(disk.Op, string) error {
			if ops++; ops != failing+1 {
				return nil
			}
			reached, atFailure = true, p
			return syscall.EIO
		})
		if err := h.vote(h.options(fsys), &p); reached && (!errors.Is(err, syscall.EIO) || p != atFailure) {
			t.Fatalf("operation %d failed, and the store went on to slot %d: %v", failing, p.tail.Slot, err)
		}
		// The restart sees the old page cache. What it accepts must survive a power cut.
		fsys.SetHook(nil)
		last, _ := h.checkRecovery(t, fsys, p).Last()
		h.checkRecovery(t, fsys.Crash(nil), promised{tail: last.Certificate.Tail})
	}
}

// A node closes its store as soon as the disk fails, which can be before the store's watcher has had its turn.
func TestADiskThatFailsJustBeforeItsStoreClosesRaisesTheAlarm(t *testing.T) {
	fsys := disk.NewMem()
	o := newHistory(100, 20).options(fsys)
	o.Manual = true
	s := open(t, o)
	s.Stage([]byte("vote"))
	fsys.SetHook(func(disk.Op, string) error { return syscall.EIO })
	testkit.WantError(t, s.Sync(), syscall.EIO)
	testkit.WantError(t, s.Close(), syscall.EIO)
	if !hasAlarm(o, "disk_failed") {
		t.Errorf("the alarms are %v", o.Alarms.List())
	}
}

func TestADiskThatFailsWhileItsStoreOpensRaisesTheAlarm(t *testing.T) {
	h, used := newHistory(100, 20), disk.NewMem()
	testkit.Must(t, h.vote(h.options(used), new(promised)))
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		for failing, opened := 0, false; !opened; failing++ {
			fsys, ops := used.Clone(), 0
			fsys.SetHook(func(disk.Op, string) error {
				if ops++; ops > failing {
					return cause
				}
				return nil
			})
			o := h.options(fsys)
			o.Manual = true
			s, err := Open(o)
			if opened = err == nil; hasAlarm(o, "disk_failed") != (!opened && !disk.IsFull(cause)) {
				t.Errorf("after %d operations Open gave %v, and the alarms are %v", failing, err, o.Alarms.List())
			}
			if opened {
				fsys.SetHook(nil)
				_ = s.Close()
			}
		}
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	h, fsys := newHistory(100, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	s.Stage([]byte("vote"))
	testkit.Must(t, s.log.flush())
	fsys.SetHook(func(disk.Op, string) error { return syscall.EIO })
	testkit.WantError(t, s.Sync(), syscall.EIO)
	fsys.SetHook(func(op disk.Op, name string) error {
		t.Errorf("%s %s after a failed sync", op, name)
		return nil
	})
	<-s.Failed()
	for _, err := range []error{s.Sync(), h.add(s, 0), s.Ready(), s.Close()} {
		testkit.WantError(t, err, syscall.EIO)
	}
}

func TestHungSyncBlocksNobodyElse(t *testing.T) {
	h, fsys := newHistory(600, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	hung, resume, synced := make(chan struct{}), make(chan struct{}), make(chan error)
	fsys.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			fsys.SetHook(nil)
			close(hung)
			<-resume
		}
		return nil
	})
	s.Stage([]byte("vote"))
	go func() { synced <- s.Sync() }()
	<-hung
	h.fill(t, s)
	h.check(t, s, 0)
	if s.Status().Unsynced == 0 {
		t.Error("status shows nothing waiting")
	}
	close(resume)
	testkit.Must(t, <-synced)
}

func TestInstallOnAFullDiskFinishesLater(t *testing.T) {
	h := newHistory(900, 40)
	fsys, _ := h.stopped(t)
	s := open(t, h.options(fsys))
	fsys.SetCapacity(0)
	if err := s.Install(h.anchor(800), h.Handovers); !disk.IsFull(err) || s.First() != 0 {
		t.Fatalf("with no room to set the log aside, it starts at %d: %v", s.First(), err)
	}
	fsys.SetCapacity(1 << 30)
	logtest.Must(s.PrepareInstall())
	fsys.SetCapacity(0)
	testkit.Must(t, s.Install(h.anchor(800), h.Handovers))
	fsys.SetCapacity(1 << 30)
	testkit.Must(t, s.upkeep(false))
	if s = open(t, h.options(fsys.Crash(nil))); s.First() != 800 || s.Status().Bytes > 20<<10 {
		t.Fatalf("%+v", s.Status())
	}
}

func TestFullDiskRecoversWhenSpaceIsFreed(t *testing.T) {
	h := newHistory(900, 40)
	for capacity := int64(2000); capacity < 180_000; capacity += 7001 {
		fsys := disk.NewMem()
		fsys.SetCapacity(capacity)
		var p promised
		testkit.WantError(t, h.vote(h.options(fsys), &p), ErrFull)

		// It restarts while the disk is full, promises nothing, and needs no second restart.
		_, used := files(t, fsys, testDir)
		testkit.Must(t, disk.WriteFile(fsys, "/other", make([]byte, capacity-used)))
		s := h.checkRecovery(t, fsys, p)
		s.Stage(make([]byte, 5000))
		h.fill(t, s)
		err := s.Sync()
		testkit.WantError(t, err, ErrFull)
		testkit.WantError(t, s.Ready(), ErrFull)
		var watch spaceWatch
		if watch.check(s, err, noon); !hasAlarm(s.options, "disk_full") {
			t.Fatal("no alarm")
		}

		fsys.SetCapacity(1 << 30)
		testkit.Must(t, s.upkeep(true))
		testkit.Must(t, s.Ready())
		if watch.check(s, nil, noon); hasAlarm(s.options, "disk_full") {
			t.Fatal("the alarm stays")
		}
		h.checkRecovery(t, fsys.Crash(nil), promised{tail: h.Tail})
	}
}

// A notary may record a sync before the head does, so a power cut must not take that sync back.
func TestRecordsOutlastAPowerCutBeforeTheHeadNotesThem(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(800, 40), disk.NewMem()
	s := open(t, h.options(fsys))
	for n, v := range h.verified {
		p := promised{v.Block().Certificate.Tail, fmt.Sprintf("vote %04d", n)}
		testkit.Must(t, h.add(s, n))
		s.Stage([]byte(p.vote))
		synced := logtest.Must(s.SyncRecords())
		if n%4 == 3 {
			testkit.Must(t, s.NoteSynced(synced))
		}
		testkit.Must(t, h.checkRecovery(t, fsys.Crash(nil), p).Close())
	}
}
