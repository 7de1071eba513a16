package replica_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/recovery/mark"
	"tally/internal/recovery/mark/marktest"
	"tally/internal/replica"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

const dataDir = "/data"

// world is a certified log and the replicas that follow it. The test plays the voters' part.
type world struct {
	t   *testing.T
	log *logtest.Log

	mu      sync.Mutex
	nodes   []*node
	pending []verify.Entry
	sources map[string]func(net.Conn) // mock sources, by address
	// transfers are closed as each ends. A WaitGroup will not do, since a voter may dial during a wait.
	transfers []chan struct{}
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return &world{t: t, log: logtest.New(t.Name()), sources: map[string]func(net.Conn){}}
}

type node struct {
	storeFS func(disk.FS) disk.FS // if set, it stands between the store and the disk
	*replica.Replica
	w       *world
	cfg     replica.Config
	fs      *disk.Mem
	archive *archive.Archive // if set, the node retains as little as it can
	seat    string           // if it is a voter
	opening context.Context  //nolint:containedctx // If set, it ends a start.
	cutOff  bool
	running func() // stops it; nil while it is down
}

func (w *world) add(name string, change ...func(*node)) *node {
	n := &node{w: w, fs: disk.NewMem()}
	n.cfg = replica.Config{
		Genesis: w.log.Genesis, Dir: dataDir, Machine: ledger.Factory, Name: name, MarkDir: marktest.Dir(w.t),
		Log: n.log, Dial: w.dial, CheckpointEvery: time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	}
	if seat, seated := w.log.Membership.SeatOf(name); seated {
		n.seat, n.cfg.Voter = w.log.Membership.Seats[seat].Name, true
	}
	for _, f := range change {
		f(n)
	}
	w.mu.Lock()
	w.nodes = append(w.nodes, n)
	w.mu.Unlock()
	w.t.Cleanup(n.kill)
	testkit.Must(w.t, n.start())
	return n
}

func (w *world) voters(change ...func(*node)) []*node {
	return []*node{w.add("voter-a", change...), w.add("voter-b", change...), w.add("voter-c", change...)}
}

func snapshotOften(n *node) { n.cfg.SnapshotEvery = 1 }

func (n *node) start() (err error) {
	n.cfg.FS, n.cfg.Alarms = n.fs, alarm.NewBoard(n.cfg.Logger)
	options := store.Options{FS: n.fs, Dir: dataDir, Genesis: n.cfg.Genesis}
	if n.storeFS != nil {
		options.FS = n.storeFS(n.fs)
	}
	if n.archive != nil {
		options.Archive, options.Retain = n.archive, 1
	}
	if n.cfg.Store, err = store.Open(options); err != nil {
		return err
	}
	n.cfg.Retention = retention.New(n.cfg.Store, "")
	n.cfg.Retention.UseArchive(retention.Use{Archive: n.archive, Keep: n.archive != nil})
	n.cfg.Retention.Start()
	r, err := replica.Open(cmp.Or(n.opening, context.Background()), n.cfg)
	if err != nil {
		n.cfg.Retention.Close()
		return errors.Join(err, n.cfg.Store.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var run sync.WaitGroup
	run.Go(func() { _ = r.Run(ctx) })
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.Replica, n.running = r, func() {
		cancel()
		run.Wait()
		n.cfg.Retention.Close()
		testkit.Must(n.w.t, r.Close())
		_ = r.Store().Close() // Some tests break its disk.
	}
	return nil
}

// kill leaves the disk as it is at this moment, with no clean close.
func (n *node) kill() {
	if n.running != nil {
		n.fs = n.fs.Clone()
		n.running()
		n.w.mu.Lock()
		defer n.w.mu.Unlock()
		n.running = nil
	}
}

func (n *node) restart(whileDown ...func()) {
	n.w.t.Helper()
	testkit.Must(n.w.t, n.Store().Sync())
	n.kill()
	for _, f := range whileDown {
		f()
	}
	testkit.Must(n.w.t, n.start())
}

func (n *node) reboot() {
	testkit.Must(n.w.t, os.Remove(mark.Path(n.cfg.MarkDir, replica.MarkName(n.cfg.Genesis, n.cfg.Name))))
}

func (n *node) log(kind verify.Kind, command []byte) error {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	if !n.cutOff {
		n.w.pending = append(n.w.pending, verify.Entry{Kind: kind, Submitter: n.seat, Command: slices.Clone(command)})
	}
	return nil
}

func (n *node) cut(off bool) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.cutOff = off
}

func (n *node) address() string {
	if seat, seated := n.w.log.Genesis.Membership.SeatOf(n.cfg.Name); seated {
		return n.w.log.Genesis.Membership.Seats[seat].Address
	}
	return n.cfg.Name
}

// dial connects in memory.
func (w *world) dial(_ context.Context, address string) (*transport.Conn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	serve, peer := w.sources[address], address
	for _, n := range w.nodes {
		if serve == nil && n.address() == address && n.running != nil {
			serve, peer = n.ServeSnapshot, n.cfg.Name
		}
	}
	if serve == nil {
		return nil, fmt.Errorf("nobody is at %s", address)
	}
	near, far := net.Pipe()
	ended := make(chan struct{})
	w.transfers = append(w.transfers, ended)
	caller := pki.Identity{Name: fmt.Sprint("caller-", len(w.transfers))} // A name gets one place.
	go func() {
		defer close(ended)
		serve(&transport.Conn{Conn: far, Peer: caller})
		_ = far.Close()
	}()
	return &transport.Conn{Conn: near, Peer: pki.Identity{Name: peer}}, nil
}

// awaitTransfers waits for all that have begun.
func (w *world) awaitTransfers() {
	w.mu.Lock()
	begun := w.transfers
	w.mu.Unlock()
	for _, ended := range begun {
		<-ended
	}
}

func (w *world) mock(address string, serve func(net.Conn)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sources[address] = serve
}

// follow gives a node the blocks that it lacks, up to a size.
func (n *node) follow(size uint64) {
	n.w.t.Helper()
	for _, b := range n.w.log.Blocks {
		if b.Certificate.Size > n.View().Size && b.Certificate.Size <= size {
			if _, err := n.Accept(b, nil); errors.Is(err, replica.ErrHalted) {
				return
			} else if !errors.Is(err, verify.ErrStale) {
				testkit.Must(n.w.t, err)
			}
		}
	}
}

// step certifies what the nodes have asked to log, and feeds all that are connected.
func (w *world) step() {
	w.t.Helper()
	w.mu.Lock()
	pending := w.pending
	w.pending = nil
	w.mu.Unlock()
	if len(pending) > 0 {
		w.log.Append(pending...)
	}
	for _, n := range w.nodes {
		if n.running != nil && !n.cutOff {
			n.follow(w.size())
		}
	}
}

func (w *world) size() uint64 { return w.log.Tree.Size() }

func (w *world) until(what string, done func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if w.step(); done() {
			return
		}
		if time.Now().After(deadline) {
			w.t.Fatalf("still waiting until %s", what)
		}
	}
}

