package voter

import (
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/consensus/policy"
	"tally/verify"
)

// linkWatch is the recent verdict on whether the links to the other voters have room for more of this lane.
type linkWatch struct {
	receivers    atomic.Pointer[receivers]
	crowdedUntil atomic.Int64
	transit      atomic.Int64 // see frameTimer

	mu              sync.Mutex
	at              time.Duration
	judge           policy.Links
	backed, waiting bool
}

// receivers names the seats that this voter's batches have lately reached.
type receivers [verify.Seats]string

func (w *linkWatch) noteReceivers(members *verify.Membership, receiving [verify.Seats]bool) {
	var names receivers
	for seat := range names {
		if receiving[seat] {
			names[seat] = members.Seats[seat].Name
		}
	}
	if known := w.receivers.Load(); known == nil || *known != names {
		w.receivers.Store(new(names))
	}
}

// BackedUp reports that new commands would only queue in the links. They had better wait their turn in admission.
// waiting says that some already do.
func (v *Voter) BackedUp(waiting bool) bool {
	w, now := &v.linkWatch, time.Since(v.started)
	w.mu.Lock()
	defer w.mu.Unlock()
	names := w.receivers.Load()
	if names == nil || now-w.at < time.Millisecond && (w.waiting || !waiting) {
		return w.backed
	}
	links, live := v.Links(), make([]policy.Link, 0, verify.Seats)
	for _, name := range names {
		if l, ok := links[name]; ok {
			live = append(live, policy.Link{Backlog: l.Backlog, Rate: l.Rate, RoundTrip: l.RoundTrip, Congested: l.Congested})
		}
	}
	w.at, w.waiting, w.backed = now, waiting, w.judge.BackedUp(live, waiting, now)
	w.crowdedUntil.Store(int64(w.judge.CrowdedUntil()))
	return w.backed
}
