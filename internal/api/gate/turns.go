package gate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"tally/internal/base/budget"
	"tally/internal/base/wait"
)

const (
	// slice is how long a call runs before it lets others run. Go would preempt it only after 10 ms,
	// and on a node with few cores every command would wait that long, several times over.
	slice = 400 * time.Microsecond
	// credit is how far the schedule may lag behind the clock, which makes up for sleeps that overrun.
	credit = 2 * time.Millisecond
	// longestSlice is the most that a slice is charged. Beyond that the call has probably waited, for a disk or a peer.
	longestSlice = 4 * slice
	// quickPerSlice is about how many quick calls fill a slice.
	quickPerSlice = 128
	// maxQueueing is how long a call waits for the earlier ones of its name.
	maxQueueing = 3 * time.Second
)

// turns shares some of the processor among calls. Each books its slices on one schedule, and is charged the time that
// it then takes. Since a name has only a few calls on the schedule at a time, every busy name gets about the same.
// A call that waits for a disk or a peer books nothing meanwhile, and holds up its own name only if its answer is long.
type turns struct {
	cores   float64
	perName int

	schedule schedule

	mu     sync.Mutex
	queues map[string]*queue
}

// queue is the calls of one name that wait for the schedule, or build long answers.
type queue struct {
	running chan struct{}
	members int
}

func newTurns(cores float64, perName int) *turns {
	return &turns{cores: cores, perName: perName, queues: map[string]*queue{}}
}

// schedule spaces work out over time.
type schedule struct {
	mu   sync.Mutex
	free time.Time // when its next piece of work starts
}

// book adds work that has so many cores, or takes it back if it is negative, and says how long it has to wait.
func (s *schedule) book(work time.Duration, cores float64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-credit); s.free.Before(earliest) {
		s.free = earliest
	}
	delay := s.free.Sub(now)
	s.free = s.free.Add(time.Duration(float64(work) / cores))
	return delay
}

// bookIfFree books a slice only if that need not wait.
func (t *turns) bookIfFree() bool {
	if t.book(slice) <= 0 {
		return true
	}
	t.book(-slice)
	return false
}

func (t *turns) book(work time.Duration) time.Duration { return t.schedule.book(work, t.cores) }

// join also reports whether the name has far more reads waiting than running.
func (t *turns) join(name string) (_ *queue, long bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[name]
	if q == nil {
		q = &queue{running: make(chan struct{}, t.perName)}
		t.queues[name] = q
	}
	q.members++
	return q, q.members > 8*t.perName
}

func (t *turns) leave(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[name]
	q.members--
	if q.members == 0 {
		delete(t.queues, name)
	}
}

// turn is one call's place on the schedule.
type turn struct {
	queue *queue    // nil unless the call is among its name's running ones
	began time.Time // its slice; zero if it has none
}

// awaitTurn returns at once while the call's slice lasts, and otherwise waits for its next.
// A call with a long answer keeps its place among its name's running ones until that is sent.
func (c *call) awaitTurn(ctx context.Context, long bool) error {
	placed := c.turn.queue != nil
	if (placed || !long) && time.Since(c.turn.began) < slice {
		return nil
	}
	c.endSlice()
	if long = long || placed; long || !c.gate.turns.bookIfFree() {
		if err := c.takeTurn(ctx, slice); err != nil {
			return err
		}
	}
	if !long {
		c.leavePlace()
	}
	c.turn.began = time.Now()
	return nil
}

// endSlice corrects the slice's booking by the time that it took.
func (c *call) endSlice() {
	if !c.turn.began.IsZero() {
		c.gate.turns.book(min(time.Since(c.turn.began), longestSlice) - slice)
		c.turn.began = time.Time{}
	}
}

// quickTurn has one quick call of many wait for a slice for them all, since a turn costs about as much as such a call.
func (g *Gate) quickTurn(ctx context.Context) error {
	if rand.N(quickPerSlice) > 0 || g.turns.bookIfFree() {
		return nil
	}
	c := call{gate: g, name: nameOf(ctx)}
	return c.work(ctx, slice)
}

// work waits for the turn of one piece of work that cannot be cut into slices.
func (c *call) work(ctx context.Context, length time.Duration) error {
	c.endSlice()
	defer c.leavePlace()
	return c.takeTurn(ctx, length)
}

// workAside is work for a request. That may be read by another goroutine than the one that answers.
func (c *call) workAside(ctx context.Context, length time.Duration) error {
	reading := call{gate: c.gate, name: c.name}
	return reading.work(ctx, length)
}

func (c *call) takeTurn(ctx context.Context, length time.Duration) error {
	if c.turn.queue == nil {
		if err := c.enqueue(ctx); err != nil {
			return err
		}
	}
	switch delay := c.gate.turns.book(length); {
	case delay <= 0:
		runtime.Gosched()
	case !wait.Sleep(ctx, delay):
		c.gate.turns.book(-length) // or calls that give up would push the schedule ever further ahead
	}
	return ctx.Err()
}

func (c *call) enqueue(ctx context.Context) error {
	reads, turns := c.gate.budget.Reads, c.gate.turns
	if err := reads.Charge(c.name, 1); err != nil {
		return exhausted(err)
	}
	q, long := turns.join(c.name)
	if long {
		c.gate.brakes.apply(c.name)
	}
	var err error
	select {
	case q.running <- struct{}{}:
		c.turn.queue = q
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(maxQueueing):
		err = exhausted(fmt.Errorf("%s is %w: its calls have queued for %v at this node; run fewer at once, or ask a learner",
			c.name, budget.ErrExhausted, maxQueueing))
	}
	turns.leave(c.name)
	reads.Release(c.name, 1)
	return err
}

// payForOverrun ends a turn, but keeps its place empty for as long as brings the name's work down to the share of the cores.
// Only that name pays, since the time may have been a wait.
func (c *call) payForOverrun() {
	const longest = time.Second
	turns, overrun := c.gate.turns, time.Since(c.turn.began)-longestSlice
	if c.endSlice(); overrun <= 0 {
		c.leavePlace()
		return
	}
	owing := &call{gate: c.gate, name: c.name, turn: c.turn}
	c.turn = turn{}
	time.AfterFunc(min(longest, time.Duration(float64(overrun)*(float64(turns.perName)/turns.cores-1))), owing.leavePlace)
}

func (c *call) leaveTurn() {
	c.endSlice()
	c.leavePlace()
}

func (c *call) leavePlace() {
	if c.turn.queue == nil {
		return
	}
	<-c.turn.queue.running
	c.gate.turns.leave(c.name)
	c.gate.budget.Reads.Release(c.name, 1)
	c.turn.queue = nil
}
