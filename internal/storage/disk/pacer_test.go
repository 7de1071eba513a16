package disk

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/testing/kit"
)

// device is a disk on a fake clock. It notes what it is given.
type device struct {
	*Mem
	turn chan struct{}

	mu             sync.Mutex
	cost           func(bytes int64) time.Duration
	queued, most   int
	bytes, largest int64
	busy           time.Duration
}

func newDevice(t *testing.T, cost func(int64) time.Duration) *device {
	d := &device{Mem: NewMem(), turn: make(chan struct{}, 1), cost: cost}
	testkit.Must(t, WriteFile(d.Mem, "/file", nil))
	return d
}

func each(d time.Duration) func(int64) time.Duration { return func(int64) time.Duration { return d } }

func (d *device) AwaitTurn(string) (io.Closer, error) {
	d.turn <- struct{}{}
	return deviceTurn(d.turn), nil
}

type deviceTurn chan struct{}

func (t deviceTurn) Close() error {
	<-t
	return nil
}

func (d *device) OpenFile(name string, flag int) (File, error) {
	f, err := d.Mem.OpenFile(name, flag)
	return deviceFile{f, d}, err
}

type deviceFile struct {
	File
	*device
}

func (f deviceFile) WriteOut(_, length int64) {
	f.mu.Lock()
	f.queued++
	took := f.cost(length)
	f.most, f.largest, f.bytes, f.busy = max(f.most, f.queued), max(f.largest, length), f.bytes+length, f.busy+took
	f.mu.Unlock()
	time.Sleep(took)
	f.mu.Lock()
	f.queued--
	f.mu.Unlock()
}

// waited writes pieces out, and returns how much of that time the disk had none.
func (d *device) waited(ctx context.Context, p *Pacer, pieces int64) time.Duration {
	began, busy := time.Now(), d.busy
	p.WriteOut(ctx, "/file", 0, pieces*MinPiece)
	return time.Since(began) - (d.busy - busy)
}

func TestHundredsOfPacersQueueOnePiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pacers, length = 400, 3*MinPiece + 5
		d := newDevice(t, each(time.Millisecond))
		var writers sync.WaitGroup
		for range pacers {
			writers.Go(func() { NewPacer(d, time.Second).WriteOut(t.Context(), "/file", 7, length) })
		}
		if writers.Wait(); d.most != 1 || d.bytes != pacers*length {
			t.Errorf("%d pieces were queued at once, and %d bytes written", d.most, d.bytes)
		}
	})
}

func TestAnEvenDiskIsNotYieldedToHoweverSlow(t *testing.T) {
	for _, took := range []time.Duration{time.Microsecond, time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(t, func(n int64) time.Duration { return took * time.Duration(n/MinPiece) })
			if rested := d.waited(t.Context(), NewPacer(d, time.Second), 3000); rested != 0 {
				t.Errorf("at %v a piece, it rested for %v", took, rested)
			}
		})
	}
}

func TestACongestedDiskIsYieldedToUntilItClears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRest = 100 * time.Millisecond
		d := newDevice(t, each(time.Millisecond))
		p := NewPacer(d, maxRest)
		d.waited(t.Context(), p, 100)
		d.cost = each(21 * time.Millisecond)
		d.waited(t.Context(), p, 40)
		if rested := d.waited(t.Context(), p, 1); rested != maxRest || p.Piece() != MinPiece {
			t.Errorf("while congested, it rested for %v before a piece of %d bytes", rested, p.Piece())
		}
		if p.SkipRest(); d.waited(t.Context(), p, 1) != 0 {
			t.Error("it rested when told not to")
		}
		d.cost = each(time.Millisecond)
		d.waited(t.Context(), p, 50)
		if rested := d.waited(t.Context(), p, 50); rested != 0 {
			t.Errorf("afterwards, it rested for %v", rested)
		}
	})
}

func TestPiecesGrowOnlyWhileTheyAreQuick(t *testing.T) {
	for perPiece, want := range map[time.Duration]int64{0: maxPiece, 300 * time.Microsecond: 4 * MinPiece, 2 * time.Millisecond: 2 * MinPiece} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(t, func(n int64) time.Duration { return time.Millisecond + perPiece*time.Duration(n/MinPiece) })
			if d.waited(t.Context(), NewPacer(d, time.Second), 1000); d.largest != want {
				t.Errorf("at %v for each 256 KiB, the largest piece had %d bytes, not %d", perPiece, d.largest, want)
			}
		})
	}
}

func TestAFrozenHolderOfTheTurnDelaysOthersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(t, each(time.Millisecond))
		p := NewPacer(d, time.Second)
		frozen, _ := d.AwaitTurn("/")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if waited := d.waited(ctx, p, 9); waited != time.Second || d.bytes != 0 {
			t.Errorf("cancelled after a second, it waited %v and wrote %d bytes", waited, d.bytes)
		}
		if waited := d.waited(t.Context(), p, 9); waited != maxTurnWait || d.bytes != 9*MinPiece {
			t.Errorf("it waited %v and wrote %d bytes", waited, d.bytes)
		}
		testkit.Must(t, frozen.Close())
		synctest.Wait()
		other, _ := d.AwaitTurn("/")
		time.AfterFunc(time.Second, func() { _ = other.Close() })
		if waited := d.waited(t.Context(), p, 1); waited != time.Second {
			t.Errorf("once the holder had gone, it waited %v for a turn of a second", waited)
		}
	})
}

func TestFoldersOfOneFileSystemShareATurn(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	testkit.Must(t, os.Symlink(t.TempDir(), link))
	turn, err := OS{}.AwaitTurn(link)
	testkit.Must(t, err)
	defer turn.Close()
	top, err := topFolder(t.TempDir())
	testkit.Must(t, err)
	if _, err := flock(top, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, ErrLocked) {
		t.Errorf("a second turn on %s: %v", top, err)
	}
}

func TestUnwrittenShare(t *testing.T) {
	for counters, want := range map[string]float64{
		"nr_free_pages 9\nnr_dirty 30\nnr_dirty_threshold 240\nnr_dirty_background_threshold 120\n": 0.25,
		"nr_free_pages 9\nnr_dirty 30\n": 0,
		"":                               0,
	} {
		if got := unwrittenShare(counters); got != want {
			t.Errorf("%q gives %v", counters, got)
		}
	}
}
