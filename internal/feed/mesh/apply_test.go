package mesh

import (
	"testing"

	"tally/internal/feed/feedtest"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestWaitingBlocksAreAppliedTogetherWithinAnEpoch(t *testing.T) {
	t.Parallel()
	log := logtest.New("merged")
	own := feedtest.NewLog(log.Genesis)
	l := &learner{Node: &Node{cfg: Config{Log: &testNode{Log: own}}}}
	l.heard.Store(own.Head().Trust.History())
	blocks := []verify.Block{log.Fill(1), log.Fill(1), log.Readmit(1)}
	for range mostMerged + 5 {
		blocks = append(blocks, log.Fill(1))
	}
	for _, b := range blocks {
		l.parcels = append(l.parcels, &parcel{Block: b, end: b.Certificate.Size, certified: true, sealed: &block{}})
	}
	l.parcels[3+mostMerged+1].bytes, l.parcels[3+mostMerged+2].bytes = 1, mergedBytes
	for _, want := range []int{3, mostMerged, 2, 3} {
		chain := l.merge(l.chain(own.Head()))
		if err := own.Accept(join(chain)); err != nil || len(chain) != want {
			t.Fatalf("%d blocks are merged, not %d: %v", len(chain), want, err)
		}
	}
}
