package route

import (
	"slices"
	"time"
)

const (
	// leastFlight may always be on its way. It is more than the heads apply between two of their reports.
	leastFlight = 1 << 20
	// The sealer runs ahead by what the heads have lately applied in flightTime. That is several times the way
	// through the forest, so it holds back no live block, and it bounds the queues that a backlog builds.
	flightTime = 200 * time.Millisecond
	// backlogAge is longer than the voters' own stalls and a block's gathering together.
	backlogAge = 100 * time.Millisecond
	// lostAfter is when a block that the heads have not applied is taken for lost, beyond the usual time that they take.
	lostAfter = 600 * time.Millisecond

	// gatherBytes in a block make its fixed cost, three signatures and forty messages, small beside its entries'.
	gatherBytes = 256 << 10
	// A block is gathered for leastGather if few learners pay that cost, and for busyGather if many do.
	// Under a light load, hundreds of learners justify mostGather.
	leastGather = 2 * time.Millisecond
	busyGather  = 16 * time.Millisecond
	mostGather  = 50 * time.Millisecond
)

// Gather is the time between blocks, for a number of learners and a log that grows by some bytes a second.
func Gather(learners int, rate float64) time.Duration {
	least := min(busyGather, leastGather+time.Duration(learners)*busyGather/40)
	most := min(mostGather, time.Duration(learners)*mostGather/400)
	return max(least, min(most, time.Duration(gatherBytes/max(1, rate)*float64(time.Second))))
}

// Flow keeps one forest's sealer from running ahead of the heads. If they are all cut off it waits, and when they
// return it sends the backlog down the stripes as fast as they apply it. So a herd catches up at the cost of one learner.
type Flow struct {
	// Cursor is the next entry to seal.
	Cursor uint64

	flight   []flight
	bytes    int
	quickest time.Duration // from sealing to the heads' report
	lately   int           // the most bytes that they have applied in one period
	period   int           // and in this one
	since    time.Duration
	heardAt  time.Duration // since when some head has been heard from
	backlog  bool
	silent   bool
}

type flight struct {
	end   uint64
	bytes int
	at    time.Duration
}

// Sent reports a block that ends at an index.
func (f *Flow) Sent(now time.Duration, end uint64, bytes int) {
	if end > f.Cursor {
		f.flight, f.bytes = append(f.flight, flight{end, bytes, now}), f.bytes+bytes
	}
	f.Cursor = end
}

// Backlog reports whether the next block is backlog, given how far the log has gone on since its end.
// The blocks after a backlog are so too until its queues have drained, since they meet the same ones.
func (f *Flow) Backlog(now, age time.Duration) bool {
	f.backlog = age > backlogAge || f.backlog && len(f.flight) > 0 && now-f.flight[0].at > f.quickest+backlogAge*3/4
	return f.backlog
}

// Open takes the sizes of the heads that are heard from, and of the sealer's own log, and reports whether a block may go.
// It may move the cursor either way.
func (f *Flow) Open(now time.Duration, heads []uint64, own Holding) bool {
	if len(heads) == 0 {
		f.silent = true
		return false
	}
	if f.silent {
		f.silent, f.heardAt, f.since = false, now, now
	}
	// A quarter of the heads are enough to go on for: slow ones hold nobody back, and a few liars move nothing.
	slices.Sort(heads)
	applied := min(own.Size, heads[len(heads)-1-len(heads)/4])
	f.settle(now, applied)
	lost := len(f.flight) > 0 && now-max(f.flight[0].at, f.heardAt) > lostAfter+2*f.quickest
	switch {
	case applied > f.Cursor || lost && applied >= own.Oldest:
		f.Cursor, f.flight, f.bytes = applied, nil, 0
	case f.Cursor < own.Oldest || f.Cursor > own.Size:
		f.Cursor, f.flight, f.bytes = own.Size, nil, 0
	}
	return f.bytes < leastFlight+max(f.lately, f.period)
}

func (f *Flow) settle(now time.Duration, applied uint64) {
	if now-f.since > max(flightTime, 2*f.quickest) {
		f.lately, f.period, f.since = max(f.period, f.lately-f.lately/8), 0, now
	}
	for len(f.flight) > 0 && f.flight[0].end <= applied {
		done := f.flight[0]
		if took := now - done.at; f.quickest == 0 || took < f.quickest {
			f.quickest = took
		} else if len(f.flight) == 1 { // Nothing was queued behind it, so the way may really have got longer.
			f.quickest += (min(took, 2*f.quickest) - f.quickest) / 16
		}
		f.flight, f.bytes, f.period = f.flight[1:], f.bytes-done.bytes, f.period+done.bytes
	}
}
