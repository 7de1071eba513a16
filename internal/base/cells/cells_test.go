package cells

import (
	"math/rand/v2"
	"testing"
)

func TestRunsAreTheCellsThatWereAdded(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, additions := range []int{0, 3, InChunk, 40 * InChunk} {
		var halves [2]Set
		var want, got [2 * InChunk]bool
		for i := range additions {
			cell := random.IntN(len(want))
			want[cell] = true
			halves[i%2].Add(cell)
		}
		halves[0].AddAll(&halves[1])
		count := 0
		for chunk := range 3 {
			last := -1
			for first, end := range halves[0].Chunk(chunk).Runs() {
				if first <= last || end <= first {
					t.Fatalf("a run from %d to %d follows one that ends at %d", first, end, last)
				}
				for last = first; last < end; last++ {
					got[chunk*InChunk+last] = true
					count++
				}
			}
		}
		if got != want || halves[0].Bytes() != int64(count)*Size {
			t.Errorf("after %d additions the runs have %d cells, and the set %d bytes", additions, count, halves[0].Bytes())
		}
	}
}
