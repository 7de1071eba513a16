package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
)

func TestReadsDoNotPileUpAtAnArchiveThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &history{Log: logtest.New("hangs")}
		s := open(t, h.retaining(disk.NewMem(), newBucket(t)))
		read := func(work func()) error {
			_, err := current(s, func(v *view) (bool, error) {
				return fromArchive(s, v, func(context.Context, *archive.Archive, Anchor) (bool, error) {
					work()
					return true, nil
				})
			})
			return err
		}
		back := make(chan struct{})
		for range 500 {
			go func() { _ = read(func() { <-back }) }()
		}
		synctest.Wait()
		if err := read(func() {}); err != nil {
			t.Errorf("beside a burst: %v", err)
		}
		time.Sleep(5 * time.Second)
		if err := read(func() {}); !errors.Is(err, ErrPruned) {
			t.Errorf("beside reads that hang: %v", err)
		}
		close(back)
		synctest.Wait()
		if err := read(func() {}); err != nil {
			t.Errorf("once the archive is back: %v", err)
		}
	})
}
