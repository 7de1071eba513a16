package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

const (
	data   = "/data"
	copied = "/backup"
	secret = "a signing key, or a vote"
)

// node is a running voter's data folder.
type node struct {
	*logtest.Log
	t     testing.TB
	fs    *disk.Mem
	store *store.Store
	trust verify.Trust
}

func newNode(t testing.TB) *node {
	n := &node{Log: logtest.New("backup"), t: t, fs: disk.NewMem()}
	n.store, n.trust = n.open(n.fs, data), verify.NewTrust(n.History())
	testkit.Must(t, errors.Join(n.fs.MkdirAll(data+"/keys"), disk.WriteFile(n.fs, data+"/keys/signing", []byte(secret))))
	n.grow()
	return n
}

func (n *node) open(fsys disk.FS, dir string) *store.Store {
	s := logtest.Must(store.Open(store.Options{FS: fsys, Dir: dir, Genesis: n.Genesis, SegmentSize: 16 << 10}))
	n.t.Cleanup(func() { _ = s.Close() })
	return s
}

// grow adds entries, a change of membership and an empty block.
func (n *node) grow() {
	for _, b := range []verify.Block{n.Fill(300), n.Readmit(1), n.Fill(200), n.Fill(0)} {
		next, v, err := n.trust.Extend(b)
		n.trust = next
		n.store.Release(n.store.Stage([]byte(secret)))
		testkit.Must(n.t, errors.Join(err, n.store.Append(v, nil, slices.Repeat([][]byte{[]byte("ok")}, int(b.Len())))))
	}
	testkit.Must(n.t, n.store.Sync())
}

// snapshot takes one of the whole log, and with prune drops all before it.
func (n *node) snapshot(prune bool, facts ...verify.Fact) {
	a, state := logtest.Must(n.store.Anchor(n.store.Size())), machine.Bytes([]byte("the state"))
	m, folder := snapshot.NewManifest(a.Entries, a.Results, state), logtest.Must(snapshot.OpenFolder(n.fs, data))
	m.Facts = facts
	testkit.Must(n.t, logtest.Must(folder.Take(context.Background(), m, state, 1<<30)).Commit(m))
	if prune {
		e := n.Entries[a.Size()-1]
		testkit.Must(n.t, errors.Join(n.store.Install(a, n.Handovers), n.store.AddIDs([]store.Known{{ID: e.ID, Index: a.Size() - 1, Leaf: e.Leaf()}}, true)))
	}
}

func (n *node) take(progress Progress) (Manifest, error) {
	return Take(context.Background(), Source{n.fs, data, n.Genesis, 0}, copied, progress)
}

func (n *node) restore(to Target) error {
	to.Genesis = n.Genesis
	_, err := Restore(context.Background(), copied, to, nil)
	return err
}

func (n *node) expectRestored(fsys disk.FS, dir string, m Manifest) *store.Store {
	n.t.Helper()
	s := n.open(fsys, dir)
	if !s.Restored() || s.Damaged() || s.First() != m.First || s.Size() != m.Size {
		n.t.Fatalf("restored: %v; damaged: %v; %+v", s.Restored(), s.Damaged(), s.Status())
	}
	testkit.Must(n.t, s.Records(m.First, m.Size, func(index uint64, r store.Record) error {
		if r.Entry.Leaf() != n.Entries[index].Leaf() || string(r.Result) != "ok" {
			n.t.Fatalf("record %d is %+v", index, r)
		}
		return nil
	}))
	return s
}

func contents(fsys disk.FS, dir string) map[string]string {
	all := map[string]string{}
	for _, e := range logtest.Must(fsys.List(dir)) {
		if name := filepath.Join(dir, e.Name); e.IsDir {
			maps.Copy(all, contents(fsys, name))
		} else {
			all[name] = string(logtest.Must(disk.ReadFile(fsys, name)))
		}
	}
	return all
}

func TestBackupOfARunningNodeHoldsNoKeyOrVote(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.snapshot(false)
	size, grown := n.store.Size(), false
	m, err := n.take(func(_, _ uint64) {
		if !grown {
			n.grow()
		}
		grown = true
	})
	if err != nil || m.Size != size {
		t.Fatalf("backed up %d of %d entries: %v", m.Size, size, err)
	}
	for name, text := range contents(n.fs, copied) {
		if strings.Contains(text, secret) {
			t.Errorf("%s holds a secret", name)
		}
	}
	if _, err := n.take(nil); err == nil {
		t.Fatal("a backup overwrote another")
	}
	after := n.fs.Crash(nil)
	testkit.Must(t, n.restore(Target{FS: after, Data: "/new"}))
	if s := n.expectRestored(after.Crash(nil), "/new", m); len(s.Handovers()) != 1 {
		t.Fatalf("%d handovers", len(s.Handovers()))
	}
}

