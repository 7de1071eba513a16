package witness

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/replica"
	"tally/internal/state"
	"tally/internal/storage/disk"
)

type stillLog struct{}

func (stillLog) View() *replica.View              { return &replica.View{Facts: state.NewFacts(nil)} }
func (stillLog) SeeLogGoOn(context.Context) error { return nil }

// stalledFS holds up each write until it is let go.
type stalledFS struct {
	disk.FS
	entered, letGo chan struct{}
}

func (s stalledFS) OpenFile(name string, flag int) (disk.File, error) {
	s.entered <- struct{}{}
	<-s.letGo
	return s.FS.OpenFile(name, flag)
}

func TestNoBlockWaitsForTheEndOfADoubtToBeSynced(t *testing.T) {
	fsys := stalledFS{disk.NewMem(), make(chan struct{}, 2), make(chan struct{})}
	defer close(fsys.letGo)
	m := &Memory{replica: stillLog{}, fs: fsys, path: "/held", logger: slog.New(slog.DiscardHandler), now: time.Now, inDoubt: true, takenAt: time.Now().Add(time.Hour)}
	go m.raise(true)
	<-fsys.entered
	taken := make(chan struct{})
	go func() {
		m.Taking()
		close(taken)
	}()
	select {
	case <-taken:
	case <-time.After(time.Minute):
		t.Error("the block waits for the disk, and would take that for another standstill")
	}
}

type movingLog struct {
	stillLog
	view replica.View
}

func (l *movingLog) View() *replica.View { return &l.view }

func TestALearnerThatSawTheLogGoOnForAMomentIsItsWitness(t *testing.T) {
	for name, c := range map[string]struct {
		age             time.Duration // of the blocks that follow a standstill
		started, copied bool
	}{
		"new blocks":                {0, false, false},
		"old blocks":                {time.Minute, false, true},
		"blocks ahead of its clock": {-time.Minute, false, true},
		"new blocks after a start":  {0, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &movingLog{view: *stillLog{}.View()}
			l.view.Certificate.Time = time.Now().UnixMilli()
			m := &Memory{replica: l, fs: disk.NewMem(), path: "/held", logger: slog.New(slog.DiscardHandler), now: time.Now, inDoubt: c.started, takenAt: time.Now()}
			time.Sleep(time.Hour)
			for range 2 {
				m.Taking()
				l.view.Certificate.Time = time.Now().Add(-c.age).UnixMilli()
			}
			if copied := m.held < l.view.Certificate.Time; copied != c.copied {
				t.Errorf("%s: they count as copied: %v", name, copied)
			}
		})
	}
}
