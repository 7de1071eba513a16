package network

import (
	"container/heap"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// tick is the grid that wake-ups are rounded up to, so that a busy network shares each one among many.
const tick = 50 * time.Microsecond

// clock wakes goroutines at precise times. Go's own timers fire up to a millisecond late in a
// process that is not busy, which would be a tenth of the round trips being measured.
type clock struct {
	start time.Time
	timer *os.File
	fd    int

	mu     sync.Mutex
	alarms alarms
	closed bool
}

func newClock() (*clock, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the network's timer: %w", err)
	}
	c := &clock{start: time.Now(), timer: os.NewFile(uintptr(fd), "timerfd"), fd: fd}
	go c.run()
	return c, nil
}

func (c *clock) now() time.Duration { return time.Since(c.start) }

func (c *clock) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	_ = c.timer.Close()
}

func (c *clock) run() {
	var expirations [8]byte
	var due []chan struct{}
	for {
		if _, err := c.timer.Read(expirations[:]); err != nil {
			return
		}
		c.mu.Lock()
		for now := c.now(); len(c.alarms) > 0 && c.alarms[0].at <= now; {
			due = append(due, heap.Pop(&c.alarms).(*sleeper).wake)
		}
		c.arm()
		c.mu.Unlock()
		for _, wake := range due {
			wake <- struct{}{}
		}
		due = due[:0]
	}
}

// arm sets the timer for the earliest alarm. The caller holds the lock.
func (c *clock) arm() {
	if c.closed || len(c.alarms) == 0 {
		return
	}
	wait := max(c.alarms[0].at-c.now(), 1) // zero would disarm it
	if err := unix.TimerfdSettime(c.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
		panic(fmt.Sprintf("set the network's open timer: %v", err))
	}
}

// sleeper is one goroutine's reusable alarm. It must not be used again after an error.
type sleeper struct {
	clock *clock
	at    time.Duration
	wake  chan struct{}
}

func (c *clock) newSleeper() *sleeper { return &sleeper{clock: c, wake: make(chan struct{}, 1)} }

func (s *sleeper) sleepUntil(ctx context.Context, at time.Duration) error {
	c := s.clock
	if at <= c.now() {
		return nil
	}
	s.at = (at + tick - 1).Truncate(tick)
	c.mu.Lock()
	earliest := len(c.alarms) == 0 || s.at < c.alarms[0].at
	heap.Push(&c.alarms, s)
	if earliest {
		c.arm()
	}
	c.mu.Unlock()
	select {
	case <-s.wake:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// alarms is a heap of sleepers, earliest first.
type alarms []*sleeper

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at < a[j].at }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *alarms) Push(x any)        { *a = append(*a, x.(*sleeper)) }

func (a *alarms) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