func TestBackupStartsAgainWhenRetentionOvertakesIt(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.grow()
	testkit.Must(t, n.store.Close())
	n.store = n.open(n.fs, data)
	pruned := false
	m, err := n.take(func(_, _ uint64) {
		if !pruned {
			n.snapshot(true)
			n.grow()
		}
		pruned = true
	})
	if err != nil || m.First != n.store.First() || m.Size != n.store.Size() {
		t.Fatalf("backed up entries %d to %d: %v", m.First, m.Size, err)
	}
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: "/new"}))
	s := n.expectRestored(n.fs, "/new", m)
	if index, found, err := s.Lookup(n.Entries[m.First-1].ID); !found || index != m.First-1 || s.LacksIDs() {
		t.Fatalf("a remembered id is at %d, %v: %v", index, found, err)
	}
}

func TestBackupIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		for range 6 {
			b := n.Append(verify.Entry{Kind: verify.KindOpaque, Attachment: make([]byte, verify.MaxPayload)})
			next, v, err := n.trust.Extend(b)
			n.trust = next
			testkit.Must(t, errors.Join(err, n.store.Append(v, nil, nil), n.store.Sync()))
		}
		start := time.Now() // The clock is a fake one.
		_, err := Take(t.Context(), Source{n.fs, data, n.Genesis, 1 << 20}, copied, nil)
		if took := time.Since(start); err != nil || took < 5*time.Second || took > 6*time.Second {
			t.Fatalf("6 MiB at 1 MiB/s took %v: %v", took, err)
		}
	})
}

func TestDamageIsNotCopied(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	testkit.Must(t, n.store.Close())
	for name, text := range contents(n.fs, data+"/log") {
		testkit.Must(t, disk.WriteFile(n.fs, name, []byte(strings.Replace(text, "memo 77", "memo 78", 1))))
	}
	_, err := n.take(nil)
	if testkit.WantError(t, err, store.ErrDamaged); len(contents(n.fs, copied)) > 0 {
		t.Fatal("a failed backup left files behind")
	}
}

func TestADamagedSnapshotIsLeftOutIfAnotherWillDo(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.snapshot(true)
	older := n.store.Size()
	n.grow()
	n.snapshot(false)
	folder := snapshot.ReadFolder(n.fs, data)
	testkit.Must(t, folder.Cover(older))
	damage := func(size uint64) {
		name := fmt.Sprintf("%s/%s/%020d.snap", data, snapshot.Dir, size)
		testkit.Must(t, disk.WriteFile(n.fs, name, bytes.Replace(logtest.Must(disk.ReadFile(n.fs, name)), []byte("the state"), []byte("the slate"), 1)))
	}
	damage(older)
	logtest.Must(n.take(nil))
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: "/new"}))
	restored := snapshot.ReadFolder(n.fs, "/new")
	if sizes, covered := logtest.Must(restored.List()), logtest.Must(restored.Covered()); !slices.Equal(sizes, []uint64{n.store.Size()}) || covered != older {
		t.Fatalf("restored the snapshots %v, with the archive at index %d", sizes, covered)
	}
	damage(n.store.Size())
	if _, err := Take(t.Context(), Source{n.fs, data, n.Genesis, 0}, "/second", nil); err == nil {
		t.Fatal("a cut log was backed up with no sound snapshot")
	}
}

func TestCheckFindsAnyChange(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.snapshot(false)
	m := logtest.Must(n.take(nil))
	check := func(fsys disk.FS) error {
		_, err := Check(t.Context(), fsys, copied, &n.Genesis, nil)
		return err
	}
	testkit.Must(t, check(n.fs))
	for _, f := range m.Files {
		name, changed := filepath.Join(copied, f.Name), n.fs.Clone()
		testkit.Must(t, disk.WriteFile(changed, name, append(logtest.Must(disk.ReadFile(n.fs, name)), 0)))
		testkit.WantError(t, check(changed), ErrDamaged)
		testkit.Must(t, changed.Remove(name))
		testkit.WantError(t, check(changed), ErrDamaged)
	}

	// Whoever changes an entry or the snapshot can change the manifest too.
	for _, word := range []string{"memo 77", "the state"} {
		forged := n.fs.Clone()
		for i, f := range m.Files {
			name := filepath.Join(copied, f.Name)
			testkit.Must(t, disk.WriteFile(forged, name, bytes.Replace(logtest.Must(disk.ReadFile(n.fs, name)), []byte(word), bytes.ToUpper([]byte(word)), 1)))
			m.Files[i].SHA256 = logtest.Must(pourFile(t.Context(), io.Discard, forged, name))
		}
		testkit.Must(t, disk.WriteFile(forged, copied+"/"+manifestName, logtest.Must(json.Marshal(m))))
		testkit.WantError(t, check(forged), ErrDamaged)
	}
}

