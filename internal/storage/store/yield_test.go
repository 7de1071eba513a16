package store

import (
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
)

// sharedDisk makes a store wait for its turns, and notes how much of the log each sync or write-out takes to the disk.
type sharedDisk struct {
	*disk.Mem
	turnWait, pieceTime atomic.Int64
	crowded             atomic.Bool

	mu     sync.Mutex
	cached map[string]int64 // by file: written, and not yet given to the disk
	burst  int64
}

func openShared(t *testing.T) (*sharedDisk, *Store) {
	d := &sharedDisk{Mem: disk.NewMem(), cached: map[string]int64{}}
	o := newHistory(0, 0).options(d)
	o.manual, o.SegmentSize = false, 8<<20
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last turn to come
	return d, open(t, o)
}

func (d *sharedDisk) AwaitTurn(dir string) (io.Closer, error) {
	time.Sleep(time.Duration(d.turnWait.Load()))
	return d.Mem.AwaitTurn(dir)
}

func (d *sharedDisk) Unwritten() float64 {
	if d.crowded.Load() {
		return 1
	}
	return 0
}

func (d *sharedDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.Mem.OpenFile(name, flag)
	if err != nil || !strings.Contains(name, "/"+logDir+"/") {
		return f, err
	}
	return sharedFile{f, d, name}, nil
}

func (d *sharedDisk) largestBurst() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.burst
}

type sharedFile struct {
	disk.File
	disk *sharedDisk
	name string
}

func (f sharedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	f.disk.cached[f.name] += int64(len(p))
	f.disk.mu.Unlock()
	return f.File.WriteAt(p, offset)
}

func (f sharedFile) give(most int64) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := min(most, f.disk.cached[f.name])
	f.disk.cached[f.name] -= n
	f.disk.burst = max(f.disk.burst, n)
}

func (f sharedFile) WriteOut(_, length int64) {
	time.Sleep(time.Duration(f.disk.pieceTime.Load()))
	f.give(length)
}

func (f sharedFile) Sync() error {
	f.give(1 << 30)
	return f.File.Sync()
}

// learn appends about 2 MB a second until the test ends.
func learn(ctx context.Context, s *Store) {
	for src := newSource(200); wait.Sleep(ctx, 100*time.Millisecond) && src.append(s, 200, nil) == nil; {
		continue
	}
}

func TestALearnerThatStaysBehindStillSyncsAndNeverInABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := openShared(t)
		d.turnWait.Store(int64(time.Second))
		go learn(t.Context(), s)
		time.Sleep(40 * time.Second)
		if p := s.log.progress(); !s.Behind() || p.synced < s.log.length || d.largestBurst() > 2<<20 {
			t.Errorf("synced %d of %d bytes, with a burst of %d", p.synced, p.end, d.largestBurst())
		}
	})
}

func TestASyncThatCannotWaitTakesNoTurnAndNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := openShared(t)
		d.turnWait.Store(int64(time.Second))
		d.crowded.Store(true)
		s.Stage(make([]byte, 5*burstBytes))
		began := time.Now()
		testkit.Must(t, s.Sync())
		if time.Since(began) != 0 || s.Status().Unsynced != 0 || d.largestBurst() > hurriedPiece {
			t.Errorf("the sync waited for %v, with a burst of %d", time.Since(began), d.largestBurst())
		}
	})
}

func TestALearnerWaitsRatherThanOverfillTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := openShared(t)
		d.turnWait.Store(int64(4 * time.Second))
		d.crowded.Store(true)
		go learn(t.Context(), s)
		time.Sleep(20 * time.Second)
		if p := s.log.progress(); p.end-p.claimed > 2*maxUnwritten+burstBytes || s.Size() > 150*200 {
			t.Errorf("it took %d entries, and %d bytes wait", s.Size(), p.end-p.claimed)
		}
		d.turnWait.Store(0)
		if time.Sleep(10 * time.Second); s.Status().Unsynced > burstBytes {
			t.Errorf("%d bytes still wait on a free disk", s.Status().Unsynced)
		}
	})
}

func TestRestsEndBeforeTheKernelLosesPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := openShared(t)
		d.pieceTime.Store(int64(time.Millisecond))
		go learn(t.Context(), s)
		time.Sleep(time.Second)
		d.pieceTime.Store(int64(50 * time.Millisecond))
		if time.Sleep(maxYield); !s.Behind() {
			t.Error("it did not give way on a congested disk")
		}
		caughtUp := false
		for range 400 {
			time.Sleep(50 * time.Millisecond)
			caughtUp = caughtUp || !s.Behind()
		}
		if !caughtUp {
			t.Error("it went on resting")
		}
	})
}
