package tuning

import "testing"

func TestOnlyLargeHeapsWithoutPointersAreCollectedSooner(t *testing.T) {
	for _, c := range []struct {
		live, scanned uint64
		want          int
	}{{0, 0, 100}, {100 << 20, 0, 100}, {768 << 20, 0, 25}, {4 << 30, 4 << 30, 100}, {1 << 40, 0, 1}} {
		if got := gcPercent(heap{live: c.live, scanned: c.scanned}); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAVoterWithASmallHeapCollectsLessOften(t *testing.T) {
	for h, want := range map[heap]int{
		{}: 800, {live: 64 << 20}: 400, {live: 1 << 30}: 25,
		{live: 300 << 20, perSecond: 200 << 20}: 200, {live: 1 << 30, perSecond: 1 << 40}: 100,
	} {
		if got := voterGCPercent(h); got != want {
			t.Errorf("%+v: got %d, want %d", h, got, want)
		}
	}
}

func TestALearnerCollectsLessOftenOnlyWhileItIsBusyAndSmall(t *testing.T) {
	for h, want := range map[heap]int{
		{live: 8 << 20}: 100, {live: 8 << 20, perSecond: 128 << 20}: 400, {live: 8 << 20, perSecond: 1 << 30}: 800,
		{live: 768 << 20, perSecond: 1 << 30}: 25,
	} {
		if got := learnerGCPercent(h); got != want {
			t.Errorf("%+v: got %d, want %d", h, got, want)
		}
	}
}

func TestANotaryCollectsLessOftenOnlyWhileItIsBusy(t *testing.T) {
	for h, want := range map[heap]int{
		{live: 2 << 20, perSecond: 50 << 10}: 100, {live: 2 << 20, perSecond: 1 << 20}: 500, {live: 4 << 20, perSecond: 8 << 20}: 400,
	} {
		if got := notaryGCPercent(h); got != want {
			t.Errorf("%+v: got %d, want %d", h, got, want)
		}
	}
}

func TestThreadsComeAtOnceAndGoAfterALongCalm(t *testing.T) {
	n := threads{count: voterThreads, most: 24}
	for _, c := range []struct {
		busy        float64
		looks, want int
	}{{2.5, 2 * calmLooks, 8}, {5, 1, 16}, {5, 2 * calmLooks, 16}, {15, 5, 24}, {1, calmLooks - 1, 24}, {6, 1, 24}, {1, calmLooks, 12}, {1, 3 * calmLooks, 8}} {
		for range c.looks {
			n.follow(c.busy)
		}
		if n.count != c.want {
			t.Fatalf("%+v: %d threads", c, n.count)
		}
	}
}
