package replica_test

import (
	"context"
	"errors"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const pack = archive.PackSize

// gated is an archive's folder that is down, or that keeps writers of the packs from an index on waiting.
type gated struct {
	bucket.Bucket
	down     atomic.Bool
	closed   atomic.Uint64
	waiting  atomic.Bool
	refusing atomic.Bool // those writers fail instead

	unreadable atomic.Bool
}

func newGated(t *testing.T) *gated {
	g := &gated{Bucket: logtest.Must(bucket.Open(t.TempDir()))}
	g.closed.Store(1 << 60)
	return g
}

func (*gated) Remote() bool { return true }

func (g *gated) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	if path.Base(name) == "label" {
		return g.Bucket.Holds(ctx, name, data)
	}
	digits, _, _ := strings.Cut(path.Base(name), ".")
	for index := logtest.Must(strconv.ParseUint(digits, 10, 64)); !g.down.Load(); {
		if index < g.closed.Load() || !strings.Contains(name, "/packs/") {
			return g.Bucket.Holds(ctx, name, data)
		}
		if g.refusing.Load() {
			break
		}
		if g.waiting.Store(true); !wait.Sleep(ctx, time.Millisecond) {
			return false, ctx.Err()
		}
	}
	return false, errors.New("the archive is down")
}

func (g *gated) retaining(n *node) {
	n.archive = logtest.Must(archive.New(g, n.cfg.Genesis))
	snapshotOften(n)
}

// snapshotAfterPack finishes a pack, and has the nodes take a snapshot in the next.
func (w *world) snapshotAfterPack(nodes ...*node) {
	w.log.Fill(pack - int(w.size()%pack))
	w.snapshot(nodes...)
}

func (n *node) snapshotSizes() []uint64 {
	return logtest.Must(snapshot.ReadFolder(n.fs, dataDir).List())
}

// borrow gives the index of the snapshot that a new learner gets from a node, or zero.
func (w *world) borrow(source *node) uint64 {
	n := w.add("borrower", offline)
	defer n.kill()
	_ = n.fetch(source.address())
	return n.Store().First()
}

// prunedAndIdle returns voters that have dropped the first pack. Each lends a snapshot in
// the second, and has a newer one in the third, which will never be finished.
func prunedAndIdle(w *world, objects *gated) []*node {
	voters := w.voters(objects.retaining)
	w.openAccounts(2)
	w.snapshotAfterPack(voters...)
	w.snapshotAfterPack(voters...)
	w.until("the first pack is dropped", func() bool {
		return !slices.ContainsFunc(voters, func(n *node) bool { return n.Store().First() != pack })
	})
	return voters
}

func TestRetentionFreesTheLogWhileTheArchiveIsStillFarBehind(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	objects.down.Store(true)
	w.voters()
	n := w.add("learner", objects.retaining)
	w.openAccounts(2)
	for range 4 {
		w.snapshotAfterPack(n)
	}
	n.restart() // So that no attempt on fewer packs is still under way.
	objects.closed.Store(0)
	objects.down.Store(false)
	w.until("the archive has begun on four packs", objects.waiting.Load)
	for range 3 {
		w.snapshotAfterPack(n)
	}
	w.until("no more than six snapshots are kept", func() bool { return len(n.snapshotSizes()) <= 6 })
	objects.closed.Store(4 * pack)
	w.until("they are archived", func() bool { return n.cfg.Retention.Archived() == 4*pack })
	objects.refusing.Store(true)
	w.until("some of the four packs are dropped", func() bool { return n.Store().First() >= pack })
	if lent := w.borrow(n); lent < n.Store().First() || lent > 4*pack {
		t.Fatalf("with the log from index %d and four packs archived, it lends the snapshot at %d", n.Store().First(), lent)
	}
}

func TestDamagedSnapshotIsReplacedOnAnIdleLog(t *testing.T) {
	w := newWorld(t)
	source := prunedAndIdle(w, newGated(t))[0]
	source.damageSnapshot(10)
	if lent := w.borrow(source); lent != 0 {
		t.Fatalf("the damaged snapshot at index %d was installed", lent)
	}
	var lent uint64
	w.until("it lends again", func() bool { lent = w.borrow(source); return lent > 0 })
	if lent > 2*pack {
		t.Fatalf("it lends the snapshot at index %d, in a pack that is not archived", lent)
	}
	w.until("the alarm ends", func() bool { return !source.alarmed("snapshot_failed") })
}

