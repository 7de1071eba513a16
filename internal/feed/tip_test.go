package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// longestGather runs a voter's tip on a fake clock, with a herd below it. Each millisecond brings perBlock entries of
// 1 KB, apart from one stall. It returns the longest that a block then waits for the tip, and the number of chunks.
func longestGather(t *testing.T, perBlock int) (longest time.Duration, chunks int) {
	const stallAt, blocks = 20, 400
	source := logtest.New("tip")
	log := newMemLog(source.Genesis)
	tip := newTip(log)
	defer tip.subscribe()()
	go tip.pump(t.Context(), func() int { return 330 })
	var seen verify.Tail
	for i := range blocks {
		if i == stallAt {
			time.Sleep(50 * time.Millisecond)
		}
		large(source, perBlock, 1000)
		if err := log.Accept(source.Blocks[len(source.Blocks)-1]); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
		last, _ := tip.last()
		longest = max(longest, time.Duration(int(source.Tail.Size-last.Size)/perBlock)*time.Millisecond)
		if last != seen {
			seen, chunks = last, chunks+1
		}
	}
	return longest, chunks
}

func TestVoterGathersBrieflyUnderAHeavyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if longest, _ := longestGather(t, 40); longest > 3*gatherStep {
			t.Errorf("a block waited %v, in which far more than a chunk arrives", longest)
		}
	})
}

func TestVoterGathersFewChunksUnderALightLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if longest, chunks := longestGather(t, 1); longest > maxGather || chunks > 10 {
			t.Errorf("%d chunks were made, and a block waited %v", chunks, longest)
		}
	})
}
