package store

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

// Its caller keeps queries out meanwhile, and a voter's journal can take the room between the two calls.
func TestABlockThatWasReadyWaitsForNoDisk(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(10, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	healed := make(chan struct{})
	heal := sync.OnceFunc(func() { close(healed) })
	defer heal()
	fsys.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpWrite {
			<-healed
		}
		return nil
	})
	testkit.Must(t, s.Ready())
	for range 64 {
		s.Stage(make([]byte, 1<<20))
	}
	added := make(chan error, 1)
	first := h.verified[0]
	go func() {
		added <- s.AppendApplying(first, nil, func(Early) [][]byte { return resultsOf(first.Block()) })
	}()
	select {
	case err := <-added:
		testkit.Must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("it waits for the disk")
	}
}

func TestNoBlockWaitsForACheckpointThatWaitsForTheHead(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(100, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	hung, healed := make(chan struct{}), make(chan struct{})
	hang := sync.OnceFunc(func() { close(hung) })
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer close(healed)
	fsys.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpWrite && filepath.Base(name) == headName {
			hang()
			<-healed
		}
		return nil
	})
	s.Stage([]byte("vote"))
	waiting.Go(func() { _ = s.Sync() })
	<-hung
	added := make(chan error, 1)
	waiting.Go(func() {
		s.capture()
		added <- h.add(s, 0)
	})
	select {
	case err := <-added:
		testkit.Must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("it waits for the disk")
	}
}

func TestASyncThatHangsInACheckpointRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(100, 20), disk.NewMem()
	options := h.options(fsys)
	options.Manual, options.Alarms = false, alarm.NewBoard(slog.New(slog.DiscardHandler))
	healed := make(chan struct{})
	s := open(t, options)
	defer close(healed)
	fsys.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpSync && strings.HasPrefix(filepath.Base(name), "checkpoint") {
			<-healed
		}
		return nil
	})
	h.fill(t, s)
	go func() { _ = s.checkpoint() }()
	awaitStuck(t, options.Alarms)
}

func TestSyncsThatReturnHideNoneThatHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var w syncWatch
		alarms := alarm.NewBoard(slog.New(slog.DiscardHandler))
		sleep := func(d time.Duration) { _ = w.time(func() error { time.Sleep(d); return nil }) }
		var hung sync.WaitGroup
		hung.Go(func() { sleep(3 * StuckAfter) })
		defer hung.Wait()
		for i, want := range []int{0, 1, 1, 1, 0} {
			sleep(StuckAfter * 7 / 10)
			if w.watch(alarms); len(alarms.List()) != want {
				t.Errorf("after %d other syncs the alarms are %v", i+1, alarms.List())
			}
		}
	})
}

func TestASyncThatHangsAtTheStartRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(100, 20), disk.NewMem()
	options := h.options(fsys)
	testkit.Must(t, open(t, options).Close())
	options.Manual, options.Alarms = false, alarm.NewBoard(slog.New(slog.DiscardHandler))
	healed := make(chan struct{})
	fsys.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			<-healed
		}
		return nil
	})
	var opening sync.WaitGroup
	defer opening.Wait()
	defer close(healed)
	opening.Go(func() {
		if s, err := Open(options); err == nil {
			_ = s.Close()
		}
	})
	awaitStuck(t, options.Alarms)
}

func awaitStuck(t *testing.T, alarms *alarm.Board) {
	t.Helper()
	isStuck := func(a alarm.Alarm) bool { return a.Code == AlarmStuck }
	for began := time.Now(); !slices.ContainsFunc(alarms.List(), isStuck); time.Sleep(upkeepInterval) {
		if time.Since(began) > time.Minute {
			t.Fatal("there is no alarm")
		}
	}
}
