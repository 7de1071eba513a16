package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/retention"
	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAPrunedBackupReplacesOnlyWhatTheArchiveHolds(t *testing.T) {
	t.Parallel()
	n, place := newNode(t), t.TempDir()
	testkit.Must(t, errors.Join(n.fs.MkdirAll("/whole"), n.store.Sync()))
	logtest.Must(n.take(nil))
	to := Target{FS: n.fs, Data: "/whole", Overwrite: true}
	testkit.Must(t, errors.Join(n.restore(to), disk.RemoveAll(n.fs, copied)))
	n.snapshot(true)
	for len(n.Entries) < archive.PackSize {
		n.grow()
	}
	logtest.Must(n.take(nil))
	before := contents(n.fs, to.Data)
	to.OpenArchive = func(place string) (*archive.Archive, error) { return archive.Open(place, n.Genesis) }
	for _, to.Archive = range []string{"", place} {
		if err := n.restore(to); !errors.Is(err, ErrLastCopy) || !maps.Equal(before, contents(n.fs, to.Data)) {
			t.Fatalf("with the archive %q: %v", to.Archive, err)
		}
	}
	if n.restore(Target{FS: n.fs, Data: "/empty", Voter: true}) == nil {
		t.Fatal("a voter with no archive is given a pruned log")
	}
	a := n.saveTo(place, archive.PackSize)
	testkit.Must(t, os.Remove(filepath.Join(a.Folder(), "label")))
	testkit.WantError(t, n.restore(to), ErrLastCopy)
	testkit.Must(t, errors.Join(a.Label(t.Context()), n.restore(to)))
}

func TestNoBackupLiesWhereARestoreWouldDeleteIt(t *testing.T) {
	t.Parallel()
	n, inside := newNode(t), data+"/snapshots/monday"
	for _, dir := range []string{"", inside} {
		if _, err := Take(context.Background(), Source{n.fs, data, n.Genesis, 0}, dir, nil); err == nil {
			t.Errorf("a backup is written to %q", dir)
		}
	}
	linked := t.TempDir()
	testkit.Must(t, errors.Join(os.Mkdir(filepath.Join(linked, "log"), 0o700), os.Symlink("log", filepath.Join(linked, "backups"))))
	if checkOutside(filepath.Join(linked, "backups", "monday"), linked) == nil {
		t.Error("a link hides that a backup lies in the log's folder")
	}
	logtest.Must(n.take(nil))
	testkit.Must(t, errors.Join(n.store.Close(), n.fs.MkdirAll(inside), disk.WriteFile(n.fs, filepath.Join(inside, manifestName), []byte("{}"))))
	if n.restore(Target{FS: n.fs, Data: data, Overwrite: true}) == nil {
		t.Error("a restore deletes a backup")
	}
}

func TestABackupNeedsNothingOfTheNodeOnceItsLogIsCopied(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.snapshot(true)
	for range 20 {
		n.grow()
	}
	n.snapshot(false)
	testkit.Must(t, n.store.Close())
	_, err := n.take(func(done, total uint64) {
		if done == total { // As retention does on a busy node.
			testkit.Must(t, errors.Join(disk.RemoveAll(n.fs, data+"/index"), disk.RemoveAll(n.fs, data+"/log")))
		}
	})
	testkit.Must(t, err)
}

func TestOfTwoBackupsIntoOneFolderOneSucceedsAndStays(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	slow, raced := disktest.Wrap(n.fs), false
	var second error
	slow.Set(func(op, name string) error {
		if !raced && op == "open" && name == data+"/head" {
			raced = true
			_, second = n.take(nil)
		}
		return nil
	})
	if _, first := Take(t.Context(), Source{slow, data, n.Genesis, 0}, copied, nil); (first == nil) == (second == nil) {
		t.Fatalf("they gave %v and %v", first, second)
	}
	logtest.Must(Check(t.Context(), n.fs, copied, nil, nil))
}

// sparse is a full disk whose files are nearly all holes.
type sparse struct{ disk.FS }

func (s sparse) List(dir string) ([]disk.Info, error) {
	files, err := s.FS.List(dir)
	for i := range files {
		files[i].Holes = files[i].Size * 9 / 10
	}
	return files, err
}

func (sparse) Space(string) (disk.Space, error) { return disk.Space{Total: 1 << 30}, nil }

func TestHolesInTheOldLogAreNoRoomForARestore(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	if err := n.restore(Target{FS: sparse{n.fs}, Data: data, Overwrite: true}); err == nil || !strings.Contains(err.Error(), "has room for") {
		t.Fatalf("got %v", err)
	}
}

