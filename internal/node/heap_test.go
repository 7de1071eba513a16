package node

import "testing"

func TestOnlyLargeHeapsWithoutPointersAreCollectedSooner(t *testing.T) {
	for _, c := range []struct {
		live, scanned uint64
		want          int
	}{{0, 0, 100}, {100 << 20, 0, 100}, {768 << 20, 0, 25}, {4 << 30, 4 << 30, 100}, {1 << 40, 0, 1}} {
		if got := gcPercent(c.live, c.scanned); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAVoterWithASmallHeapCollectsLessOften(t *testing.T) {
	for live, want := range map[uint64]int{0: 800, 64 << 20: 400, 1 << 30: 25} {
		if got := voterGCPercent(live, 0); got != want {
			t.Errorf("%d live bytes: got %d, want %d", live, got, want)
		}
	}
}
