package store

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func TestALearnerIsSyncedInTheBackground(t *testing.T) {
	t.Parallel()
	h := newHistory(500, 20)
	synctest.Test(t, func(t *testing.T) {
		fsys := disk.NewMem()
		o := h.options(fsys)
		o.Manual = false
		h.fill(t, open(t, o))
		time.Sleep(upkeepInterval + time.Millisecond)
		h.checkRecovery(t, fsys.Crash(nil), promised{tail: h.Tail})
	})
}

func TestAppendWaitsForAFullDisk(t *testing.T) {
	t.Parallel()
	h := newHistory(50, 20)
	synctest.Test(t, func(t *testing.T) {
		fsys := disk.NewMem()
		o := h.options(fsys)
		o.Manual, o.SegmentSize = false, 1<<20
		s := open(t, o)
		fsys.SetCapacity(0)
		s.Stage(make([]byte, maxUnwritten+1))
		appended := make(chan error, 1)
		go func() { appended <- h.add(s, 0) }()
		if time.Sleep(time.Minute); len(appended) > 0 || !hasAlarm(o, "disk_full") {
			t.Fatalf("with full buffers, %d appends returned; alarms: %v", len(appended), o.Alarms.List())
		}
		fsys.SetCapacity(1 << 30)
		testkit.Must(t, <-appended)
	})
}

func TestWarningBeforeTheDiskFills(t *testing.T) {
	t.Parallel()
	fsys := disk.NewMem()
	o := newHistory(0, 0).options(fsys)
	s := open(t, o)
	fsys.SetCapacity(10 << 20)
	var watch spaceWatch
	for minute, step := range []struct {
		used  int
		warns bool
	}{{0, false}, {100 << 10, false}, {1 << 20, true}, {1 << 20, false}, {9800 << 10, true}, {9800 << 10, true}, {0, false}} {
		testkit.Must(t, disk.RemoveAll(fsys, "/other"))
		testkit.Must(t, fsys.MkdirAll("/other"))
		testkit.Must(t, disk.WriteFile(fsys, "/other/file", make([]byte, step.used)))
		if watch.check(s, nil, noon.Add(time.Duration(minute)*time.Minute)); hasAlarm(o, "disk_filling") != step.warns {
			t.Fatalf("minute %d: %v", minute, o.Alarms.List())
		}
	}
}
