package route

import (
	"slices"
	"time"
)

// stuckHerd is how long the heads may stand still behind the log before a voter stops counting on the sealer to move them.
const stuckHerd = 3 * time.Second

// Herd is how far a forest has come, by the reports that its heads send to every voter.
type Herd struct {
	Heads      int    // that are heard from
	Applied    uint64 // by a quarter of them: slow ones hold nobody back, and a few liars move nothing
	ReportedAt time.Duration

	movedAt time.Duration
}

// Update takes the sizes of the heads that are heard from, the time of the latest report, and the size of the voter's own log.
func (h *Herd) Update(now time.Duration, heads []uint64, reportedAt time.Duration, own uint64) {
	applied := h.Applied
	if len(heads) > 0 {
		slices.Sort(heads)
		applied = min(own, heads[len(heads)-1-len(heads)/4])
	}
	if applied != h.Applied || applied == own || h.Heads == 0 {
		h.movedAt = now
	}
	h.Heads, h.Applied, h.ReportedAt = len(heads), applied, reportedAt
}

// Awaits reports whether the whole forest lacks an entry, and will get it down the stripes. A voter serves no range of
// such entries: twenty heads would each fetch them, and their children after them, on the links that the stripes need.
func (h *Herd) Awaits(now time.Duration, index uint64) bool {
	return h.Heads > 0 && index >= h.Applied && now-h.movedAt < stuckHerd
}
