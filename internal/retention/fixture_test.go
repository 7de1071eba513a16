package retention

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const testDir = "/data"

var logPath = filepath.Join(testDir, "log")

// node is a store with its keeper. Tests take the keeper's steps themselves.
type node struct {
	*Keeper
	*store.Store
}

func (n node) UseArchive(use Use) { n.Keeper.UseArchive(use) }

func (n node) Close() error {
	n.Keeper.Close()
	return n.Store.Close()
}

func (n node) checkpoint() error {
	_, err := n.Prunable(math.MaxUint64)
	return err
}

func open(t *testing.T, o store.Options) node {
	t.Helper()
	s, err := store.Open(o)
	testkit.Must(t, err)
	n := node{New(s, "a"), s}
	t.Cleanup(func() { _ = n.Close() })
	n.UseArchive(Use{Archive: o.Archive, Keep: o.Retain > 0})
	return n
}

// history is a certified log with its results.
type history struct {
	*logtest.Log
	results logtest.Tree
}

// forgetfulHistory has five packs and a bit, and forgets ids that are more than window entries old.
// Its membership changes after the fifth block, and after any others that are named.
func forgetfulHistory(window int, changesAfter ...int) *history {
	h := &history{Log: logtest.New("retain")}
	for len(h.Entries) < 5*pack+300 {
		h.Tail.Forgotten = max(0, logtest.Start+int64(len(h.Entries)-window))
		if h.Fill(333); slices.Contains(append(changesAfter, 5), len(h.Blocks)) {
			h.Readmit(1)
		}
	}
	h.catchUp()
	return h
}

func (h *history) catchUp() {
	for index := h.results.Size(); index < h.Tree.Size(); index++ {
		h.results.Push(resultOf(index))
	}
}

func resultOf(index uint64) []byte { return strconv.AppendUint(nil, index, 36) }

func resultsOf(b verify.Block) (results [][]byte) {
	for index := b.First; index < b.Certificate.Size; index++ {
		results = append(results, resultOf(index))
	}
	return results
}

func (h *history) anchor(size uint64) archive.Anchor {
	return archive.Anchor{Entries: h.Tree.Frontier(size), Results: h.results.Frontier(size)}
}

func (h *history) options(fsys disk.FS) store.Options {
	return store.Options{FS: fsys, Dir: testDir, Genesis: h.Genesis, SegmentSize: 16 << 10, Manual: true, Alarms: alarm.NewBoard(slog.New(slog.DiscardHandler))}
}

// verified returns what a log that ends at a size lacks of block n.
func (h *history) verified(n int, size uint64) verify.Verified {
	b := h.Blocks[n].From(size)
	_, v, err := logtest.Must(verify.ReopenAt(h.History(), h.Tree.Frontier(b.First))).Extend(b)
	return logtest.Must(v, err)
}

func (h *history) add(s node, n int) error {
	v := h.verified(n, s.Size())
	return s.Append(v, nil, resultsOf(v.Block()))
}

// fill appends the blocks that a node lacks.
func (h *history) fill(t *testing.T, s node) { h.fillTo(t, s, len(h.Blocks)) }

func (h *history) fillTo(t *testing.T, s node, blocks int) {
	t.Helper()
	for n, b := range h.Blocks[:blocks] {
		if b.Certificate.Size > s.Size() {
			testkit.Must(t, h.add(s, n))
		}
	}
}

// check reads every record from an index on, wherever it lies, and has a sample proved and looked up.
func (h *history) check(t *testing.T, s node, from uint64) {
	t.Helper()
	next, size := from, s.Size()
	testkit.Must(t, s.Records(from, size, func(index uint64, r store.Record) error {
		if next++; index != next-1 || !bytes.Equal(r.Entry.Append(nil), h.Entries[index].Append(nil)) || string(r.Result) != string(resultOf(index)) {
			return fmt.Errorf("entry %d is %+v", index, r)
		}
		return nil
	}))
	if next != size {
		t.Fatalf("the records end at %d of %d", next, size)
	}
	for index := from; index < size; index += 1 + (size-from)/23 {
		h.checkIndex(t, s, index, index+1+(size-index-1)*(index%4)/3)
	}
	if got, want := logtest.Must(s.Anchor(size)), h.anchor(size); got.Entries.Root() != want.Entries.Root() || got.Results.Root() != want.Results.Root() {
		t.Fatalf("the anchor at size %d is wrong", size)
	}
}

func (h *history) checkIndex(t *testing.T, s node, index, size uint64) {
	t.Helper()
	for tree, want := range map[store.Tree]*logtest.Tree{store.EntryTree: &h.Tree, store.ResultTree: &h.results} {
		included, err := s.ProveInclusion(tree, index, size)
		consistent, otherErr := s.ProveConsistency(tree, index, size)
		if err = errors.Join(err, otherErr); err != nil || !slices.Equal(included, want.Inclusion(index, size)) || !slices.Equal(consistent, want.Consistency(index, size)) {
			t.Fatalf("tree %d: a proof of %d in %d is wrong: %v", tree, index, size, err)
		}
	}
	e := h.Entries[index]
	if at, found, err := s.Lookup(e.ID); err != nil || found != e.Kind.FromClient() || found && at != index {
		t.Fatalf("the id of entry %d is at %d, %v: %v", index, at, found, err)
	}
}