func TestLosingTheLentSnapshotNeverOffersOneThatTheArchiveLacks(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	voters := prunedAndIdle(w, objects)
	n := voters[0]
	w.until("the drop outlasts a kill", func() bool { // It shows a moment before its checkpoint is saved.
		if n.Store().First() == pack {
			n.restart()
		}
		return n.Store().First() == pack
	})
	objects.down.Store(true)
	n.restart()
	if lent := w.borrow(n); lent < pack || lent > 2*pack {
		t.Fatalf("after a restart with the archive down, it lends the snapshot at index %d", lent)
	}
	voters[1].kill()
	voters[2].kill()
	n.restart(func() {
		for _, size := range n.snapshotSizes() {
			if size <= 2*pack {
				testkit.Must(t, snapshot.ReadFolder(n.fs, dataDir).Remove(size))
			}
		}
	})
	if lent := w.borrow(n); lent != 0 {
		t.Fatalf("it lends the snapshot at index %d, in a pack that is not archived", lent)
	}
}

func TestOnlyAPlainLearnerSkipsEntriesThatMayBeInNoArchive(t *testing.T) {
	w := newWorld(t)
	voters := withSnapshot(w)
	wiped := voters[2]
	wiped.cut(true)
	wiped.restart(func() { wiped.fs = disk.NewMem() })
	for _, n := range []*node{wiped, w.add("archiving", offline, newGated(t).retaining)} {
		if err := n.fetch(voters[0].address()); err == nil || !strings.Contains(err.Error(), "no archive") || n.Store().First() > 0 {
			t.Errorf("%s starts at index %d: %v", n.cfg.Name, n.Store().First(), err)
		}
	}
	if w.borrow(voters[0]) == 0 {
		t.Error("a plain learner got no snapshot")
	}
}

func TestAForkFromBeforeThePrunedPartIsFound(t *testing.T) {
	w := newWorld(t)
	w.voters()
	n := w.add("learner", newGated(t).retaining)
	w.log.Fill(5)
	fork := w.log.Fork()
	fork.Append(logtest.Entry(999))
	w.until("the learner has pruned", func() bool {
		w.snapshotAfterPack(n)
		return n.Store().First() > fork.Tail.Size
	})
	w.until("it keeps the evidence", func() bool {
		n.Confront(fork.Certificate(), verify.Hash{}, nil)
		return n.alarmed("conflict")
	})
}

func TestALearnersWordMakesNoNodeSkipWhatMayBeInNoArchive(t *testing.T) {
	w, private := newWorld(t), newGated(t)
	voters := w.voters()
	holder, pruner := w.add("holder"), w.add("pruner", private.retaining)
	w.openAccounts(2)
	w.agree(holder)
	holder.cut(true)
	w.snapshotAfterPack(pruner)
	w.snapshotAfterPack(pruner)
	w.until("it lends a snapshot past the holder's log", func() bool { return w.borrow(pruner) > holder.View().Size })
	wiped := voters[2]
	wiped.cut(true)
	wiped.restart(func() { wiped.fs = disk.NewMem() })
	refuses := func(n *node) {
		t.Helper()
		if err := n.fetch(pruner.address()); err == nil || !strings.Contains(err.Error(), "no voter") || n.Store().First() > 0 {
			t.Fatalf("%s starts at index %d: %v", n.cfg.Name, n.Store().First(), err)
		}
	}
	refuses(holder)
	refuses(wiped)
	empty := logtest.Must(archive.New(newGated(t), w.log.Genesis))
	testkit.Must(t, empty.Label(t.Context()))
	wiped.restart(func() { wiped.archive = empty })
	refuses(wiped)
	wiped.restart(func() { private.retaining(wiped) })
	testkit.Must(t, wiped.fetch(pruner.address()))
}

func TestTheLentSnapshotOutlastsAStartThatDoesNotKnowTheArchiveYet(t *testing.T) {
	w := newWorld(t)
	n := prunedAndIdle(w, newGated(t))[0]
	lent := w.borrow(n)
	n.restart(func() { n.archive = nil })
	if sizes := n.snapshotSizes(); lent == 0 || !slices.ContainsFunc(sizes, func(size uint64) bool { return size >= lent && size <= 2*pack }) {
		t.Fatalf("it lent the snapshot at index %d, and now has %v", lent, sizes)
	}
}

func TestAFullDiskIsFreedUpToASnapshotInTheUnfinishedPack(t *testing.T) {
	checkFullDiskIsFreed(t, true)
}

func TestAFullDiskIsFreedBeforeTheFirstSnapshot(t *testing.T) { checkFullDiskIsFreed(t, false) }

