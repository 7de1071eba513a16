package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// mendedWithoutIndex returns a copy of a folder that has lost some files of its log, has mended them, and has then lost its index.
func (h *history) mendedWithoutIndex(t *testing.T, whole *disk.Mem, peer *Store, lost ...extent) *disk.Mem {
	t.Helper()
	fsys := whole.Clone()
	for _, f := range lost {
		testkit.Must(t, fsys.Remove(peer.log.name(f.at)))
	}
	o := h.options(fsys)
	o.Fetch, o.FetchEnding = h.fetch, func(_ context.Context, size uint64) (verify.Certificate, []byte, error) {
		span, err := peer.Read(size-1, 1)
		return span.Certificate, span.Order, err
	}
	s := open(t, o)
	testkit.Must(t, errors.Join(s.repairs.mendFiles(), s.Close(), disk.RemoveAll(fsys, filepath.Join(testDir, indexDir))))
	return fsys
}

func TestAMendedLogOutlivesItsIndex(t *testing.T) {
	t.Parallel()
	h := newHistory(2700, 9)
	whole, _ := h.stopped(t)
	peer, files := open(t, h.options(whole.Clone())), logtest.Must(listSegments(whole, logPath))
	for i := range files {
		for _, lost := range [][]extent{files[i : i+1], files[i:min(i+3, len(files))]} {
			fsys := h.mendedWithoutIndex(t, whole, peer, lost...)
			for range 2 { // A rebuilt index can be lost again.
				s := open(t, h.options(fsys))
				last, _ := s.Last()
				if s.Damaged() || s.Size() != h.Tree.Size() || last.Certificate.Tail != h.Tail || len(s.Handovers()) != len(h.Handovers) || len(journalOf(t, s)) > 0 {
					t.Fatalf("with %v mended: damaged: %v; %+v", lost, s.Damaged(), s.Status())
				}
				h.check(t, s, 0)
				h.checkFeed(t, s, 64<<10)
				testkit.Must(t, errors.Join(s.Close(), disk.RemoveAll(fsys, filepath.Join(testDir, indexDir))))
			}
		}
	}
}

func TestAMendedLogThatIsPrunedOutlivesItsIndex(t *testing.T) {
	t.Parallel()
	h, whole, first := prunedPastAHighTile(t, 16<<10)
	peer, files := open(t, h.options(whole.Clone())), logtest.Must(listSegments(whole, logPath))
	base := slices.IndexFunc(files, func(f extent) bool {
		return f.end() > (&blockFinder{store: peer, view: peer.view.Load()}).recordOf(first)
	})
	for _, lost := range [][]extent{files[base : base+1], files[base+1 : base+12], files[len(files)/2:][:12]} {
		h.checkReindexed(t, h.mendedWithoutIndex(t, whole, peer, lost...), first)
	}
}

func TestABridgeOverDamagedEntriesLeavesAVerifiedPrefix(t *testing.T) {
	t.Parallel()
	h := newHistory(2700, 9)
	whole, _ := h.stopped(t)
	peer, files := open(t, h.options(whole.Clone())), logtest.Must(listSegments(whole, logPath))
	for _, gone := range files[2:4] {
		fsys := h.mendedWithoutIndex(t, whole, peer, files[2])
		testkit.Must(t, fsys.Remove(peer.log.name(gone.at)))
		s := open(t, h.options(fsys))
		if !s.Damaged() || s.Size() == 0 {
			t.Fatalf("damaged: %v; %+v", s.Damaged(), s.Status())
		}
		h.checkFeed(t, s, 1)
		h.fill(t, s)
		h.check(t, s, 0)
	}
}