func TestRestoreRefusals(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	m := logtest.Must(n.take(nil))
	n.grow()
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true}), disk.ErrLocked)
	testkit.Must(t, n.store.Close())
	other := &node{Log: logtest.New("other"), t: t}
	testkit.Must(t, other.open(n.fs, "/other").Close())
	before := contents(n.fs, "/")

	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data}), ErrNotEmpty)
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: data, DryRun: true}), ErrNotEmpty)
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true, DryRun: true}))
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: "/new", DryRun: true}))
	testkit.WantError(t, n.restore(Target{FS: n.fs, Data: "/other", Overwrite: true}), verify.ErrCluster)
	testkit.WantError(t, other.restore(Target{FS: n.fs, Data: "/other", Overwrite: true}), verify.ErrCluster)
	if err := n.restore(Target{FS: n.fs, Data: copied, Overwrite: true}); err == nil {
		t.Fatal("restored a backup onto itself")
	}
	if !maps.Equal(contents(n.fs, "/"), before) {
		t.Fatal("a refusal or a dry run changed a file")
	}

	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true}))
	if n.expectRestored(n.fs, data, m); contents(n.fs, data)[data+"/keys/signing"] != secret {
		t.Fatal("the node's key is gone")
	}
}

func TestAThinBackupRestoresOnlyAThinNode(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	_, v, err := n.trust.Extend(n.Append(logtest.Entry(999).Thin()))
	testkit.Must(t, errors.Join(err, n.store.Append(v, nil, nil), n.store.Sync()))
	logtest.Must(n.take(nil))
	if err := n.restore(Target{FS: n.fs, Data: "/new"}); err == nil || !strings.Contains(err.Error(), "lacks attachments") {
		t.Fatalf("a full node took a thin backup: %v", err)
	}
	if n.restore(Target{FS: n.fs, Data: "/new", Thin: true, Voter: true}) == nil {
		t.Fatal("a voter took a thin backup")
	}
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: "/new", Thin: true}))
}

func TestCrashAtEveryStepOfARestore(t *testing.T) {
	t.Parallel()
	n, random := newNode(t), rand.New(rand.NewPCG(1, 2))
	m := logtest.Must(n.take(nil))
	n.grow()
	testkit.Must(t, n.store.Close())
	unfinished := 0
	var crashing sync.Mutex // several files are copied at once
	n.fs.SetHook(func(op disk.Op, name string) error {
		crashing.Lock()
		defer crashing.Unlock()
		left := n.fs.Crash(random)
		s, err := store.Open(store.Options{FS: left, Dir: data, Genesis: n.Genesis})
		if err != nil {
			unfinished++
			testkit.Must(t, n.restore(Target{FS: left, Data: data}))
		} else if testkit.Must(t, s.Close()); s.Size() == n.Tree.Size() && !s.Damaged() {
			return nil // Not begun.
		}
		n.expectRestored(left, data, m)
		return nil
	})
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true}))
	if n.fs.SetHook(nil); unfinished == 0 {
		t.Fatal("no crash interrupted the restore")
	}
}

func FuzzParseManifest(f *testing.F) {
	for _, name := range []string{"log/0000000000000000.seg", "keys/signing", "log/../../etc", "/head"} {
		f.Add(logtest.Must(json.Marshal(Manifest{Version: version, Genesis: logtest.New("fuzz").Genesis, Files: []File{{Name: name}}})))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		m, err := parseManifest(text)
		for _, file := range m.Files {
			if err == nil && (!filepath.IsLocal(file.Name) || strings.HasPrefix(filepath.Clean(file.Name), "keys")) {
				t.Fatalf("a manifest may name %q", file.Name)
			}
		}
	})
}

// forbidding refuses to open the log's files, as for a user who does not own them.
type forbidding struct{ disk.FS }

func (f forbidding) OpenFile(name string, flag int) (disk.File, error) {
	if filepath.Base(filepath.Dir(name)) == "log" {
		return nil, fs.ErrPermission
	}
	return f.FS.OpenFile(name, flag)
}

func TestABackupThatMayNotBeReadIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	logtest.Must(n.take(nil))
	_, err := Check(t.Context(), forbidding{n.fs}, copied, &n.Genesis, nil)
	if !errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}
