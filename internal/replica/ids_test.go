package replica_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/transport"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// borrower is a voter that has started from a snapshot, and asks the other two for the ids before it.
type borrower struct {
	*node
	lenders []*node
	asked   atomic.Int64
	ended   chan error
	stop    func()
}

// newBorrower leaves all three voters at the end of the log, which has forgotten 100 of its ids.
func newBorrower(w *world) *borrower {
	w.log.Fill(1000)
	w.log.Tail.Forgotten = logtest.Entry(99).ID.Time()
	voters := withSnapshot(w)
	n := voters[2]
	n.restart(func() { n.fs, n.cfg.Voter = disk.NewMem(), false }) // As a voter it would want a source with an archive.
	testkit.Must(w.t, n.fetch(voters[0].address()))
	b, dial := &borrower{node: n, lenders: voters[:2]}, n.cfg.Dial
	n.restart(func() {
		n.cfg.Voter, n.cfg.Dial = true, func(ctx context.Context, address string) (*transport.Conn, error) {
			b.asked.Add(1)
			conn, err := dial(ctx, address)
			if err == nil && address == voters[0].address() {
				conn.Peer.Name = voters[0].cfg.Name // also behind a mock
			}
			return conn, err
		}
	})
	n.follow(w.size())
	return b
}

// forget certifies a block that forgets 500 more ids, and gives it to these nodes alone.
func (w *world) forget(nodes ...*node) {
	w.log.Tail.Forgotten += 500
	w.transfer()
	for _, n := range nodes {
		n.follow(w.size())
	}
}

// borrow runs FetchIDs until it ends, or has dialled that often.
func (b *borrower) borrow(dials int64) {
	ctx, cancel := context.WithCancel(b.w.t.Context())
	ended, before := make(chan error, 1), b.asked.Load()
	b.ended, b.stop = ended, cancel
	go func() { ended <- b.FetchIDs(ctx) }()
	for len(ended) == 0 && b.asked.Load() < before+dials {
		time.Sleep(time.Millisecond)
	}
}

// checkWindow demands every id that the voter's own log has not forgotten, unless the store says that it lacks some.
func (b *borrower) checkWindow() {
	t := b.w.t
	t.Helper()
	if b.Store().LacksIDs() {
		return
	}
	view := b.View()
	var got, want []store.Known
	for i, e := range b.w.log.Entries[:view.Size] {
		if e.Kind.FromClient() && e.ID.Time() > view.Certificate.Forgotten {
			want = append(want, store.Known{ID: e.ID, Index: uint64(i), Leaf: e.Leaf()})
		}
	}
	testkit.Must(t, b.Store().IDsAfter(view.Certificate.Forgotten, func(k store.Known) error {
		got = append(got, k)
		return nil
	}))
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Fatalf("the voter would order with %d of the %d ids that its log remembers", len(got), len(want))
	}
}

func (b *borrower) awaitWindow() {
	b.w.t.Helper()
	testkit.Must(b.w.t, <-b.ended)
	if b.checkWindow(); b.Store().LacksIDs() {
		b.w.t.Fatal("the voter still lacks ids")
	}
}

func TestVoterLacksIDsUntilItsLogHasForgottenWhatTheLenderHas(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	w.forget(b.lenders...)
	b.borrow(2)
	b.checkWindow()
	b.stop()
	if <-b.ended == nil {
		t.Fatal("it took the ids with its log behind the lender's")
	}
	b.restart()
	b.checkWindow()

	b.borrow(1)
	b.follow(w.size())
	b.awaitWindow()
	b.restart()
	b.awaitReady()
	b.checkWindow()
}

// The two voters that are left need each other, so the log goes no further until this one votes.
func TestVoterBorrowsAgainIfTheLendersLogIsOutOfReach(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	w.forget(b.lenders[0])
	b.borrow(1)
	b.awaitWindow()
}

func TestAVoterThatCanGetNoIDsSaysSo(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	for _, lender := range b.lenders {
		lender.kill()
	}
	b.borrow(1)
	w.until("it raises its alarm", func() bool { return b.alarmed("ids_missing") })
	testkit.Must(t, b.lenders[1].start())
	b.awaitWindow()
	if b.alarmed("ids_missing") {
		t.Fatal("the alarm stays")
	}
}

