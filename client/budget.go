package client

import (
	"sync"
	"time"
)

// A copy of a request takes the room of a first one, so copies that an overload brings about would keep it going.
// Whatever a client sends a second time, as a race, a trial, a resend or a hedged read, is therefore paid for from one budget:
//
//   - The budget holds enough to send everything again once, as a failover does.
//   - A copy that brings the answer pays for two more, so a longer backlog that really has to move does so in a few trips.
//   - A copy that is refused, or proves needless, is paid off by ten answers.
const (
	// copyOverhead is what a copy costs a node beside its bytes.
	copyOverhead = 1 << 10
	// wasteShare of what is answered may be spent on needless copies.
	wasteShare = 0.1
	// The budget is what was answered in about the last budgetSpan, which is longer than a voter's failure goes unnoticed.
	budgetSpan = 500 * time.Millisecond
	// A client that has only just begun has twice its backlog, up to this much.
	startBudget = 2 << 20
	// leastWindow holds two of the largest commands, so that one can travel while the other is being saved.
	leastWindow = 5 << 19
	// leastBudget is given anew each second. It pays for a quiet client's races and trials.
	leastBudget = 32 * copyOverhead
	// Once the budget is spent, single copies still go, so that nothing waits for good. They are maxPause apart, or this long for each byte.
	// The first is for a request that no node has any more.
	resendTrickle, hedgeTrickle = time.Microsecond, 8 * time.Microsecond
)

// budget is safe for concurrent use. Its methods take the size of a request or an answer, and of all that waits for an answer.
type budget struct {
	mu       sync.Mutex
	spent    float64
	answered float64 // fades over budgetSpan
	at       time.Time
	copiedAt time.Time
	copied   int // the size of that copy
}

func copyCost(size int) float64 { return float64(size + copyOverhead) }

func (b *budget) advance(now time.Time) {
	if passed := now.Sub(b.at); passed > 0 {
		b.at, b.answered = now, b.answered/(1+float64(passed)/float64(budgetSpan))
		b.spent = max(b.spent-leastBudget*passed.Seconds(), 0)
	}
}

func (b *budget) limit(backlog int) float64 {
	return max(b.answered, float64(min(2*backlog, startBudget)), leastBudget)
}

// take pays for a copy that an answer may depend on, and reports whether it may go.
func (b *budget) take(size, backlog int, trickle time.Duration, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	switch {
	case b.spent < b.limit(backlog):
		b.spent += copyCost(size)
	case now.Sub(b.copiedAt) < max(maxPause, time.Duration(b.copied)*trickle):
		return false
	}
	b.copiedAt, b.copied = now, size
	return true
}

// spare is take for a copy that only serves speed. It leaves half of the budget for a failover.
func (b *budget) spare(size, backlog int, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	if b.spent >= b.limit(backlog)/2 {
		return false
	}
	b.spent += copyCost(size)
	return true
}

// window is how many bytes are worth having under way, if an answer takes so long without a queue.
func (b *budget) window(latency time.Duration, now time.Time) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	return max(int(b.answered*float64(3*latency)/float64(budgetSpan)), leastWindow)
}

// earn notes a request's first answer.
func (b *budget) earn(size int, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	b.answered, b.spent = b.answered+copyCost(size), max(b.spent-wasteShare*copyCost(size), 0)
}

// won notes that a copy has brought that answer, which the backlog still counts.
func (b *budget) won(size, backlog int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(min(b.spent, b.limit(backlog-size-copyOverhead))-2*copyCost(size), 0)
}

// needless takes that back, since an earlier copy has been answered too.
func (b *budget) needless(size int) { b.charge(2 * int(copyCost(size))) }

// charge pays for bytes that are on their way already.
func (b *budget) charge(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent += float64(bytes)
}
