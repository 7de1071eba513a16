package archive_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// keptRoots are the roots that a voter copies from an archive's heads.
func keptRoots(t *testing.T, m *memory, anchor archive.Anchor) (roots.Files, []roots.Subtree) {
	files := roots.Files{FS: disk.NewMem(), Dir: "/index"}
	testkit.Must(t, files.FS.MkdirAll(files.Dir))
	return files, logtest.Must((&roots.Filler{Files: files}).Fill(t.Context(), anchor.Entries, anchor.Results, []roots.Source{m.open().Roots}))
}

// losePack also loses the roots that lie apart from it, so that only the nodes can stand in.
func (m *memory) losePack(n uint64) {
	maps.DeleteFunc(m.objects, func(name string, _ []byte) bool {
		return !strings.Contains(name, "/seals/") && strings.HasPrefix(path.Base(name), fmt.Sprintf("%020d", n*pack))
	})
}

func TestNoSetOfLostPacksHidesAnother(t *testing.T) {
	t.Parallel()
	source := sample()
	whole, anchor := saved(t, source), anchorAt(source, 5*pack)
	files, holes := keptRoots(t, whole, anchor)
	if len(holes) > 0 {
		t.Fatalf("a whole archive leaves the holes %v", holes)
	}
	hiddenWithout := 0
	for lost := range 1 << 5 {
		m := whole.clone()
		for n := range uint64(5) {
			if lost>>n&1 == 1 {
				m.losePack(n)
			}
		}
		alone, a := m.open(), m.open()
		a.UseRoots(files.Read)
		for n := range uint64(5) {
			index := n*pack + 5
			want := source.Entries[index]
			r, err := a.Record(t.Context(), anchor, index)
			at, found, lookupErr := a.Lookup(t.Context(), anchor, want.ID)
			if lost>>n&1 == 1 {
				testkit.WantError(t, err, archive.ErrMissing)
				testkit.WantError(t, lookupErr, archive.ErrMissing)
			} else if errors.Join(err, lookupErr) != nil || r.Entry.Leaf() != want.Leaf() || !found || at != index {
				t.Fatalf("with the packs %05b lost, entry %d gives %v, and its id %v", lost, index, err, lookupErr)
			} else if _, err := alone.Record(t.Context(), anchor, index); err != nil {
				hiddenWithout++
			}
		}
	}
	if t.Logf("without the roots, %d of 80 are hidden", hiddenWithout); hiddenWithout == 0 {
		t.Error("no case needed the roots")
	}
}

func TestRootsThatWereLostBeforeAVoterKeptThemAreNamed(t *testing.T) {
	t.Parallel()
	m := saved(t, sample())
	m.losePack(3)
	m.losePack(4)
	if _, holes := keptRoots(t, m, anchorAt(sample(), 5*pack)); len(holes) != 1 || holes[0].String() != "the entries from index 0 up to 16384" {
		t.Fatalf("the holes are %v", holes)
	}
}

func TestRootsThatNobodyHasAreNotAskedForWithEveryRead(t *testing.T) {
	t.Parallel()
	m, anchor := saved(t, sample()), anchorAt(sample(), 5*pack)
	m.losePack(3)
	m.losePack(4)
	synctest.Test(t, func(t *testing.T) {
		a, asked := m.open(), atomic.Int64{}
		a.UseRoots(func(context.Context, roots.Subtree, int) ([]roots.Node, error) {
			asked.Add(1)
			return nil, roots.ErrUnknown
		})
		for round := range int64(3) {
			for range 10 {
				_, err := a.Record(t.Context(), anchor, 0)
				testkit.WantError(t, err, archive.ErrMissing)
			}
			if asked.Load() != round+1 {
				t.Fatalf("after %d minutes it has asked %d times", round, asked.Load())
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestHeadsOfAnotherHistoryHideNoTruePack(t *testing.T) {
	t.Parallel()
	source, other := sample(), logtest.New("archive")
	other.Fill(2 * pack)
	m, theirs, anchor := saved(t, source), saved(t, sourceOf(other)), anchorAt(source, 5*pack)
	files, _ := keptRoots(t, m, anchor)
	head := m.named(1, true)[0]
	m.objects[head] = theirs.objects[head]
	a := m.open()
	a.UseRoots(files.Read)
	if reached, err := readBack(t, a, source, 0, 5*pack); reached != pack || !errors.Is(err, archive.ErrDamaged) {
		t.Fatalf("reads end at index %d: %v", reached, err)
	}
}