func TestARestoreThatHasDeletedNothingYetIsGuardedAgain(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	logtest.Must(n.take(nil))
	testkit.Must(t, n.store.Close())
	failing, refusal := disktest.Wrap(n.fs), errors.New("the last copy")
	failing.Set(func(op, _ string) error { return map[string]error{"remove": os.ErrPermission}[op] })
	testkit.WantError(t, n.restore(Target{FS: failing, Data: data, Overwrite: true}), os.ErrPermission)
	guard := func(context.Context, verify.Membership) error { return refusal }
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true, MayReplace: guard}), refusal)
}

// forked returns two nodes whose logs part in the middle.
func forked(t *testing.T) (n, other *node) {
	n, other = newNode(t), newNode(t)
	b := other.Fill(1)
	next, v, err := other.trust.Extend(b)
	other.trust = next
	testkit.Must(t, errors.Join(err, other.store.Append(v, nil, [][]byte{[]byte("ok")}), other.store.Sync()))
	n.grow()
	other.grow()
	return n, other
}

// bringBackup stops both nodes, and gives n a backup of the other. It returns a target for which a voter holds everything.
func (n *node) bringBackup(other *node) Target {
	t := n.t
	testkit.Must(t, errors.Join(n.store.Close(), other.store.Close()))
	logtest.Must(other.take(nil))
	var bring func(dir string)
	bring = func(dir string) {
		testkit.Must(t, n.fs.MkdirAll(dir))
		for _, e := range logtest.Must(other.fs.List(dir)) {
			if name := filepath.Join(dir, e.Name); e.IsDir {
				bring(name)
			} else {
				testkit.Must(t, disk.WriteFile(n.fs, name, logtest.Must(disk.ReadFile(other.fs, name))))
			}
		}
	}
	bring(copied)
	to := Target{FS: n.fs, Data: data, Overwrite: true}
	to.HeldFrom = func(context.Context, verify.Membership, retention.Wanted) (uint64, error) { return 0, nil }
	to.OpenArchive = func(place string) (*archive.Archive, error) { return archive.Open(place, n.Genesis) }
	return to
}

// pruneIntoArchive drops all that the node holds now, and returns the archive that has it.
func (n *node) pruneIntoArchive() (place string) {
	n.snapshot(true)
	for len(n.Entries) < 2*archive.PackSize {
		n.grow()
	}
	place = n.t.TempDir()
	n.saveTo(place, 2*archive.PackSize)
	return place
}

// saveTo makes a place the archive of the first entries.
func (n *node) saveTo(place string, size uint64) *archive.Archive {
	a, source := logtest.Must(archive.Open(place, n.Genesis)), archivetest.NewSource(n.Log, slices.Repeat([][]byte{[]byte("ok")}, len(n.Entries)))
	testkit.Must(n.t, a.Label(n.t.Context()))
	logtest.Must(a.Save(n.t.Context(), source, 0, size))
	return a
}

func TestABackupOfAnotherHistoryReplacesNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"sound", "damaged", "pruned"} {
		n, other := forked(t)
		var place string
		if kind == "pruned" {
			other.grow()
			place = other.pruneIntoArchive()
		}
		to := n.bringBackup(other)
		if to.Archive = place; kind == "damaged" {
			testkit.Must(t, n.fs.Remove(data+"/head"))
		}
		if err := n.restore(to); !errors.Is(err, ErrLastCopy) || !strings.Contains(err.Error(), "another history") {
			t.Errorf("%s: got %v", kind, err)
		}
		to.RiskLoss = true
		testkit.Must(t, n.restore(to))
	}
}

func TestAVoterIsAskedForTheRootOfADamagedLog(t *testing.T) {
	t.Parallel()
	n, other := newNode(t), newNode(t)
	n.grow()
	to := n.bringBackup(other)
	testkit.Must(t, n.fs.Remove(data+"/head"))
	to.HeldFrom = func(_ context.Context, _ verify.Membership, want retention.Wanted) (uint64, error) {
		size, root := want.Size, want.Root
		if root == nil || size != n.Tree.Size() || *root != n.Certificate().Root {
			t.Errorf("it is asked for the root %v at size %d", root, size)
		}
		return 0, nil
	}
	testkit.Must(t, n.restore(to))
}

func TestWhatFollowsDamageIsFoundInTheArchiveBeforeAPrunedBackupReplacesIt(t *testing.T) {
	t.Parallel()
	n, other := newNode(t), newNode(t)
	other.grow()
	place := other.pruneIntoArchive()
	to := n.bringBackup(other)
	for _, name := range []string{"checkpoint.1", "checkpoint.2", "log/0000000000000000.seg"} { // The log now seems empty.
		testkit.Must(t, n.fs.Remove(filepath.Join(data, name)))
	}
	to.Archive = t.TempDir()
	testkit.WantError(t, n.restore(to), ErrLastCopy)
	to.Archive = place
	testkit.Must(t, n.restore(to))
}

