package store

import (
	"slices"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// timeOfEntry follows the log's order, but for a few clocks that are far ahead.
func timeOfEntry(index uint64) int64 {
	if index%50_001 == 7 {
		return 1 << 30
	}
	return int64(index)
}

func withDatedIDs(t testing.TB, count uint64) *Store {
	o := newHistory(0, 0).options(disk.NewMem())
	o.SegmentSize = 1 << 20
	s, entries := open(t, o), make([]verify.Entry, 1000)
	for s.Size() < count {
		for i := range entries {
			entries[i] = verify.Entry{ID: verify.NewID(timeOfEntry(s.Size()+uint64(i)), [10]byte{}), Kind: verify.KindOpaque, Submitter: "a"}
		}
		testkit.Must(t, source{run: logtest.Must(verify.NewRun(entries...)), results: make([][]byte, len(entries))}.append(s, len(entries), nil))
	}
	return s
}

func TestIDsAreListedAcrossLevelsOfTilesAndHoldUpNoPrune(t *testing.T) {
	t.Parallel()
	s := withDatedIDs(t, 200_000)
	for _, ms := range []int64{-1, 65_535, 65_536, 140_000, 199_990, 1 << 29, 1 << 30} {
		var got, want []uint64
		for index := range s.Size() {
			if timeOfEntry(index) > ms {
				want = append(want, index)
			}
		}
		testkit.Must(t, s.IDsAfter(ms, func(k Known) error {
			if got = append(got, k.Index); len(got) == 1 {
				s.pruning.Lock()
				defer s.pruning.Unlock()
			}
			return nil
		}))
		if !slices.Equal(got, want) {
			t.Errorf("after %d it lists %d ids of %d", ms, len(got), len(want))
		}
	}
}

// BenchmarkIDsAfter is what a voter's start waits for. One iteration is a million ids.
func BenchmarkIDsAfter(b *testing.B) {
	s := withDatedIDs(b, 1_000_000)
	for b.Loop() {
		testkit.Must(b, s.IDsAfter(-1, func(Known) error { return nil }))
	}
}
