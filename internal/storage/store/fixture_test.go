package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/base/alarm"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const testDir = "/data"

// history is a certified log with what a store should make of it.
type history struct {
	*logtest.Log
	verified []verify.Verified
	results  logtest.Tree
}

// newHistory has blocks of 0 to largest entries, and a change of membership now and then.
func newHistory(entries, largest int) *history {
	h, random := &history{Log: logtest.New("store")}, rand.New(rand.NewPCG(uint64(entries), 1))
	for len(h.Entries) < entries {
		if len(h.Blocks)%17 == 11 {
			h.Readmit(len(h.Blocks) % verify.Seats)
		} else {
			h.Fill(random.IntN(largest+1) * min(random.IntN(5), 1))
		}
	}
	h.catchUp()
	return h
}

// catchUp verifies the blocks added to the log since the last call, each split into two runs.
func (h *history) catchUp() {
	trust := verify.NewTrust(logtest.Must(verify.NewHistory(h.Genesis)))
	if n := len(h.verified); n > 0 {
		trust = h.verified[n-1].Trust()
	}
	for _, b := range h.Blocks[len(h.verified):] {
		run := b.Runs[0]
		b.Runs = []verify.Run{run.Slice(0, run.Len()/3), run.Slice(run.Len()/3, run.Len())}
		next, v, err := trust.Extend(b)
		trust, h.verified = next, append(h.verified, logtest.Must(v, err))
		for _, result := range resultsOf(b) {
			h.results.Push(result)
		}
	}
}

func resultOf(index uint64) []byte { return bytes.Repeat(fmt.Append(nil, index), int(index%3)) }

func resultsOf(b verify.Block) [][]byte {
	results := make([][]byte, b.Len())
	for i := range results {
		results[i] = resultOf(b.First + uint64(i))
	}
	return results
}

func (h *history) anchor(size uint64) Anchor {
	return Anchor{Entries: h.Tree.Frontier(size), Results: h.results.Frontier(size)}
}

func (h *history) options(fsys disk.FS) Options {
	return Options{
		FS: fsys, Dir: testDir, Genesis: h.Genesis, SegmentSize: 16 << 10, Manual: true,
		Alarms: alarm.NewBoard(slog.New(slog.DiscardHandler)),
	}
}

func (h *history) fetch(_ context.Context, from, to uint64) ([]verify.Entry, error) {
	return h.Entries[from:min(to, from+50)], nil
}

