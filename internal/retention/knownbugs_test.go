//go:build knownbugs

package retention

import (
	"context"
	"errors"
	"os"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestAnArchiveThatWasMovedByHandOutlastsAPowerCut(t *testing.T) {
	h := forgetfulHistory(100)
	dir, cutPower := disktest.Volatile(t)
	objects, s := h.archived(t)
	s.SetFloor(s.Size())
	testkit.Must(t, errors.Join(retainAll(s), os.CopyFS(dir, os.DirFS(objects.dir)), os.RemoveAll(objects.dir))) // as mv does
	s.UseArchive(Use{Archive: logtest.Must(archive.Open(cutPower(), h.Genesis)), Keep: true})
	if _, err := s.Record(0); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}

// cached is a file server that writes through to its medium, and answers every read from its cache.
type cached struct {
	*flaky
	medium bucket.Bucket
}

func (c cached) Put(ctx context.Context, name string, data []byte) error {
	return errors.Join(c.medium.Put(ctx, name, data), c.flaky.Put(ctx, name, data))
}

func (c cached) Create(ctx context.Context, name string, data []byte) error {
	return errors.Join(c.flaky.Create(ctx, name, data), c.medium.Create(ctx, name, data))
}

func TestAServersCacheIsNoCopy(t *testing.T) {
	h, medium := forgetfulHistory(100), newBucket(t)
	s := h.keeping(t, "a", cached{newBucket(t), medium})
	s.SetAgreed(s.Size())
	testkit.Must(t, retainAll(s))
	medium.lose(t, "*00000.[0-9a-f]*")
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))
	if _, err := h.restarted(t, s, medium).Record(0); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}

func TestAnIntactPackIsServedWhenItsNeighboursAreLostWithAllTheirRoots(t *testing.T) {
	h := forgetfulHistory(100)
	objects, s := h.archived(t)
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))
	objects.losePacks(t, 1, 2)
	loseRoots(t, objects, s)
	if _, err := h.restarted(t, s, objects).Record(0); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}
