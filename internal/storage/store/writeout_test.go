package store

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

// meteredDisk counts the bytes written to the log, and notes how many of them each sync or write-out takes to the disk.
type meteredDisk struct {
	*disk.Mem
	mu             sync.Mutex
	cached         map[string]int64 // by file: written, and not yet given to the disk
	written, burst int64
	writeOut       time.Duration
}

func openMetered(t *testing.T) (*meteredDisk, *Store) {
	d := &meteredDisk{Mem: disk.NewMem(), cached: map[string]int64{}}
	o := newHistory(0, 0).options(d)
	o.Manual, o.SegmentSize = false, 8<<20
	return d, open(t, o)
}

func (d *meteredDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.Mem.OpenFile(name, flag)
	if err != nil || !strings.Contains(name, "/"+logDir+"/") {
		return f, err
	}
	return meteredFile{f, d, name}, nil
}

func (d *meteredDisk) totals() (written, burst int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.written, d.burst
}

type meteredFile struct {
	disk.File
	disk *meteredDisk
	name string
}

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	f.disk.cached[f.name] += int64(len(p))
	f.disk.written += int64(len(p))
	f.disk.mu.Unlock()
	return f.File.WriteAt(p, offset)
}

func (f meteredFile) WriteOut(_, length int64) {
	time.Sleep(f.disk.writeOut)
	f.give(length)
}

func (f meteredFile) give(length int64) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := min(length, f.disk.cached[f.name])
	f.disk.cached[f.name] -= n
	f.disk.burst = max(f.disk.burst, n)
}

func (f meteredFile) Sync() error {
	f.give(1 << 30)
	return f.File.Sync()
}

func TestALearnersLogNeverReachesTheDiskInABurst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := openMetered(t)
		src := newSource(200)
		for range 150 {
			testkit.Must(t, src.append(s, 200, nil))
			time.Sleep(20 * time.Millisecond)
		}
		if _, burst := d.totals(); s.log.progress().synced < s.log.length || burst > maxPiece {
			t.Errorf("synced %d bytes, with a burst of %d", s.log.progress().synced, burst)
		}
	})
}

func TestALargeSyncGoesInPieces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := openMetered(t)
		s.Stage(make([]byte, 5*burstBytes))
		testkit.Must(t, s.Sync())
		if _, burst := d.totals(); s.Status().Unsynced != 0 || burst > maxPiece {
			t.Errorf("a burst of %d bytes", burst)
		}
	})
}

func TestABusyVoterWritesEachByteOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, s := openMetered(t)
		for range 1000 {
			s.Stage(make([]byte, 10_000))
			testkit.Must(t, s.Sync())
			time.Sleep(5 * time.Millisecond)
		}
		_, held := files(t, d, logPath)
		if written, _ := d.totals(); written != int64(s.log.progress().end) || held != written {
			t.Errorf("a log of %d bytes took %d of writes, and its files hold %d", s.log.progress().end, written, held)
		}
	})
}
