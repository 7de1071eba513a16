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
