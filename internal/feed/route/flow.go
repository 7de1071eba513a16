package route

import (
	"cmp"
	"time"

	"tally/internal/feed/stripe"
)

const (
	// leastFlight may always be on its way. It is more than the heads apply between two of their reports.
	leastFlight = 768 << 10
	// The sealer runs ahead by what the heads have lately applied in flightTime. That is several times the way
	// through the forest, so it holds back no live block, and it bounds the queues that a backlog builds.
	flightTime = 300 * time.Millisecond
	// Where the way takes longer than that, as on weak hosts, the window would shrink for ever, and the forest fall behind
	// with time to spare. So a backlog's is never less than floorTime of the log, up to mostFloor.
	floorTime = 450 * time.Millisecond
	mostFloor = 24 << 20
	// MostRate, in bytes a second, is as far as a voter lets a busy log and its backlog go together. It fits a link of 1 Gbit/s.
	MostRate = 96e6
	// mostLive bounds the live blocks that go beyond that window. It is flightTime of a log at 55 MB/s.
	mostLive = 16 << 20
	// backlogAge is longer than the voters' own stalls and a block's gathering together.
	backlogAge = 100 * time.Millisecond
	// What is on its way is taken for lost when the heads have applied none of it for lostAfter, beyond their usual time,
	// or not all of one block in five times that. If it was only queued, the copy makes things worse, so the wait doubles each time.
	lostAfter   = 400 * time.Millisecond
	mostBackoff = 4
	// After an outage the sealer waits while heads keep coming back, for up to mostLinkTime, and then sends only leastFlight until
	// that has been applied. Whatever went into a forest that is half open would have to be fetched, level by level.
	mostLinkTime = 5 * LinkTime
	// A block is at most 25 ms of what the heads apply, within these bounds. A relay sends it to twenty children in one burst.
	leastBlock = 128 << 10
	mostBlock  = 800 << 10

	// gatherBytes in a block make its fixed cost, three signatures and forty messages, small beside its entries'.
	gatherBytes = 256 << 10
	// A block is gathered for leastGather if few learners pay that cost, and for busyGather if many do.
	// Under a light load, hundreds of learners justify mostGather.
	leastGather = 2 * time.Millisecond
	busyGather  = 16 * time.Millisecond
	mostGather  = 70 * time.Millisecond
	// shortRest is a little less than a learner takes for an outage. A forest that needs more is so slow that its learners have slack.
	shortRest = quiet * 5 / 6
	mostRest  = 3 * shortRest
	// reportDelay is how long a head may put off its report, which is no queue.
	reportDelay = 50 * time.Millisecond
	// From smallForest learners on, some are likely on narrow links, so a block waits until its chunks are worth their headers.
	smallForest = 8
)

// Gather is the time between blocks, for a number of learners and a log that grows by some bytes a second.
func Gather(learners int, rate float64) time.Duration {
	least := min(busyGather, leastGather+time.Duration(learners)*busyGather/40)
	if rate > ShareRate { // All three voters code each block, and a learner's time goes on messages and wake-ups.
		least = busyGather
	}
	most := min(mostGather, time.Duration(learners)*mostGather/400)
	if learners >= smallForest && rate > stripe.LightRate {
		least = max(least, min(2*busyGather, time.Duration(stripe.FullBlock/rate*float64(time.Second))))
	}
	return max(least, min(most, time.Duration(gatherBytes/max(1, rate)*float64(time.Second))))
}

// Flow keeps one forest's sealer from running ahead of the heads. If they are all cut off it waits, and when they
// return it sends the backlog down the stripes as fast as they apply it. So a herd catches up at the cost of one learner.
type Flow struct {
	// Cursor is the next entry to seal.
	Cursor uint64

	log        meter
	flight     []flight
	bytes      int
	quickest   time.Duration // from sealing to the heads' report
	slowest    time.Duration // of late
	recent     time.Duration // for the last few blocks
	lately     int           // the most bytes that they have applied in one period
	period     int           // and in this one
	since      time.Duration
	heardAt    time.Duration // since when some head has been heard from
	applied    uint64
	movedAt    time.Duration // when that last grew
	backoff    int
	calmAt     time.Duration // when the back-off ends
	backlog    bool
	usual      time.Duration // from sealing to the heads' report
	silent     bool
	restartAt  time.Duration
	relinkedAt time.Duration // when the first of the heads came back
	probing    bool          // the heads have applied nothing since the restart
}

type flight struct {
	end   uint64
	bytes int
	at    time.Duration
}

// Sent reports a block that takes the log to some end.
func (f *Flow) Sent(now time.Duration, end Holding, bytes int) {
	if end.Size > f.Cursor {
		f.flight, f.bytes = append(f.flight, flight{end.Size, bytes, now}), f.bytes+bytes
	}
	f.Cursor = end.Size
	f.log.add(bytes, end.Time)
}

func (f *Flow) window() int {
	floor := 0
	if f.backlog {
		floor = min(mostFloor, int(f.log.rate()*floorTime.Seconds()))
	}
	return leastFlight + max(f.lately, f.period, floor)
}

// Backlog reports whether the next block is backlog, given how far the log has gone on since its end.
// The blocks after a backlog are so too until its queues have drained, since they meet the same ones.
func (f *Flow) Backlog(now, age time.Duration) bool {
	f.backlog = age > backlogAge || f.backlog && len(f.flight) > 0 && now-f.flight[0].at > f.quickest+backlogAge/2
	return f.backlog
}

