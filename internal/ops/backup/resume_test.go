package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tally/internal/retention"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// interrupted returns a node whose log has grown since its backup, and whose restore failed before it had deleted anything.
func interrupted(t *testing.T) *node {
	n := newNode(t)
	logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	failing := disktest.Wrap(n.fs)
	failing.Set(func(op, _ string) error { return map[string]error{"remove": os.ErrPermission}[op] })
	testkit.WantError(t, n.restore(Target{FS: failing, Data: data, Overwrite: true}), os.ErrPermission)
	return n
}

func TestTheSecondTryOfARestoreAsksForAllOfTheOldLog(t *testing.T) {
	t.Parallel()
	n, behind := interrupted(t), errors.New("the voter is behind")
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, HeldFrom: func(_ context.Context, _ verify.Membership, want retention.Wanted) (uint64, error) {
		size, root := want.Size, want.Root
		if size == n.Tree.Size() && root != nil && *root == n.Certificate().Root {
			return 0, behind
		}
		return 0, nil
	}}), behind)
}

func TestTheSecondTryOfARestoreKeepsWhatItCannotCompare(t *testing.T) {
	t.Parallel()
	n := interrupted(t)
	testkit.Must(t, n.fs.Remove(data+"/head"))
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data}))
	if kept, err := n.fs.List(filepath.Join(data, store.SetAsideDir, "1", "log")); len(kept) == 0 {
		t.Fatalf("the log is not kept: %v", err)
	}
}

func TestNoTryOfARestoreAsksVotersThatWereReplacedSinceTheBackup(t *testing.T) {
	t.Parallel()
	n, random := newNode(t), rand.New(rand.NewPCG(1, 2))
	logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	to := Target{FS: n.fs, Data: data, Overwrite: true, MayReplace: func(_ context.Context, m verify.Membership) error {
		if m.Epoch != n.trust.History().Membership().Epoch {
			return errors.New("those voters are retired")
		}
		return nil
	}}
	var crashing sync.Mutex
	n.fs.SetHook(func(disk.Op, string) error {
		crashing.Lock()
		defer crashing.Unlock()
		again := to
		again.FS = n.fs.Crash(random)
		if again.begun() {
			if err := n.restore(again); err != nil {
				t.Error(err)
			}
		}
		return nil
	})
	testkit.Must(t, n.restore(to))
	n.fs.SetHook(nil)
}

func TestAnEarlierReleasesNoteDoesNotSayThatTheOldLogIsGone(t *testing.T) {
	t.Parallel()
	n, behind := interrupted(t), errors.New("the voter is behind")
	testkit.Must(t, disk.WriteFile(n.fs, filepath.Join(data, store.RestoringName), nil))
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, HeldFrom: func(context.Context, verify.Membership, retention.Wanted) (uint64, error) {
		return 0, behind
	}}), behind)
}

// leaveRoom gives the node's disk so many bytes more than it uses.
func (n *node) leaveRoom(bytes int64) {
	for _, text := range contents(n.fs, "/") {
		bytes += int64(len(text))
	}
	n.fs.SetCapacity(bytes)
}

func TestTheSecondTryOfARestoreNeedsNoRoomForWhatTheFirstLeftInPieces(t *testing.T) {
	t.Parallel()
	n, answer := interrupted(t), errors.New("the voter is behind")
	testkit.Must(t, n.fs.Remove(data+"/head"))
	n.leaveRoom(1000)
	to := Target{FS: n.fs, Data: data, HeldFrom: func(context.Context, verify.Membership, retention.Wanted) (uint64, error) { return 0, answer }}
	testkit.WantError(t, n.restore(to), answer)
	answer = nil
	testkit.Must(t, n.restore(to))
}

func TestARestoreReplacesTheLogOnAFullDisk(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	m := logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	n.leaveRoom(0)
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true}))
	n.expectRestored(n.fs, data, m)
}

func TestABackupTakesOverItsFolderOnlyOnceItsWriterIsDead(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	var killed *disk.Mem
	logtest.Must(n.take(func(_, _ uint64) {
		if _, err := n.take(nil); err == nil {
			t.Error("two backups share a folder")
		}
		killed = n.fs.Clone()
	}))
	_, err := Take(t.Context(), Source{FS: killed, Data: "/other", Genesis: n.Genesis}, copied, nil)
	testkit.WantMessage(t, err, "is not empty")
	logtest.Must(Take(t.Context(), Source{FS: killed, Data: data, Genesis: n.Genesis}, copied, nil))
	logtest.Must(Check(t.Context(), killed, copied, &n.Genesis, nil))
}

func TestAReadThatTheSystemFailsIsNoDamage(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	logtest.Must(n.take(nil))
	stale := disktest.Wrap(n.fs)
	stale.Set(func(op, name string) error {
		if op == "read" && filepath.Ext(name) == ".seg" {
			return syscall.ESTALE
		}
		return nil
	})
	if _, err := Check(t.Context(), stale, copied, nil, nil); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}
