package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestReadsMatchTheLog(t *testing.T) {
	t.Parallel()
	// The longer log fills a tile of level 1.
	for _, h := range []*history{newHistory(700, 9), newHistory(70_000, 900)} {
		fsys := disk.NewMem()
		o := h.options(fsys)
		o.SegmentSize = 1 << 20
		s := open(t, o)
		h.fill(t, s)
		testkit.Must(t, s.Sync())
		killed := fsys.Clone()
		h.check(t, s, 0)
		testkit.Must(t, s.Close())

		for _, o.FS = range []disk.FS{fsys, killed} {
			s = open(t, o)
			if last, _ := s.Last(); last.Certificate != h.Certificate() || len(s.Handovers()) != len(h.Handovers) || s.Damaged() {
				t.Fatalf("reopened at %+v with %d handovers", last.Certificate.Tail, len(s.Handovers()))
			}
			h.check(t, s, 0)
			h.checkFeed(t, s, 1)
			h.checkFeed(t, s, 1<<20)
		}
	}
}

func TestEveryProofOfASmallLog(t *testing.T) {
	t.Parallel()
	h := newHistory(40, 5)
	s := open(t, h.options(disk.NewMem()))
	h.fill(t, s)
	for size := range s.Size() + 1 {
		for index := range size {
			h.checkIndex(t, s, index, size)
		}
		if root, err := s.Root(EntryTree, 0, size); err != nil || root != h.Tree.Frontier(size).Root() {
			t.Fatalf("the root at size %d is wrong: %v", size, err)
		}
	}
	_, err := s.ProveInclusion(EntryTree, 0, s.Size()+1)
	testkit.WantError(t, err, ErrAhead)
	_, err = s.Record(s.Size())
	testkit.WantError(t, err, ErrAhead)
	if _, err := s.Root(EntryTree, 2, 5); err == nil {
		t.Fatal("entries 2 to 5 passed for a subtree")
	}
}

func TestReadStartsAnywhereAndKeepsToItsLimit(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("limit")}
	for range 10 {
		h.Fill(10)
	}
	h.Fill(0)
	h.catchUp()
	s := open(t, h.options(disk.NewMem()))
	h.fill(t, s)
	size := len(h.Entries[15].Append(nil))
	for _, c := range []struct{ from, limit, count int }{{15, 1, 5}, {15, 25*size - 1, 15}, {15, 25 * size, 25}, {15, 1 << 20, 85}, {100, 1, 0}} {
		span, err := s.Read(uint64(c.from), c.limit)
		if err != nil || span.Count != uint64(c.count) || span.Certificate.Size != uint64(c.from+c.count) || len(span.Entries) != c.count*size {
			t.Fatalf("%+v gave %d entries: %v", c, span.Count, err)
		}
		if span.Certificate.Size == 100 && span.Certificate != h.Certificate() {
			t.Fatal("a read to the end lacks the newest certificate")
		}
	}
}

func journalOf(t testing.TB, s *Store) (records []string) {
	t.Helper()
	testkit.Must(t, s.Replay(func(_ Position, data []byte) error {
		records = append(records, string(data))
		return nil
	}))
	return records
}

func TestJournalSurvivesUntilReleased(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(0, 0), disk.NewMem()
	s := open(t, h.options(fsys))
	s.Stage([]byte("one"))
	second := s.Stage([]byte("t"), []byte("wo"))
	testkit.Must(t, s.checkpoint())
	s.Stage([]byte("three"))
	testkit.Must(t, s.Sync())
	s.Release(second + 1)
	s.Stage([]byte("four"))
	expect := func(s *Store, want ...string) {
		t.Helper()
		if got := journalOf(t, s); !slices.Equal(got, want) {
			t.Fatalf("the journal is %q, want %q", got, want)
		}
	}
	expect(open(t, h.options(fsys.Crash(nil))), "one", "two", "three")
	testkit.Must(t, s.Sync())
	expect(open(t, h.options(fsys.Crash(nil))), "two", "three", "four")
	testkit.Must(t, s.Close())
	expect(open(t, h.options(fsys)), "two", "three", "four")
}

