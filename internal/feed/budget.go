package feed

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tally/internal/feed/relay"
)

const (
	mostForAnyone = 1e9 // bytes a second
	budgetBurst   = pieceBytes
	// restTicks without use return a budget to its floor.
	restTicks = 20
	// A log that has not grown for idleTicks has no commands to delay.
	idleTicks = 6
)

// budgets pace what a voter reads from its store for others, beyond the rate at which the log grows.
// A learner has none.
type budgets struct{ voters, ranges, children *budget }

func newBudgets() budgets {
	return budgets{
		// The two voters that serve a third are a bare quorum, so a queue on either delays every command.
		voters: newBudget(20e6, mostForAnyone, 1.03),
		ranges: newBudget(40e6, mostForAnyone, 1.1),
		// What a child gets goes on to a whole herd, which may share switches or hosts with the voters.
		// So this one starts at the log's own rate, and gives the latency time to show the effect.
		// Under a heavy load it does not probe for more: that would find the link's limit by queueing.
		children: newBudget(128e3, 20e6, 1.03),
	}
}

func (b budgets) adjust(latency time.Duration, size uint64) {
	b.voters.adjust(latency, size)
	b.ranges.adjust(latency, size)
	b.children.adjust(latency, size)
}

// budget starts at a floor, grows while the voter's commands are saved as quickly as before, and
// shrinks when they are not. The floor is at least the log's own rate, so a receiver that was
// cut off for some time is current again after about as long. A nil budget has no limit.
type budget struct {
	least, most float64 // bytes a second; the floor and an idle log overrule most
	growth      float64 // the factor for each tick
	limiter     *rate.Limiter

	mu        sync.Mutex
	size      uint64  // of the log at the last tick
	idle      int     // ticks since it grew
	entryRate float64 // at which the log grows
	entrySize uint64
	share     float64 // of that rate, which the floor is never below
	spent     bool
	rests     int           // ticks since it was last spent
	calm      time.Duration // the latency without catch-up traffic
}

func newBudget(least, most, growth float64) *budget {
	return &budget{least: least, most: most, growth: growth, share: 1, rests: restTicks, limiter: rate.NewLimiter(rate.Limit(least), budgetBurst)}
}

// chunkBytes is how much to read at once, so that a low budget is spent evenly and a link is not filled in bursts.
func (b *budget) chunkBytes() int {
	if b == nil {
		return chunkBytes
	}
	limit := float64(b.limiter.Limit())
	return int(max(32<<10, min(budgetBurst, limit/5), min(chunkBytes, limit/200)))
}

// spend books count entries of a mean size, and returns how long to wait before sending them.
func (b *budget) spend(count, entrySize uint64) (wait time.Duration) {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entrySize = entrySize
	b.setLimit(float64(b.limiter.Limit()))
	now := time.Now()
	for owed := int(count * entrySize); owed > 0; owed -= budgetBurst {
		wait = b.limiter.ReserveN(now, min(owed, budgetBurst)).DelayFrom(now)
	}
	b.spent = b.spent || wait > 0
	return wait
}

func (b *budget) setLimit(limit float64) {
	b.limiter.SetLimit(rate.Limit(min(mostForAnyone, max(limit, b.least, b.share*b.entryRate*float64(b.entrySize)))))
}

// adjust is called at every tick, with the voter's latency and the size of its log.
func (b *budget) adjust(latency time.Duration, size uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	grown := size - min(size, b.size)
	if b.size > 0 {
		b.entryRate += (float64(grown)/relay.TickInterval.Seconds() - b.entryRate) / 16
	}
	if b.size, b.idle = size, b.idle+1; grown > 0 {
		b.idle = 0
	}
	limit := float64(b.limiter.Limit())
	inUse := b.spent || b.limiter.Tokens() < 0
	// Latency that has doubled is no longer noise, and then even the floor gives way.
	if b.share = min(1, b.share*1.02); inUse && latency > 2*b.calm+time.Millisecond {
		b.share = 0.3
	}
	switch {
	case !inUse && b.rests >= restTicks:
		limit = 0
		b.calm += (latency - b.calm) / 8
	case !inUse:
		b.rests++
	case b.idle >= idleTicks: // nothing to yield to
		b.rests, limit = 0, limit*2
	case latency > b.calm+b.calm/8+time.Millisecond:
		b.rests, limit = 0, limit*0.7
	default:
		b.rests, limit = 0, min(b.most, limit*b.growth)
	}
	b.spent = false
	b.setLimit(limit)
}