func checkFullDiskIsFreed(t *testing.T, withSnapshot bool) {
	w, objects := newWorld(t), newGated(t)
	w.voters()
	n := w.add("learner")
	w.openAccounts(2)
	w.log.Fill(2 * pack)
	w.agree(n)
	if withSnapshot {
		n.restart(func() { snapshotOften(n) })
		w.snapshot(n)
	}
	live := n.fs
	n.kill()
	n.fs = live // Its clean close has left a checkpoint there.
	objects.retaining(n)
	n.cfg.SnapshotEvery = 0
	testkit.Must(t, n.start())
	w.until("both packs are archived", func() bool { return n.cfg.Retention.Archived() == 2*pack })
	n.fs.SetCapacity(0)
	n.Store().Stage(make([]byte, 1<<20))
	for deadline := time.Now().Add(time.Minute); n.Store().First() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("nothing is freed: %+v", n.Store().Status())
		}
	}
	n.fs.SetCapacity(1 << 40)
	n.restart()
	n.checkLedger()
}

func TestAForkFromBeforeALearnersSnapshotIsFound(t *testing.T) {
	for name, later := range map[string]bool{"by a voter's proof": false, "by its time, when every voter has gone over to it": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.log.Fill(5)
			honest, fork := w.log.Certificate(), w.log.Fork()
			voters := withSnapshot(w)
			n := w.add("learner", offline)
			testkit.Must(t, n.fetch(voters[0].address()))
			n.follow(w.size())
			if later {
				fork.Tail.Time = w.log.Tail.Time + 1000
				for _, v := range voters {
					w.mock(v.address(), func(net.Conn) {})
				}
			}
			fork.Append(logtest.Entry(999))
			if n.Confront(honest, verify.Hash{}, nil); n.alarmed("conflict") {
				t.Fatal("its own history is a conflict")
			}
			w.until("it keeps the evidence", func() bool {
				n.Confront(fork.Certificate(), verify.Hash{}, nil)
				return n.alarmed("conflict")
			})
		})
	}
}

// The store has borrowed the ids of those entries, and to look up a leaf among them reads thousands.
func TestAReplayOfTheArchiveDoesNotReadTheDiskForEachEntry(t *testing.T) {
	w := newWorld(t)
	voters := prunedAndIdle(w, newGated(t))
	n := voters[2]
	n.cut(true)
	n.restart(func() { n.fs = disk.NewMem() })
	testkit.Must(t, n.fetch(voters[0].address()))
	n.follow(w.size())
	testkit.Must(t, n.FetchIDs(t.Context()))
	voters[0].kill()
	voters[1].kill()
	var reads atomic.Int64
	n.restart(func() {
		testkit.Must(t, disk.RemoveAll(n.fs, path.Join(dataDir, snapshot.Dir)))
		n.storeFS = func(fsys disk.FS) disk.FS {
			counted := disktest.Wrap(fsys)
			counted.Set(func(op, _ string) error {
				if op == "read" {
					reads.Add(1)
				}
				return nil
			})
			return counted
		}
	})
	w.until("it has replayed the archive", func() bool { return n.View().Applied })
	if first := n.Store().First(); first < pack || reads.Load() > pack/4 {
		t.Errorf("with %d entries in the archive alone, it read its disk %d times", first, reads.Load())
	}
}

func TestAVoterKeepsItsLogWhileItsGuardRefusesASnapshot(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	voters := w.voters(objects.retaining)
	n := voters[2]
	w.openAccounts(2)
	w.agree(n)
	n.cut(true)
	held := n.View().Size
	w.until("a voter lends a snapshot past its log", func() bool {
		w.snapshotAfterPack(voters[:2]...)
		return w.borrow(voters[0]) > held
	})
	refusal, hadState := errors.New("it has voted further"), n.SameState()
	n.GuardJumps(func(uint64) error {
		if hadState() {
			t.Error("it could still vote when it was asked")
		}
		return refusal
	})
	if err := n.fetch(voters[0].address()); !errors.Is(err, refusal) || n.Store().First() > 0 || n.View().Size != held {
		t.Fatalf("its log is from %d to %d: %v", n.Store().First(), n.View().Size, err)
	}
	testkit.Must(t, n.AwaitState(t.Context()))
	n.GuardJumps(func(uint64) error { return nil })
	if testkit.Must(t, n.fetch(voters[0].address())); n.Store().First() <= held {
		t.Errorf("its log is from %d", n.Store().First())
	}
}