func TestAVoterBorrowsIDsWithoutWaitingOutASilentSeat(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	dial := b.cfg.Dial
	b.restart(func() {
		b.cfg.Dial = func(ctx context.Context, address string) (*transport.Conn, error) {
			if address == b.lenders[0].address() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return dial(ctx, address)
		}
	})
	b.borrow(0)
	w.until("it has the ids", func() bool { return len(b.ended) > 0 })
	b.awaitWindow()
}

func TestAVoterBorrowsIDsFromASeatThatIsSlowToAnswer(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	dial := b.cfg.Dial
	b.restart(func() {
		b.cfg.Dial = func(ctx context.Context, address string) (*transport.Conn, error) {
			if !wait.Sleep(ctx, 1500*time.Millisecond) {
				return nil, ctx.Err()
			}
			return dial(ctx, address)
		}
	})
	b.borrow(0)
	w.until("it has the ids", func() bool { return len(b.ended) > 0 })
	b.awaitWindow()
}

// unheard takes a request, and answers once it is closed.
type unheard struct {
	net.Conn
	closed chan struct{}
	close  func()
}

func (u unheard) Read([]byte) (int, error) {
	<-u.closed
	return 0, net.ErrClosed
}

func (u unheard) Close() error {
	u.close()
	return u.Conn.Close()
}

// A lender whose disk is slow keeps every deadline for a frame, so this one has none.
func TestAVoterBorrowsIDsWithoutWaitingOutASlowLender(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	dial := b.cfg.Dial
	b.restart(func() {
		b.cfg.Dial = func(ctx context.Context, address string) (*transport.Conn, error) {
			conn, err := dial(ctx, address)
			if err == nil && address == b.lenders[0].address() {
				closed := make(chan struct{})
				conn.Conn = unheard{conn.Conn, closed, sync.OnceFunc(func() { close(closed) })}
			}
			return conn, err
		}
	})
	b.borrow(0)
	w.until("it has the ids", func() bool { return len(b.ended) > 0 })
	b.awaitWindow()
}

// gatedIndex holds up reads of the index, but for its first tiles, while its gate is locked.
type gatedIndex struct {
	disk.FS
	gate *sync.RWMutex
}

type gatedFile struct {
	disk.File
	gate *sync.RWMutex
}

func (g gatedIndex) OpenFile(name string, flag int) (disk.File, error) {
	f, err := g.FS.OpenFile(name, flag)
	if err == nil && strings.Contains(name, "/index/") {
		f = gatedFile{f, g.gate}
	}
	return f, err
}

func (g gatedFile) ReadAt(p []byte, at int64) (int, error) {
	if at >= 256<<10 {
		g.gate.RLock()
		defer g.gate.RUnlock()
	}
	return g.File.ReadAt(p, at)
}

// Reading the later ids would send the borrower no frame, so on a slow disk the loan would time out.
func TestALenderReadsNoIDsAfterTheSnapshot(t *testing.T) {
	const before = 300
	w := newWorld(t)
	w.log.Fill(30_000) // more tiles than a store caches
	gate := new(sync.RWMutex)
	lender := w.add("voter-a", func(n *node) { n.storeFS = func(fsys disk.FS) disk.FS { return gatedIndex{fsys, gate} } })
	w.step()
	lender.restart(func() { // After a clean close, a start has none of the index in memory.
		testkit.Must(t, logtest.Must(store.Open(store.Options{FS: lender.fs, Dir: dataDir, Genesis: lender.cfg.Genesis})).Close())
	})
	lender.awaitReady()
	gate.Lock()
	defer gate.Unlock()
	conn := logtest.Must(w.dial(t.Context(), lender.address()))
	spool := logtest.Must(logtest.Must(snapshot.OpenFolder(disk.OS{}, t.TempDir())).Scratch())
	defer func() { testkit.Must(t, spool.Discard()) }()
	window, got := logtest.Must(snapshot.FetchIDs(t.Context(), conn, before, spool)), 0
	if err := window.Drain(func(ids []store.Known) error { got += len(ids); return nil }); err != nil || got != before {
		t.Fatalf("%d ids: %v", got, err)
	}
}
