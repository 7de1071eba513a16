package store

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAWaitForTheLogEndsWithTheStoreOrTheNode(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*Store){
		"a write to the index fails": func(s *Store) { s.tiles.append([]byte("tile")); _ = s.tiles.flush() },
		"the node stops":             (*Store).StopFetching,
	} {
		synctest.Test(t, func(t *testing.T) {
			faulty := disktest.Wrap(disk.NewMem())
			s := open(t, newHistory(0, 0).options(faulty))
			faulty.Set(disktest.Failing("write", segmentSuffix))
			s.Stage(make([]byte, maxUnwritten))
			ended := make(chan error, 2)
			go func() { ended <- s.Ready() }()
			go func() { ended <- s.AddIDs(nil, true) }()
			synctest.Wait()
			end(s)
			if synctest.Wait(); len(ended) < 2 || <-ended == nil || <-ended == nil {
				t.Errorf("%s, and a call waits on or succeeds", name)
			}
		})
	}
}

func TestReadsOfADiskThatHangsAreBounded(t *testing.T) {
	t.Parallel()
	h := newHistory(100, 10)
	fsys, _ := h.stopped(t)
	synctest.Test(t, func(t *testing.T) {
		faulty, healed := disktest.Wrap(fsys), make(chan struct{})
		s := open(t, h.options(faulty))
		var hung, refused atomic.Int32
		faulty.Set(func(op, _ string) error {
			if op == "read" {
				hung.Add(1)
				<-healed
			}
			return nil
		})
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() {
				if _, err := s.Record(3); err != nil && !errors.Is(err, ErrDamaged) {
					refused.Add(1)
				}
			})
		}
		if time.Sleep(time.Minute); hung.Load() > 256 || hung.Load()+refused.Load() != 1000 {
			t.Errorf("%d reads hang, and %d were refused", hung.Load(), refused.Load())
		}
		close(healed)
		readers.Wait()
		h.check(t, s, 0)
	})
}

func TestDamageThatTheFileSystemReportsIsMended(t *testing.T) {
	t.Parallel()
	h := newHistory(100, 10)
	fsys, _ := h.stopped(t)
	faulty := disktest.Wrap(fsys)
	o := h.options(faulty)
	o.Fetch = h.fetch
	s := open(t, o)
	faulty.Set(func(op, name string) error {
		if op == "open" && strings.HasSuffix(name, segmentSuffix) {
			return syscall.EBADMSG
		}
		return nil
	})
	_, err := s.Record(3)
	testkit.Must(t, err)
}

func TestTheLogLeavesRoomForASnapshotWhileRetentionCanMakeMore(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	s := open(t, h.retaining(fsys, h.archived(t)))
	h.fill(t, s)
	testkit.Must(t, s.checkpoint())
	leave := func(free int64) {
		_, used := files(t, fsys, testDir)
		fsys.SetCapacity(used + free)
	}
	const snapshot = 4 << 10
	leave(snapshot)
	s.KeepRoomFor(snapshot, s.Size)
	if err := s.Ready(); !errors.Is(err, ErrFull) || !s.Full() {
		t.Fatalf("the log may take the snapshot's room: %v", err)
	}
	s.KeepRoomFor(snapshot, s.First) // Only more log can bring the snapshot that retention needs.
	testkit.Must(t, s.Ready())
	s.KeepRoomFor(snapshot, s.Size)
	testkit.WantError(t, s.Ready(), ErrFull)
	testkit.Must(t, pruneTo(s, logtest.Must(s.Surplus(s.Size()))))
	if err := s.Ready(); err != nil || s.Full() {
		t.Fatalf("after the prune: %v", err)
	}
}

func TestTheLogDoesNotWaitForGoodForRetentionThatStandsStill(t *testing.T) {
	t.Parallel()
	h, fsys := forgetfulHistory(100), disk.NewMem()
	s := open(t, h.retaining(fsys, h.archived(t)))
	h.fill(t, s)
	testkit.Must(t, s.checkpoint())
	const snapshot = 4 << 10
	_, used := files(t, fsys, testDir)
	fsys.SetCapacity(used + snapshot)
	s.KeepRoomFor(snapshot, s.Size)
	testkit.WantError(t, s.Ready(), ErrFull)
	for began := time.Now(); s.Ready() != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal(s.Ready())
		}
	}
}
