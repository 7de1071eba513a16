// Package stage measures where a voter's commands spend their time.
//
// The stages from [Admission] to [Reply] follow each other, so their means add up to a command's time in the voter.
// Whoever ends a stage counts a whole batch with one reading of the clock and two atomic additions.
package stage

import (
	"sync/atomic"
	"time"
)

// Stage is a part of a command's way through a voter.
type Stage int

// The stages, in a command's order.
const (
	Admission Stage = iota // until it is its turn to enter the lane
	Batching               // until its batch is hashed and the core has it
	Cut                    // until this voter has a proposal that names the batch; on a follower that is a trip to the leader and back
	Sync                   // until this voter's vote for that is on its disk
	Notary                 // until its notary has recorded the vote
	Agreement              // until there is a certificate
	Applying               // until the block is verified and applied
	Reply                  // until the receipt is written to the client's connection

	// Total is from the start of Admission to the end of Applying.
	Total
	// Processor is how long work that is ready waits to be run. Each stage holds some such waits. It is sampled by the clock, not by command.
	Processor

	count
)

var names = [count]string{"admission", "batching", "cut", "sync", "notary", "agreement", "applying", "reply", "total", "processor"}

func (s Stage) String() string { return names[s] }

// Times is a voter's histograms. It is safe for concurrent use. The zero value is ready, and nil counts nothing.
type Times struct {
	stages [count]struct {
		counts [buckets]atomic.Uint64
		micros atomic.Uint64
	}
	starved atomic.Bool
}

// Observe counts commands that took some time in a stage.
func (t *Times) Observe(s Stage, took time.Duration, commands int) {
	if t == nil || commands == 0 {
		return
	}
	took = max(took, 0)
	t.stages[s].counts[BucketOf(took)].Add(uint64(commands))
	t.stages[s].micros.Add(uint64(took.Microseconds()) * uint64(commands))
}

// Read returns all that has been counted.
func (t *Times) Read() (all Histograms) {
	for s := range all {
		all[s].Micros = t.stages[s].micros.Load()
		for i := range all[s].Counts {
			all[s].Counts[i] = t.stages[s].counts[i].Load()
		}
	}
	return all
}

// Trip times commands that go through the stages together.
type Trip struct {
	Times    *Times
	Commands int
	Since    time.Time // when the stage that they are in began
}

// End counts the time since the last stage ended. A stage that is never ended takes no time, and leaves its own to the next.
func (t *Trip) End(s Stage, now time.Time) {
	t.Times.Observe(s, now.Sub(t.Since), t.Commands)
	t.Since = now
}
