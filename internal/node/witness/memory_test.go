package witness

import (
	"context"
	"log/slog"
	"testing"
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
	m := &Memory{replica: stillLog{}, fs: fsys, path: "/held", logger: slog.New(slog.DiscardHandler), inDoubt: true, takenAt: time.Now().Add(time.Hour)}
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
