package wait

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdle is how many goroutines of a crew may wait for work.
const maxIdle = 32

// Crew runs each task on a goroutine of its own, and keeps some that have finished for later tasks.
// A new goroutine must grow its stack several times, which can cost more than a short task.
type Crew struct {
	ctx     context.Context
	tasks   chan func()
	idle    atomic.Int32
	members sync.WaitGroup
}

// NewCrew returns a crew that keeps goroutines until ctx ends.
func NewCrew(ctx context.Context) *Crew { return &Crew{ctx: ctx, tasks: make(chan func())} }

// Go starts a task. It never blocks.
func (c *Crew) Go(task func()) {
	select {
	case c.tasks <- task:
	default:
		c.members.Go(func() { c.work(task) })
	}
}

func (c *Crew) work(task func()) {
	for ; task != nil; task = c.next() {
		task()
	}
}

func (c *Crew) next() func() {
	defer c.idle.Add(-1)
	if c.idle.Add(1) > maxIdle {
		return nil
	}
	select {
	case task := <-c.tasks:
		return task
	case <-c.ctx.Done():
		return nil
	}
}

// Wait returns once the crew's context has ended and every task has finished.
func (c *Crew) Wait() { c.members.Wait() }