// spoil changes a byte of an entry in a node's log.
func (h *history) spoil(t *testing.T, s node, index uint64) {
	raw := h.Entries[index].Append(nil)
	for _, f := range logtest.Must(s.options.FS.List(logPath)) {
		edit(t, s.options.FS, filepath.Join(logPath, f.Name), func(data []byte) []byte {
			if at := bytes.Index(data, raw); at >= 0 {
				data[at] ^= 4
			}
			return data
		})
	}
}

// edit changes a file.
func edit(t *testing.T, fsys disk.FS, name string, change func([]byte) []byte) {
	t.Helper()
	data := change(logtest.Must(disk.ReadFile(fsys, name)))
	testkit.Must(t, errors.Join(logtest.Must(fsys.OpenFile(name, os.O_RDWR|os.O_TRUNC)).Close(), disk.Overwrite(fsys, name, data)))
}

func bytesIn(fsys disk.FS, dir string) (total int64) {
	for _, f := range logtest.Must(fsys.List(dir)) {
		if f.IsDir {
			f.Size = bytesIn(fsys, filepath.Join(dir, f.Name))
		}
		total += f.Size
	}
	return total
}

func hasAlarm(o store.Options, code string) bool {
	return slices.ContainsFunc(o.Alarms.List(), func(a alarm.Alarm) bool { return a.Code == code })
}

const pack = archive.PackSize

var errDown = errors.New("the archive is down")

// flaky is an archive's folder that can be taken down.
type flaky struct {
	bucket.Bucket
	dir   string
	down  atomic.Bool
	local bool // one node cannot label it
}

func (f *flaky) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	if f.down.Load() {
		return false, errDown
	}
	return f.Bucket.Holds(ctx, name, data)
}

func (f *flaky) Remote() bool { return !f.local }

func newBucket(t *testing.T) *flaky {
	dir := t.TempDir()
	return &flaky{Bucket: logtest.Must(bucket.Open(dir)), dir: dir}
}

func (h *history) retaining(fsys disk.FS, objects bucket.Bucket) store.Options {
	o := h.options(fsys)
	o.Archive, o.Retain = logtest.Must(archive.New(objects, h.Genesis)), 100<<10
	return o
}

func retainAll(s node) error {
	for {
		if more, err := s.retain(); !more {
			return err
		}
	}
}

func (h *history) keeping(t *testing.T, name string, objects bucket.Bucket) node {
	s := open(t, h.retaining(disk.NewMem(), objects))
	s.host = name
	h.fill(t, s)
	return s
}

func (f *flaky) objects(pattern string) []string {
	return logtest.Must(filepath.Glob(filepath.Join(f.dir, "*", pattern)))
}

// archived returns an archive with all five packs, and the store that has saved them and dropped none.
func (h *history) archived(t *testing.T) (*flaky, node) {
	objects := newBucket(t)
	s := h.keeping(t, "a", objects)
	s.SetAgreed(s.Size())
	testkit.Must(t, retainAll(s))
	return objects, s
}

// follow has a store go by the voters' finding, as a learner does.
func follow(s node, checked uint64, doubted bool) {
	s.UseArchive(Use{Archive: s.options.Archive, Known: true, Checked: checked, Doubted: doubted})
	s.SetFloor(s.Size())
}

// retainAWhile takes a dozen steps, with time for every retry. It needs a bubble.
func retainAWhile(s node) (err error) {
	for range 12 {
		err = retainAll(s)
		time.Sleep(checkInterval)
	}
	return err
}

// readOnly is an archive as a learner sees it that may not write.
type readOnly struct{ bucket.Bucket }

func (readOnly) Put(context.Context, string, []byte) error { return fs.ErrPermission }

func (readOnly) Create(context.Context, string, []byte) error { return fs.ErrPermission }

func (f *flaky) lose(t *testing.T, patterns ...string) {
	for _, pattern := range patterns {
		for _, name := range f.objects("packs/*/" + pattern) {
			testkit.Must(t, os.Remove(name))
		}
	}
}

// jump sets the log up to a block aside, for a snapshot.
func (h *history) jump(t *testing.T, s node, blocks int, to uint64) {
	h.fillTo(t, s, blocks)
	testkit.Must(t, s.Install(h.anchor(to), h.Handovers))
}

func setAsideIn(fsys disk.FS) (names []string) {
	for _, f := range logtest.Must(fsys.List(filepath.Join(testDir, store.SetAsideDir))) {
		names = append(names, f.Name)
	}
	return names
}
