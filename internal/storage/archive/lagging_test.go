package archive_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// lagging is a bucket whose listings lack every name from one on, and do not say so.
type lagging struct {
	bucket.Bucket
	from string
}

func (l lagging) List(ctx context.Context, folder string) ([]string, error) {
	names, err := l.Bucket.List(ctx, folder)
	return slices.DeleteFunc(names, func(name string) bool { return name >= l.from }), err
}

// openLagging saves five packs, each with a seal, and lists those before one.
func openLagging(t *testing.T, listed uint64) (a *archive.Archive, dir string) {
	dir = t.TempDir()
	a = logtest.Must(archive.New(lagging{logtest.Must(bucket.Open(dir)), fmt.Sprintf("%020d", listed*pack)}, sample().Genesis))
	for n := range uint64(5) {
		save(t, a, sample(), n*pack, (n+1)*pack)
	}
	return a, dir
}

func TestAListingAloneCallsNothingMissing(t *testing.T) {
	t.Parallel()
	a, dir := openLagging(t, 1)
	testkit.Must(t, a.Check(t.Context(), 0, 5*pack))
	testkit.Must(t, a.CheckRange(t.Context(), 0, 5*pack))
	for _, name := range logtest.Must(filepath.Glob(dir + "/*/packs/*/*08192.?????*")) {
		testkit.Must(t, os.Remove(name))
	}
	err := a.Check(t.Context(), 0, 5*pack)
	if gone, _ := errors.AsType[archive.VanishedError](err); gone.First != 2*pack || gone.End != 3*pack {
		t.Fatalf("with the third pack's part gone: %v", err)
	}
}

func TestAListingAloneDoesNotSayWhereTheArchiveEnds(t *testing.T) {
	t.Parallel()
	for _, listed := range []uint64{0, 1, 3} {
		a, _ := openLagging(t, listed)
		var last archive.Sealed
		for sealed, err := range a.Seals(t.Context()) {
			testkit.Must(t, err)
			last = sealed
		}
		newest, packed := logtest.Must(a.Newest(t.Context())), logtest.Must(a.Packed(t.Context()))
		if last.Anchor.Size() != 5*pack || newest.Anchor.Size() != 5*pack || packed != 5*pack {
			t.Errorf("with %d packs listed, the seals end at %d, the newest at %d, and the packs at %d", listed, last.Anchor.Size(), newest.Anchor.Size(), packed)
		}
	}
}
