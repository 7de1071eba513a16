package snapshot

import (
	"errors"
	"net"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/testing/kit/logtest"
)

const idsPerFrame = idFrameSize / idSize

// slowIDs takes a quarter of a peer's patience over each frame of ids, and then ends with err.
type slowIDs struct {
	Source
	count  int
	err    error
	listed chan struct{}
}

func (s slowIDs) RecentIDs(_ uint64, each func(store.Known)) (int64, error) {
	defer close(s.listed)
	for i := range s.count {
		if i%idsPerFrame == 0 {
			time.Sleep(frameTimeout / 4)
		}
		each(store.Known{Index: uint64(i)})
	}
	return 7, s.err
}

// lendSlowly returns the borrower's end of a connection, and a channel that is closed once the ids are listed.
func lendSlowly(t *testing.T, count int, err error) (net.Conn, <-chan struct{}) {
	source, served := slowIDs{count: count, err: err, listed: make(chan struct{})}, make(chan struct{})
	near, far := net.Pipe()
	go func() {
		defer close(served)
		_ = NewServer(source, 2, 1<<30).Serve(&transport.Conn{Conn: far, Peer: pki.Identity{Name: "c", Roles: pki.Voter}})
	}()
	t.Cleanup(func() { _ = near.Close(); <-served })
	return near, source.listed
}

func drained(w *Window) (all []store.Known) {
	_ = w.Drain(func(ids []store.Known) error {
		all = append(all, ids...)
		return nil
	})
	return all
}

func TestALoanOfIDsLeavesLittleGarbage(t *testing.T) {
	const count = 40 * idsPerFrame
	synctest.Test(t, func(t *testing.T) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		conn, _ := lendSlowly(t, count, nil)
		window, err := FetchIDs(t.Context(), conn, 1, newSpool(t))
		got := 0
		err = errors.Join(err, window.Drain(func(ids []store.Known) error { got += len(ids); return nil }))
		runtime.ReadMemStats(&after)
		// The lender, which is in this process too, takes one copy, and the borrower another.
		if each := (after.TotalAlloc - before.TotalAlloc) / count; err != nil || got != count || each > 4*idSize {
			t.Fatalf("%d of %d ids took %d bytes each: %v", got, count, each, err)
		}
	})
}

func TestIDsAreBorrowedHoweverLongTheyTakeToList(t *testing.T) {
	for _, count := range []int{0, 6*idsPerFrame - 1, 6 * idsPerFrame} {
		synctest.Test(t, func(t *testing.T) {
			conn, _ := lendSlowly(t, count, nil)
			window, err := FetchIDs(t.Context(), conn, 1, newSpool(t))
			ids := drained(&window)
			if err != nil || len(ids) != count || window.Forgotten != 7 {
				t.Fatalf("%d of %d ids, forgotten up to %d: %v", len(ids), count, window.Forgotten, err)
			}
			for i, k := range ids {
				if k.Index != uint64(i) {
					t.Fatalf("id %d has index %d", i, k.Index)
				}
			}
		})
	}
}

func TestAListOfIDsThatFailsPartWayGivesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := lendSlowly(t, 3*idsPerFrame, errors.New("it has dropped some"))
		if window, err := FetchIDs(t.Context(), conn, 1, newSpool(t)); err == nil || !strings.Contains(err.Error(), "dropped some") || len(window.frames) > 0 {
			t.Fatalf("%d batches: %v", len(window.frames), err)
		}
	})
}

func TestABorrowerThatReadsNothingDoesNotHoldUpTheListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, listed := lendSlowly(t, 3*idsPerFrame, nil)
		began := time.Now()
		if _, _, err := ask(t.Context(), conn, msgAskIDs, make([]byte, 8)); err != nil {
			t.Fatal(err)
		}
		if <-listed; time.Since(began) != 3*frameTimeout/4 {
			t.Fatalf("the listing took %v", time.Since(began))
		}
	})
}

func newSpool(t *testing.T) *Draft {
	d := logtest.Must(logtest.Must(OpenFolder(disk.OS{}, t.TempDir())).Scratch())
	t.Cleanup(func() { _ = d.Discard() })
	return d
}

func TestAnIDThatChangesInItsFileIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := lendSlowly(t, 3, nil)
		spool := newSpool(t)
		window := logtest.Must(FetchIDs(t.Context(), conn, 1, spool))
		err := errors.Join(spool.write(idSize, []byte{1}), window.Drain(func([]store.Known) error { return errors.New("they were stored") }))
		if !errors.Is(err, store.ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A voter asks the second seat too once a loan has taken a second, as any large one does.
func TestTwoLoansOfIDsFitTheMemoryThatIsAllowedForTheWindow(t *testing.T) {
	const count, allowed = 40 * idsPerFrame, 2 * 40 // bytes an id, doubled as docs/sizing.md says
	synctest.Test(t, func(t *testing.T) {
		var loans [2]Window
		before := liveHeap()
		for i := range loans {
			conn, _ := lendSlowly(t, count, nil)
			loans[i] = logtest.Must(FetchIDs(t.Context(), conn, 1, newSpool(t)))
		}
		if each := (liveHeap() - before) / count; each > allowed {
			t.Errorf("they hold %d bytes an id, and %d are allowed", each, allowed)
		}
		runtime.KeepAlive(loans)
	})
}
