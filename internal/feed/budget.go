package feed

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Bytes a second that a voter reads from its store for others, beyond the rate at which the log grows.
const (
	leastForLearners = 40e6 // 50,000 entries of 1 KB in little over a second
	leastForVoters   = 60e6 // a million of them, from two voters, in under ten
	mostForAnyone    = 1e9
	budgetBurst      = 2 * chunkBytes
)

// budget paces a voter's catch-up traffic. It starts low, grows while the voter's commands are
// saved as quickly as before, and shrinks when they are not. A nil budget has no limit.
type budget struct {
	least   float64
	limiter *rate.Limiter

	mu    sync.Mutex
	size  uint64 // of the log at the last adjustment
	spent bool
	rests int           // adjustments since it was last spent
	calm  time.Duration // the latency without catch-up traffic
}

func newBudget(least float64) *budget {
	return &budget{least: least, limiter: rate.NewLimiter(rate.Limit(least), budgetBurst)}
}

// spend books some bytes, and returns how long to wait before sending them.
func (b *budget) spend(bytes int) (wait time.Duration) {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for owed := bytes; owed > 0; owed -= budgetBurst {
		wait = b.limiter.ReserveN(now, min(owed, budgetBurst)).DelayFrom(now)
	}
	b.spent = b.spent || wait > 0
	return wait
}

// adjust is called at every tick, with the voter's latency and the size of its log.
func (b *budget) adjust(latency time.Duration, size uint64) {
	const restTicks = 20
	b.mu.Lock()
	defer b.mu.Unlock()
	idle := size == b.size
	b.size = size
	limit := float64(b.limiter.Limit())
	switch {
	case !b.spent:
		if b.rests++; b.rests > restTicks {
			limit = b.least
			b.calm += (latency - b.calm) / 8
		}
	case idle: // nothing to yield to
		b.rests, limit = 0, min(mostForAnyone, limit*2)
	case latency > b.calm+b.calm/8+time.Millisecond:
		b.rests, limit = 0, max(b.least, limit*0.7)
	default:
		b.rests, limit = 0, min(mostForAnyone, limit*1.1)
	}
	b.spent = false
	b.limiter.SetLimit(rate.Limit(limit))
}