func TestARestoreFindsTheArchiveWhereTheNodeOrTheBackupSays(t *testing.T) {
	t.Parallel()
	place, gone := t.TempDir(), filepath.Join(t.TempDir(), "gone")
	for noted, logged := range map[string]string{gone: place, place: gone} {
		n := newNode(t)
		testkit.Must(t, n.fs.MkdirAll("/whole"))
		logtest.Must(n.take(nil))
		to := Target{FS: n.fs, Data: "/whole", Overwrite: true, Noted: noted}
		testkit.Must(t, errors.Join(n.restore(to), disk.RemoveAll(n.fs, copied)))
		row := state.NewFacts(nil).Get(verify.FactArchive, state.ArchivePlaceKey)
		row.Value = []byte(logged)
		n.snapshot(true, row)
		for len(n.Entries) < archive.PackSize {
			n.grow()
		}
		logtest.Must(n.take(nil))
		to.OpenArchive = func(place string) (*archive.Archive, error) { return archive.Open(place, n.Genesis) }
		testkit.WantError(t, n.restore(to), ErrLastCopy)
		n.saveTo(place, archive.PackSize)
		testkit.Must(t, errors.Join(n.restore(to), os.RemoveAll(place), os.Mkdir(place, 0o700)))
	}
}

// An operator who is told that the backup restores only a thin learner may just change that setting.
func TestAThinBackupIsNoCopyOfAFullLog(t *testing.T) {
	t.Parallel()
	n, thin := newNode(t), newNode(t)
	for node, entry := range map[*node]verify.Entry{n: logtest.Entry(999), thin: logtest.Entry(999).Thin()} {
		_, v, err := node.trust.Extend(node.Append(entry))
		testkit.Must(t, errors.Join(err, node.store.Append(v, nil, [][]byte{[]byte("ok")}), node.store.Sync()))
	}
	to := n.bringBackup(thin)
	alone := to
	alone.Thin, to.Thin = true, true
	alone.HeldFrom = func(context.Context, verify.Membership, retention.Wanted) (uint64, error) {
		return n.Tree.Size(), nil
	}
	testkit.WantError(t, n.restore(alone), ErrLastCopy)
	testkit.Must(t, logtest.Must(store.Open(store.Options{FS: n.fs, Dir: data, Genesis: n.Genesis, Thin: true})).Close())
	testkit.WantError(t, n.restore(alone), ErrLastCopy) // It still has the attachment.
	testkit.Must(t, n.restore(to))
	testkit.Must(t, logtest.Must(store.Open(store.Options{FS: n.fs, Dir: data, Genesis: n.Genesis, Thin: true})).Close())
	testkit.Must(t, n.restore(alone)) // A thin log loses nothing by it.
}

func TestABackupWithoutALostAttachmentIsNoCopyOfIt(t *testing.T) {
	t.Parallel()
	n, other := newNode(t), newNode(t)
	for node, entry := range map[*node]verify.Entry{n: logtest.Entry(999), other: logtest.Entry(999).Thin()} {
		b := node.Append(entry)
		_, v, err := node.trust.Extend(b)
		testkit.Must(t, errors.Join(err, node.store.Append(v, nil, [][]byte{[]byte("ok")}), node.store.Sync()))
		node.Log = node.Successor()
		node.Genesis.Base.Lost = verify.Lost{{First: b.First, Last: b.First}}
	}
	testkit.WantMessage(t, n.restore(n.bringBackup(other)), "only copy of the attachment")
	testkit.Must(t, other.restore(Target{FS: other.fs, Data: data, Overwrite: true}))
}

// The files of a log that a snapshot has replaced stay among the new one's for a moment, or on a full disk for long.
func TestARestoreDeletesNoLogThatIsOnItsWayToBeSetAside(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	logtest.Must(n.take(nil))
	n.grow()
	skipped := n.store.Size()
	n.Fill(10)
	ahead := store.Anchor{Entries: n.Tree.Frontier(n.Tree.Size()), Results: n.Tree.Frontier(n.Tree.Size())}
	var crashed *disk.Mem
	n.fs.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpRename && crashed == nil && strings.Contains(name, "/log/") && n.store.First() > 0 {
			crashed = n.fs.Crash(rand.New(rand.NewPCG(1, 2)))
		}
		return nil
	})
	testkit.Must(t, errors.Join(n.store.Install(ahead, n.Handovers), n.store.Close()))
	to := Target{FS: crashed, Data: data, Overwrite: true}
	before := contents(crashed, data+"/log")
	if err := n.restore(to); !errors.Is(err, ErrLastCopy) || !maps.Equal(before, contents(crashed, data+"/log")) {
		t.Fatalf("the restore gives %v", err)
	}
	testkit.Must(t, errors.Join(n.open(crashed, data).Close(), n.restore(to)))
	if kept := logtest.Must(store.Open(store.Options{FS: crashed, Dir: data + "/set-aside/1", Genesis: n.Genesis, ReadOnly: true})); kept.Size() != skipped || kept.Close() != nil {
		t.Errorf("%d of %d entries are kept", kept.Size(), skipped)
	}
}