func open(t testing.TB, o Options) *Store {
	t.Helper()
	s, err := Open(o)
	testkit.Must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// add appends block n. Every other one goes through the journal, last run first, as on a voter.
func (h *history) add(s *Store, n int) error {
	b := h.verified[n].Block()
	var at []Position
	if n%2 == 1 {
		at = make([]Position, len(b.Runs))
		for i, run := range slices.Backward(b.Runs) {
			at[i] = s.Stage([]byte("batch"), run.Bytes()) + Position(len("batch"))
		}
	}
	if err := s.Append(h.verified[n], at, resultsOf(b)); err != nil {
		return err
	}
	if at != nil {
		s.Release(at[0])
	}
	return nil
}

// fill appends the blocks that s lacks. It trims the first one, if s starts inside it.
func (h *history) fill(t testing.TB, s *Store) {
	t.Helper()
	last, _ := s.Last()
	for n, v := range h.verified {
		switch b := v.Block(); {
		case b.Certificate.Size < s.Size() || !b.Certificate.After(last.Certificate.Tail):
		case b.First < s.Size():
			b = b.From(s.Size())
			trust := logtest.Must(verify.Resume(h.History(), h.Tree.Frontier(b.First), h.Tree.Consistency(b.First, h.Tree.Size()), h.Certificate()))
			_, trimmed, err := trust.Extend(b)
			testkit.Must(t, err)
			testkit.Must(t, s.Append(trimmed, nil, resultsOf(b)))
		default:
			testkit.Must(t, h.add(s, n))
		}
	}
}

// check compares every record from an index on, and a sample of ids and proofs, with the history.
func (h *history) check(t testing.TB, s *Store, from uint64) {
	t.Helper()
	size, seen := s.Size(), from
	testkit.Must(t, s.Records(from, size, func(index uint64, r Record) error {
		if index != seen || !bytes.Equal(r.Entry.Append(nil), h.Entries[index].Append(nil)) || !bytes.Equal(r.Result, resultOf(index)) {
			return fmt.Errorf("record %d is %+v at index %d", seen, r, index)
		}
		seen++
		return nil
	}))
	if seen != size {
		t.Fatalf("records end at %d of %d", seen, size)
	}
	for index := from; index < size; index += 1 + (size-from)/23 {
		h.checkIndex(t, s, index, index+1+(size-index-1)*(index%4)/3)
	}
	got, err := s.Anchor(size)
	if want := h.anchor(size); err != nil || got.Entries.Root() != want.Entries.Root() || got.Results.Root() != want.Results.Root() {
		t.Fatalf("the anchor at size %d is wrong: %v", size, err)
	}
}

func (h *history) checkIndex(t testing.TB, s *Store, index, size uint64) {
	t.Helper()
	for tree, want := range []*logtest.Tree{&h.Tree, &h.results} {
		if got, err := s.ProveInclusion(Tree(tree), index, size); err != nil || !slices.Equal(got, want.Inclusion(index, size)) {
			t.Fatalf("tree %d: inclusion of %d in %d is wrong: %v", tree, index, size, err)
		}
		if got, err := s.ProveConsistency(Tree(tree), index, size); err != nil || !slices.Equal(got, want.Consistency(index, size)) {
			t.Fatalf("tree %d: consistency of %d with %d is wrong: %v", tree, index, size, err)
		}
	}
	e := h.Entries[index]
	if leaf, err := s.Leaf(index); err != nil || leaf != e.Leaf() {
		t.Fatalf("leaf %d is wrong: %v", index, err)
	}
	if result, err := s.Result(index); err != nil || !bytes.Equal(result, resultOf(index)) {
		t.Fatalf("result %d is %q: %v", index, result, err)
	}
	if at, found, err := s.Lookup(e.ID); err != nil || found != e.Kind.FromClient() || found && at != index {
		t.Fatalf("the id of entry %d is at %d, %v: %v", index, at, found, err)
	}
}

// checkFeed follows the store as a new learner would.
func (h *history) checkFeed(t testing.TB, s *Store, maxBytes int) {
	t.Helper()
	trust := verify.NewTrust(logtest.Must(verify.NewHistory(h.Genesis)))
	for last, ok := s.Last(); ok && trust.Tail() != last.Certificate.Tail; {
		span, err := s.Read(trust.Size(), maxBytes)
		testkit.Must(t, err)
		trust, _, err = trust.Extend(logtest.Must(span.Block()))
		testkit.Must(t, err)
	}
}

func hasAlarm(o Options, code string) bool {
	return slices.ContainsFunc(o.Alarms.List(), func(a alarm.Alarm) bool { return a.Code == code })
}

// files returns the nonempty files under a folder, and their total size.
func files(t testing.TB, fsys disk.FS, dir string) (names []string, total int64) {
	t.Helper()
	for _, f := range logtest.Must(fsys.List(dir)) {
		if name := filepath.Join(dir, f.Name); f.IsDir {
			below, size := files(t, fsys, name)
			names, total = append(names, below...), total+size
		} else if f.Size > 0 {
			names, total = append(names, name), total+f.Size
		}
	}
	return names, total
}

// edit changes a file in place, durably.
func edit(t testing.TB, fsys disk.FS, name string, change func([]byte) []byte) {
	t.Helper()
	data := change(logtest.Must(disk.ReadFile(fsys, name)))
	f := logtest.Must(fsys.OpenFile(name, os.O_RDWR|os.O_TRUNC))
	_, err := f.WriteAt(data, 0)
	testkit.Must(t, errors.Join(err, f.Sync(), f.Close()))
}

func flip(t testing.TB, in *stream, at Position) {
	t.Helper()
	edit(t, in.fs, in.name(at-at%in.length), func(data []byte) []byte {
		data[at%in.length] ^= 4
		return data
	})
}