func TestPayloadIsWrittenOnce(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("once")}
	h.Fill(0)
	h.Append(verify.Entry{Kind: verify.KindOpaque, Attachment: make([]byte, 100_000)})
	h.catchUp()
	s := open(t, h.options(disk.NewMem()))
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	if written := s.Status().Written; written < 100_000 || written > 102_000 {
		t.Fatalf("wrote %d bytes for an entry of 100,000", written)
	}
}

func TestIDsAfter(t *testing.T) {
	t.Parallel()
	h := newHistory(2000, 40)
	late := logtest.Entry(5)
	late.ID[15] ^= 0x55
	late.ID[9] = 1
	h.Append(late)
	h.catchUp()
	s := open(t, h.options(disk.NewMem()))
	h.fill(t, s)
	for _, ms := range []int64{0, logtest.Start + 4, logtest.Start + 1234, logtest.Start + 9999} {
		var got, want []Known
		for i, e := range h.Entries {
			if e.Kind.FromClient() && e.ID.Time() > ms {
				want = append(want, Known{e.ID, uint64(i), e.Leaf()})
			}
		}
		testkit.Must(t, s.IDsAfter(ms, func(k Known) error { got = append(got, k); return nil }))
		if !slices.Equal(got, want) {
			t.Fatalf("%d ids after %d, want %d", len(got), ms, len(want))
		}
	}
	h.checkIndex(t, s, s.Size()-1, s.Size())
	late.ID[9] = 2
	if _, found, err := s.Lookup(late.ID); found || err != nil {
		t.Fatalf("found an id that was never logged: %v", err)
	}
}

func TestInstallStartsTheLogAtASnapshot(t *testing.T) {
	t.Parallel()
	h := newHistory(67_000, 900)
	for _, base := range []uint64{1, 65_279, 65_536, 65_537, 66_048, 66_901} {
		fsys := disk.NewMem()
		o := h.options(fsys)
		o.SegmentSize = 256 << 10
		s := open(t, o)
		for n := range 30 {
			testkit.Must(t, h.add(s, n))
		}
		s.Release(s.Stage([]byte("vote")))
		testkit.Must(t, s.Install(h.anchor(base), h.Handovers))
		if _, ok := s.Last(); ok || !s.LacksIDs() || s.First() != base || s.Size() != base || s.Status().Bytes > 400<<10 {
			t.Fatalf("after installing at %d: %+v", base, s.Status())
		}
		old := Known{h.Entries[base-1].ID, base - 1, h.Entries[base-1].Leaf()}
		testkit.Must(t, s.AddIDs([]Known{old}, true))
		if journal := journalOf(t, s); !slices.Equal(journal, []string{"vote"}) {
			t.Fatalf("the journal is %q", journal)
		}
		h.fill(t, s)
		testkit.Must(t, s.Sync())
		killed := fsys.Clone()
		testkit.Must(t, s.Close())
		for _, o.FS = range []disk.FS{fsys, killed} {
			s = open(t, o)
			h.check(t, s, base)
			index, found, err := s.Lookup(old.ID)
			if leaf, _ := s.Leaf(old.Index); err != nil || !found || index != old.Index || leaf != old.Leaf || s.LacksIDs() || len(s.Handovers()) != len(h.Handovers) {
				t.Fatalf("base %d: the added id is at %d, %v: %v", base, index, found, err)
			}
			_, err = s.Record(base - 1)
			testkit.WantError(t, err, ErrPruned)
			_, err = s.Read(base-1, 1)
			testkit.WantError(t, err, ErrPruned)
		}
	}
}

