package route

import (
	"cmp"
	"slices"
	"time"
)

// stuckHerd is how long the heads may stand still behind the log before a voter stops counting on the sealer to move them.
const stuckHerd = 3 * time.Second

// fewHeads are too few to speak for a forest, since one or two liars may be all of them.
const fewHeads = 3

// Herd is how far a forest has come, by the reports that its heads send to every voter.
type Herd struct {
	Heads      int    // that are heard from
	Applied    uint64 // by a quarter of them: slow ones hold nobody back, and a few liars move nothing
	ReportedAt time.Duration
	LinkedAt   time.Duration // a quarter of their links are no older

	movedAt time.Duration
}

// Head is what a voter knows of a learner that it feeds.
type Head struct {
	Size                 uint64
	ReportedAt, LinkedAt time.Duration
}

// topQuarter is the value that a quarter of the heads reach.
func topQuarter[T cmp.Ordered](heads []Head, value func(Head) T) T {
	slices.SortFunc(heads, func(a, b Head) int { return cmp.Compare(value(b), value(a)) })
	return value(heads[len(heads)/4])
}

// Update takes the heads that are heard from, and the size of the voter's own log.
func (h *Herd) Update(now time.Duration, heads []Head, own uint64) {
	applied := h.Applied
	if len(heads) > 0 {
		applied = min(own, topQuarter(heads, func(h Head) uint64 { return h.Size }))
		h.LinkedAt = topQuarter(heads, func(h Head) time.Duration { return h.LinkedAt })
	}
	for _, head := range heads {
		h.ReportedAt = max(h.ReportedAt, head.ReportedAt)
	}
	if applied > h.Applied || applied == own || h.Heads == 0 {
		h.movedAt = now
	}
	h.Heads, h.Applied = len(heads), applied
}

// Awaits reports whether the whole forest lacks an entry, and will get it down the stripes. A voter serves no range of
// such entries: twenty heads would each fetch them, and their children after them, on the links that the stripes need.
// The word of a few heads holds back only a head.
func (h *Herd) Awaits(now time.Duration, index uint64, head bool) bool {
	return (h.Heads > fewHeads || h.Heads > 0 && head) && index >= h.Applied && now-h.movedAt < stuckHerd
}
