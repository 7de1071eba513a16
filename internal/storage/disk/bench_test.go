package disk_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// syncBeside appends and syncs as a voter does at 40,000 commands a second until work returns, and reports how long that took.
func syncBeside(b *testing.B, dir string, work func()) {
	log, batch := logtest.Must(disk.Create(disk.OS{}, filepath.Join(dir, "log"))), make([]byte, 40<<10)
	defer log.Close()
	ctx, done := context.WithCancel(b.Context())
	go func() {
		defer done()
		work()
	}()
	// A batch that falls due during a slow sync waits for it, so each counts from when it was due.
	var waits []time.Duration
	for start := time.Now(); wait.Sleep(ctx, time.Until(start.Add(time.Duration(len(waits))*time.Millisecond))); {
		first, due := len(waits), max(len(waits), int(time.Since(start)/time.Millisecond))
		for i := first; i <= due; i++ {
			logtest.Must(log.WriteAt(batch, int64(i*len(batch))))
		}
		testkit.Must(b, log.Sync())
		for i := first; i <= due; i++ {
			waits = append(waits, time.Since(start)-time.Duration(i)*time.Millisecond)
		}
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
}

func fill(w io.Writer, mebibytes int) error {
	part := make([]byte, 1<<20)
	for range mebibytes {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkSyncBesideASnapshot writes the state of ten million accounts. Run it with -benchtime 1x.
func BenchmarkSyncBesideASnapshot(b *testing.B) {
	const mebibytes = 320
	b.Run("in pieces", func(b *testing.B) {
		dir := b.TempDir()
		syncBeside(b, dir, func() {
			logtest.Must(0, disk.WriteWith(disk.OS{}, filepath.Join(dir, "state"), func(w io.Writer) error { return fill(w, mebibytes) }))
		})
	})
	b.Run("at once", func(b *testing.B) {
		dir := b.TempDir()
		syncBeside(b, dir, func() {
			f := logtest.Must(os.Create(filepath.Join(dir, "state")))
			defer f.Close()
			logtest.Must(0, fill(f, mebibytes))
			logtest.Must(0, f.Sync())
		})
	})
}

// BenchmarkSyncBesideRetention deletes a segment every half second. Run it with -benchtime 1x.
func BenchmarkSyncBesideRetention(b *testing.B) {
	run := func(b *testing.B, fsys disk.FS) {
		dir, segments := b.TempDir(), []string{"1", "2", "3", "4", "5", "6"}
		for _, name := range segments {
			testkit.Must(b, disk.WriteWith(fsys, filepath.Join(dir, name), func(w io.Writer) error { return fill(w, 64) }))
		}
		syncBeside(b, dir, func() {
			for _, name := range segments {
				logtest.Must(0, fsys.Remove(filepath.Join(dir, name)))
				time.Sleep(time.Second / 2)
			}
		})
	}
	b.Run("in steps", func(b *testing.B) { run(b, disk.NewShedding()) })
	b.Run("at once", func(b *testing.B) { run(b, disk.OS{}) })
}