func TestReplaceResults(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(1500, 40), disk.NewMem()
	s := open(t, h.options(fsys))
	for _, v := range h.verified {
		results := resultsOf(v.Block())
		for i := range results {
			if index := v.Block().First + uint64(i); index >= 300 && index < 900 {
				results[i] = []byte("wrong")
			}
		}
		testkit.Must(t, s.Append(v, nil, results))
	}
	var right [][]byte
	for index := uint64(300); index < 900; index++ {
		right = append(right, resultOf(index))
	}
	testkit.Must(t, s.ReplaceResults(300, right))
	testkit.Must(t, s.Sync())
	h.check(t, s, 0)
	h.check(t, open(t, h.options(fsys.Crash(nil))), 0)
	testkit.WantError(t, s.ReplaceResults(s.Size()-1, right), ErrAhead)
}

func TestAnotherClustersFolderIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	h, other := newHistory(300, 20), &history{Log: logtest.New("other")}
	for _, remove := range [][]string{nil, {headName}, {headName, checkpointNames[0], checkpointNames[1]}} {
		fsys := disk.NewMem()
		s := open(t, h.options(fsys))
		h.fill(t, s)
		testkit.Must(t, s.Close())
		for _, name := range remove {
			testkit.Must(t, fsys.Remove(s.path(name)))
		}
		fsys.SetHook(func(op disk.Op, name string) error {
			t.Errorf("%s %s in a foreign folder", op, name)
			return nil
		})
		_, err := Open(other.options(fsys))
		testkit.WantError(t, err, verify.ErrCluster)
		if !strings.Contains(err.Error(), h.Genesis.ID().String()) || !strings.Contains(err.Error(), other.Genesis.ID().String()) {
			t.Fatalf("the error lacks a cluster id: %v", err)
		}
	}
}

func TestSuccessorTakesTheFolderOver(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(300, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	testkit.Must(t, s.Close())

	next := &history{Log: h.Successor()}
	next.Fill(5)
	next.catchUp()
	s = open(t, next.options(fsys))
	next.fill(t, s)
	testkit.Must(t, s.Sync())
	next.check(t, s, 0)
	next.checkFeed(t, s, 1<<20)
	_, err := Open(h.options(fsys.Crash(nil)))
	testkit.WantError(t, err, verify.ErrCluster)
}

func TestOneWriterAndAnyReaders(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	o := h.options(disk.OS{})
	o.Dir = t.TempDir()
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	_, err := Open(o)
	testkit.WantError(t, err, disk.ErrLocked)

	o.ReadOnly = true
	reader := open(t, o)
	if h.check(t, reader, 0); reader.Size() != s.Size() {
		t.Fatalf("the reader sees %d of %d entries", reader.Size(), s.Size())
	}
	testkit.WantError(t, reader.Install(h.anchor(5), nil), errReadOnly)
	o.Dir = t.TempDir()
	if _, err := Open(o); err == nil {
		t.Fatal("read an empty folder as a log")
	}
}

func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	h := newHistory(20_000, 60)
	o := h.options(disk.NewMem())
	o.Manual = false
	s := open(t, o)
	var group sync.WaitGroup
	done := make(chan struct{})
	repeat := func(work func() error) {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(s.Sync)
	repeat(s.checkpoint)
	for _, back := range []uint64{1, 17_000} {
		repeat(func() error {
			size := s.Size()
			if size < back {
				return nil
			}
			index := size - back
			proof, proofErr := s.ProveInclusion(EntryTree, index, size)
			span, err := s.Read(index, 1)
			if !slices.Equal(proof, h.Tree.Inclusion(index, size)) || !bytes.HasPrefix(span.Entries, h.Entries[index].Append(nil)) {
				return errors.Join(fmt.Errorf("a wrong answer for index %d", index), proofErr, err)
			}
			return nil
		})
	}
	repeat(func() error { // The results are hashed by whoever needs them first.
		size := s.Size()
		if size == 0 {
			return nil
		}
		proof, err := s.ProveInclusion(ResultTree, size-1, size)
		if !slices.Equal(proof, h.results.Inclusion(size-1, size)) {
			return errors.Join(fmt.Errorf("a wrong proof of result %d", size-1), err)
		}
		return nil
	})
	h.fill(t, s)
	close(done)
	group.Wait()
	testkit.Must(t, s.Close())
	h.check(t, open(t, o), 0)
}
