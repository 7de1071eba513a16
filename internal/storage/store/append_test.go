package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// inPieces gives some of the results early.
func inPieces(random *rand.Rand, results [][]byte) func(Early) [][]byte {
	return func(early Early) [][]byte {
		for early != nil && random.IntN(8) > 0 {
			piece := results[:min(len(results), random.IntN(2*tileWidth))]
			results = results[len(piece):]
			early(func() [][]byte { return piece })
		}
		return results
	}
}

func TestEarlyResultsAndRefusedBlocksChangeNoStoredResult(t *testing.T) {
	t.Parallel()
	h, random := newHistory(8000, 1200), rand.New(rand.NewPCG(1, 2))
	h.Fill(3*tileWidth - len(h.Entries)%tileWidth) // It ends with a tile.
	h.catchUp()
	whole, pieced, refusing := open(t, h.options(disk.NewMem())), open(t, h.options(disk.NewMem())), open(t, h.options(disk.NewMem()))
	for _, v := range h.verified {
		results := resultsOf(v.Block())
		for _, count := range []int{len(results) / 2, len(results) + 1} {
			if count != len(results) && refusing.AppendApplying(v, nil, inPieces(random, make([][]byte, count))) == nil {
				t.Fatalf("a block of %d entries was stored with %d results", len(results), count)
			}
		}
		testkit.Must(t, errors.Join(whole.Append(v, nil, results),
			pieced.AppendApplying(v, nil, inPieces(random, results)), refusing.AppendApplying(v, nil, inPieces(random, results))))
	}
	h.check(t, pieced, 0)
	h.check(t, refusing, 0)
	v := pieced.view.Load()
	n := v.size/tileWidth - 1
	if last := logtest.Must(pieced.loadTile(v, 0, n, logtest.Must(pieced.child(v, 0, n)))).slots[tileWidth-1]; last.ends != v.lastBlock {
		t.Errorf("the stored tile puts its block's record at byte %d, and it is at %d", last.ends, v.lastBlock)
	}
	all := func(s *stream) []byte {
		r := s.reader()
		defer r.close()
		return logtest.Must(r.extent(extent{0, uint32(s.progress().end)}))
	}
	if !bytes.Equal(all(whole.log), all(pieced.log)) || !bytes.Equal(all(whole.tiles), all(pieced.tiles)) {
		t.Error("the files differ")
	}
}