// Open reports whether a block may go. It may move the cursor either way.
func (f *Flow) Open(now time.Duration, herd Herd, own Holding) bool {
	if herd.Heads == 0 {
		f.silent = true
		return false
	}
	// New links after a stall have lost what was queued on the old ones, and the rest of the forest is still opening its own.
	stalled := len(f.flight) > 0 && now-f.flight[0].at > lostAfter
	if stalled && now-herd.LinkedAt < LinkTime {
		f.relinkedAt = cmp.Or(f.relinkedAt, herd.LinkedAt)
		f.restartAt = min(herd.LinkedAt+LinkTime, f.relinkedAt+mostLinkTime)
	}
	if now < f.restartAt {
		return false
	}
	if f.restartAt != 0 && herd.Applied >= own.Oldest {
		f.Cursor, f.flight, f.bytes, f.usual, f.probing = herd.Applied, nil, 0, flightTime, true
	}
	f.restartAt, f.relinkedAt = 0, 0
	if f.silent {
		f.silent, f.heardAt, f.since = false, now, now
	}
	applied := herd.Applied
	f.settle(now, applied)
	if len(f.flight) == 0 && applied < f.Cursor { // They lack what was sent before this turn, or never was.
		f.flight = []flight{{end: f.Cursor, at: now}}
	}
	switch {
	case applied > f.Cursor:
		f.Cursor, f.flight, f.bytes = applied, nil, 0
	case f.lost(herd.ReportedAt) && applied >= own.Oldest:
		f.Cursor, f.flight, f.bytes = applied, nil, 0
		f.lately, f.backoff = f.lately/2, min(mostBackoff, f.backoff+1)
		f.calmAt = now + 4*f.patience()
	case f.Cursor < own.Oldest:
		f.Cursor, f.flight, f.bytes = own.Size, nil, 0
	}
	if f.probing {
		return f.bytes < leastFlight
	}
	// When the log gets busy, the heads have applied little of late. Live blocks go all the same, until they are overdue.
	live := !f.backlog && f.bytes < mostLive && len(f.flight) > 0 && now-f.flight[0].at < f.quickest+flightTime
	return live || f.bytes < f.window()
}

func (f *Flow) patience() time.Duration {
	if f.probing && f.log.rate() > ShareRate/2 { // So little of a busy log meets no queue, and costs little to send again.
		return (lostAfter/2 + 2*f.quickest) << f.backoff
	}
	return (lostAfter + 2*f.slowest) << f.backoff
}

// lost goes by the time of the latest report, since heads that have fallen silent may yet get everything.
func (f *Flow) lost(now time.Duration) bool {
	if len(f.flight) == 0 {
		return false
	}
	patience, waited := f.patience(), now-max(f.flight[0].at, f.heardAt)
	return min(waited, now-f.movedAt) > patience || waited > 5*patience
}

// Spacing is the least time from a block of backlog to the next. The heads' reports open the window in steps, and
// blocks that followed each other at once would overflow short queues all the way down.
func (f *Flow) Spacing(bytes int) time.Duration {
	return f.usual * time.Duration(bytes) / time.Duration(f.window()) * 2 / 3
}

// Slowest is the longest that the heads have lately taken to apply a block.
func (f *Flow) Slowest() time.Duration { return f.slowest }

// Rest is the least time between a light log's blocks. Those cost a learner the same whatever they hold, so a forest
// that is slow to apply them gets fewer: about one for each time that they wait in its queues.
func (f *Flow) Rest(now time.Duration) time.Duration {
	took := f.recent
	if len(f.flight) > 0 {
		took = max(took, now-f.flight[0].at)
	}
	return max(min(shortRest, took-f.quickest-reportDelay), min(mostRest, took/3))
}

// BlockBytes is the most that the next block should hold.
func (f *Flow) BlockBytes() int { return min(mostBlock, max(leastBlock, max(f.lately, f.period)/12)) }

func (f *Flow) settle(now time.Duration, applied uint64) {
	if applied > f.applied {
		f.movedAt = now
	}
	f.applied = applied
	if now > f.calmAt {
		f.backoff = 0
	}
	if now-f.since > max(flightTime, min(3*flightTime, 2*f.quickest)) {
		f.lately, f.period, f.since = max(f.period, f.lately-f.lately/8), 0, now
	}
	for len(f.flight) > 0 && f.flight[0].end <= applied {
		done := f.flight[0]
		f.slowest = max(f.slowest-f.slowest/32, min(now-max(done.at, f.heardAt), max(2*lostAfter, min(mostSlack/2, 2*f.slowest))))
		f.recent += (now - max(done.at, f.heardAt) - f.recent) / 4
		f.usual += (min(now-done.at, flightTime) - f.usual) / 4
		switch took := now - done.at; {
		case done.bytes == 0:
		case f.quickest == 0 || took < f.quickest:
			f.quickest = took
		case len(f.flight) == 1 && !f.backlog: // Nothing was queued behind it, so the way may really have got longer.
			f.quickest += (min(took, 2*f.quickest) - f.quickest) / 16
		}
		f.probing = false
		f.flight, f.bytes, f.period = f.flight[1:], f.bytes-done.bytes, f.period+done.bytes
	}
}
