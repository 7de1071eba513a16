package store

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
)

func TestNoReaderOfABusyArchiveIsRefusedForTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := &history{Log: logtest.New("busy")}
		s := open(t, h.retaining(disk.NewMem(), t.TempDir()))
		slowly := func(ctx context.Context, _ *archive.Archive, _ Anchor) (bool, error) {
			time.Sleep(6 * time.Second)
			return true, ctx.Err()
		}
		var reads sync.WaitGroup
		for i := 0; i < 1000 && !t.Failed(); i++ {
			reads.Go(func() {
				if _, err := current(s, func(v *view) (bool, error) { return fromArchive(s, v, slowly) }); err != nil {
					t.Errorf("read %d: %v", i, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
	})
}