func (w *world) submit(commands ...ledger.Command) {
	var entries []verify.Entry
	for i, c := range commands {
		e := logtest.Entry(int(w.size()) + i)
		e.Kind, e.Submitter, e.Command = verify.KindCommand, logtest.Issuer, c.Encode()
		entries = append(entries, e)
	}
	w.log.Append(entries...)
}

// openAccounts opens the issuing account 0, and that many more with 1000 each.
func (w *world) openAccounts(count uint32) {
	w.submit(ledger.Open{Issuing: true}, ledger.Open{Account: 1, Count: count, Amount: 1000})
}

func (w *world) transfer() { w.submit(ledger.Transfer{From: 0, To: 1, Amount: 1}) }

// reach makes a transfer, and goes on until a figure of each node's status is past it.
// It makes more meanwhile, since a busy node may pass over a checkpoint.
func (w *world) reach(what string, figure func(replica.Status) uint64, nodes ...*node) {
	w.t.Helper()
	w.transfer()
	size, steps := w.size(), 0
	w.until(what, func() bool {
		if !slices.ContainsFunc(nodes, func(n *node) bool { return figure(n.Status()) < size }) {
			return true
		}
		if steps++; steps%100 == 0 {
			w.transfer()
		}
		return false
	})
}

func (w *world) agree(nodes ...*node) {
	w.t.Helper()
	w.reach("a state hash is agreed", func(s replica.Status) uint64 { return s.StateHash }, nodes...)
}

func (w *world) snapshot(nodes ...*node) {
	w.t.Helper()
	w.reach("a snapshot is taken", func(s replica.Status) uint64 { return s.Snapshot }, nodes...)
}

func (n *node) readErr() error {
	_, err := n.Fresh(n.w.t.Context(), replica.Freshness{})
	if _, _, queryErr := n.Query(machine.Caller{}, nil); errors.Is(queryErr, machine.ErrBadQuery) && err != nil {
		n.w.t.Errorf("a query was let in although reads are refused: %v", err)
	}
	return err
}

func (n *node) awaitReady() {
	n.w.t.Helper()
	n.w.until(n.cfg.Name+" serves reads", func() bool { return n.Status().NotReady == "" })
}

func (n *node) refuses(when string) {
	n.w.t.Helper()
	if err := n.readErr(); !errors.Is(err, replica.ErrNotReady) {
		n.w.t.Fatalf("%s, a read got %v", when, err)
	}
}

func (n *node) alarmed(code string) bool {
	return slices.ContainsFunc(n.cfg.Alarms.List(), func(a alarm.Alarm) bool { return a.Code == code })
}

// checkLedger compares a node's answer and stored results with a ledger that replays the whole log.
func (n *node) checkLedger() {
	t := n.w.t
	t.Helper()
	n.awaitReady()
	answer, view, err := n.Query(machine.Caller{ReadsAll: true}, ledger.AccountQuery(1))
	testkit.Must(t, err)
	reference := ledger.New(logtest.Issuer)
	for i, e := range n.w.log.Entries[:view.Size] {
		var want []byte
		if e.Kind == verify.KindCommand {
			want = reference.Apply(uint64(i), e.Submitter, e.Command)
		}
		if got, err := n.Store().Result(uint64(i)); uint64(i) >= n.Store().First() && (err != nil || !slices.Equal(got, want)) {
			t.Fatalf("the result at index %d is %x, %v; want %x", i, got, err, want)
		}
	}
	if want, _ := reference.Account(1); logtest.Must(ledger.ParseAccount(answer)) != want || view.Size != n.w.size() {
		t.Fatalf("at size %d of %d the node has %x; want %+v", view.Size, n.w.size(), answer, want)
	}
}
