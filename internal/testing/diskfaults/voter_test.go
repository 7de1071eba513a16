package diskfaults_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// voter runs in the test's own process, on a disk that can fail.
type voter struct {
	*testcluster.Node
	settings config.Node
	disk     *disktest.Faulty
	logger   *slog.Logger
	cancel   context.CancelFunc
	ended    chan struct{}

	mu     sync.Mutex
	tried  map[string]bool // the calls that have failed in some round
	failed string          // the one of this round
}

func newVoter(t *testing.T, n *testcluster.Node, archive string) *voter {
	settings := logtest.Must(config.ReadNode(n.Dir))
	settings.MarkDir, settings.Archive, settings.Retain = n.MarkDir, archive, 1<<20
	log := logtest.Must(os.OpenFile(filepath.Join(n.Dir, "node.log"), os.O_WRONLY|os.O_APPEND, 0))
	v := &voter{Node: n, settings: settings, disk: disktest.Wrap(disk.OS{}), logger: slog.New(slog.NewTextHandler(log, nil)), tried: map[string]bool{}}
	t.Cleanup(func() {
		v.stop()
		_ = log.Close()
	})
	return v
}

func (v *voter) start() {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	v.cancel, v.ended = cancel, ended
	go func() {
		defer close(ended)
		err := node.Run(ctx, node.Config{Settings: v.settings, MachineName: ledger.Name, Machine: ledger.Factory, FS: v.disk, Logger: v.logger})
		v.logger.Warn("ended", "error", err)
	}()
}

func (v *voter) stop() {
	v.cancel()
	<-v.ended
}

func (v *voter) hasEnded() bool {
	select {
	case <-v.ended:
		return true
	default:
		return false
	}
}

// crash stops the voter with no last checkpoint, so that its next start has to read the log.
func (v *voter) crash() {
	v.disk.Set(func(op, name string) error {
		if op == "open" && strings.HasPrefix(filepath.Base(name), "checkpoint") {
			return syscall.ENOSPC
		}
		return nil
	})
	v.stop()
	v.disk.Set(nil)
}

// arm has the next call fail that has not failed in any round, and with lasting all calls after it too.
func (v *voter) arm(lasting bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failed = ""
	v.disk.Set(func(op, _ string) error {
		call := op + callers()
		v.mu.Lock()
		defer v.mu.Unlock()
		switch {
		case v.failed == "" && !v.tried[call]:
			v.failed, v.tried[call] = call, true
			v.logger.Warn("the test fails a call", "call", call)
		case v.failed == "" || !lasting:
			return nil
		}
		return syscall.EIO
	})
}

func (v *voter) failedCall() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.failed
}

// callers tells storage calls apart, by the three places in the product that lead to each.
func callers() (places string) {
	counters := make([]uintptr, 16)
	frames := runtime.CallersFrames(counters[:runtime.Callers(3, counters)])
	for found, more := 0, true; more && found < 3; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.HasPrefix(frame.Function, "tally/") && !strings.Contains(frame.Function, "/disktest.") {
			places += fmt.Sprintf(" %s:%d", filepath.Base(frame.File), frame.Line)
			found++
		}
	}
	return places
}
