package store_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// fillingDisk lets no file grow while it is full.
type fillingDisk struct {
	disk.OS
	full atomic.Bool
}

type fillingFile struct {
	disk.File
	full *atomic.Bool
}

func (d *fillingDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.OS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return fillingFile{f, &d.full}, nil
}

func (f fillingFile) WriteAt(p []byte, offset int64) (int, error) {
	if size, _ := f.Size(); f.full.Load() && offset+int64(len(p)) > size {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestAVoterWithAFullDiskHarmsNobodyAndRecovers(t *testing.T) {
	t.Parallel()
	c, filling := testcluster.Start(t, testcluster.Options{}), new(fillingDisk)
	a := c.Voters[0]
	settings, err := config.ReadNode(a.Dir)
	if err != nil {
		t.Fatal(err)
	}
	settings.MarkDir = a.MarkDir
	run := func() (stop func()) {
		a.AwaitVacant()
		ctx, cancel := context.WithCancel(c.Context())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			err := node.Run(ctx, node.Config{
				Settings: settings, MachineName: ledger.Name, Machine: ledger.Factory, FS: filling, Logger: slog.New(slog.DiscardHandler),
			})
			if ctx.Err() == nil {
				t.Errorf("the voter ended by itself: %v", err)
			}
		}()
		return func() { cancel(); <-ended }
	}
	ready := func() error { return c.Operator.Probe(t.Context(), a.Address, operator.Ready) }
	a.Stop()
	stop := run()
	defer func() { stop() }()
	c.Await(ready)
	load := c.StartLoad()

	filling.full.Store(true)
	c.AwaitAlarm(a.Name, "disk_full")
	load.AwaitProgress()
	stop()
	stop = run()
	c.AwaitAlarm(a.Name, "disk_full")
	load.AwaitProgress()

	// With another voter gone, nothing is saved unless this one has recovered.
	filling.full.Store(false)
	c.Await(ready)
	c.Voters[1].Kill()
	load.AwaitProgress()
	c.Voters[1].Start()
	stop()
	a.AwaitVacant()
	a.Start()
	load.Finish(c.Voters...)
}
