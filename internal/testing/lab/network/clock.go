package network

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// tick is the grid that reminders are rounded up to, so that a busy network shares each one among many.
const tick = 100 * time.Microsecond

// clock makes Go's timers precise. An idle runtime waits for them in whole milliseconds, which
// would add a tenth to the round trips being measured; a timerfd that fires in time ends that wait.
type clock struct {
	start time.Time
	timer *os.File
	fd    int

	mu        sync.Mutex
	reminders []time.Duration // ascending
	closed    bool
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
	for {
		if _, err := c.timer.Read(expirations[:]); err != nil {
			return
		}
		c.mu.Lock()
		passed, _ := slices.BinarySearch(c.reminders, c.now())
		c.reminders = c.reminders[passed:]
		c.arm()
		c.mu.Unlock()
	}
}

// arm sets the timer for the earliest reminder. The caller holds the lock.
func (c *clock) arm() {
	if c.closed || len(c.reminders) == 0 {
		return
	}
	wait := max(c.reminders[0]-c.now(), 1) // zero would disarm it
	if err := unix.TimerfdSettime(c.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
		panic(fmt.Sprintf("set the network's open timer: %v", err))
	}
}

// remind makes sure that the runtime looks at its timers soon after the given time.
func (c *clock) remind(at time.Duration) {
	at = (at + tick).Truncate(tick)
	c.mu.Lock()
	defer c.mu.Unlock()
	if i, known := slices.BinarySearch(c.reminders, at); !known {
		if c.reminders = slices.Insert(c.reminders, i, at); i == 0 {
			c.arm()
		}
	}
}

// sleeper is one goroutine's reusable timer.
type sleeper struct {
	clock *clock
	timer *time.Timer
}

func (c *clock) newSleeper() sleeper { return sleeper{c, time.NewTimer(0)} }

func (s sleeper) sleepUntil(ctx context.Context, at time.Duration) error {
	wait := at - s.clock.now()
	if wait <= 0 {
		return nil
	}
	s.timer.Reset(wait)
	s.clock.remind(at)
	select {
	case <-s.timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
