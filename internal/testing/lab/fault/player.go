// Package fault plays a scenario's events on a running cluster and notes what really happened.
//
// Events may overlap freely. Every fault is over when the load ends. A voter's loss of data waits
// until the other voters have recovered from theirs, as the fault model demands. When a run spans
// machines, each plays the whole timeline on its own nodes and links, and they exchange nothing:
// they agree by sharing the scenario, the start time and the voters' public status.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

const (
	// lookahead is how early machines pick an event's target, so that none sees another's fault first.
	lookahead = 250 * time.Millisecond
	// firstLook is how early they also look for the leader.
	firstLook = 450 * time.Millisecond
	pollEvery = 10 * time.Millisecond
	retryWait = 250 * time.Millisecond
)

// Progress is how far the log has come, as this machine's clients see it.
type Progress interface {
	// Highest is the size of the log according to the receipts so far.
	Highest() uint64
	// Verified is the largest size that a learner has stated.
	Verified(learner string) uint64
}

// Outcome is what one machine did and found.
type Outcome struct {
	// Events follows the scenario's timeline. Seats and Learners list this machine's nodes only.
	Events []record.Event
	// Failures are the product's: a voter that never recovered, an operator's command that failed.
	Failures []string
}

type player struct {
	*cluster.Cluster
	progress Progress
	start    time.Time
	timeline []scenario.Event
	say      func(format string, args ...any)
	// load ends with the load, and lifts whatever is still in force.
	load context.Context

	// losses and backups are those so far. Only the goroutine that fires events uses them.
	losses  []*loss
	backups []*backup
	shaken  shaken
	bereft  shaken // the seats whose voter or notary has lost data, until they vote again
	reset   shaken // those of them where it was the notary

	mu       sync.Mutex // guards what follows, and each play's record
	failures []string
	errors   []error
}

// play is one event being carried out.
type play struct {
	scenario.Event
	targets
	number int
	record *record.Event
}

// Play carries out the timeline from start, and returns once the voters have recovered or run out of time.
// An error means that the lab itself could not do something.
func Play(ctx context.Context, c *cluster.Cluster, progress Progress, start time.Time, say func(string, ...any)) (Outcome, error) {
	end := start.Add(c.Scenario.Duration.D())
	ctx, cancel := context.WithDeadline(ctx, end.Add(c.Scenario.Patience.D()))
	defer cancel()
	load, cancelLoad := context.WithDeadline(ctx, end)
	defer cancelLoad()
	p := &player{Cluster: c, progress: progress, start: start, timeline: c.Scenario.Timeline(), say: say, load: load}

	var attending sync.WaitGroup
	defer attending.Wait()
	defer cancel()
	if c.HasOperator() {
		attending.Go(func() { p.attend(ctx) })
	}
	events := make([]record.Event, len(p.timeline))
	var playing sync.WaitGroup
	for i, event := range p.timeline {
		due := start.Add(event.At.D())
		wait.Sleep(ctx, time.Until(due)-p.headStart(event.Target))
		if ctx.Err() != nil {
			break
		}
		events[i] = record.Event{Do: event.Do, Target: event.Subject()}
		e := &play{Event: event, number: i, record: &events[i]}
		e.targets = p.resolve(ctx, e)
		act := p.prepare(e)
		playing.Go(func() {
			wait.Sleep(ctx, time.Until(due))
			act(ctx)
		})
	}
	playing.Wait()
	<-load.Done()
	p.checkVoters(ctx)
	return Outcome{events, p.failures}, errors.Join(p.errors...)
}

// prepare does the bookkeeping that must follow the timeline's order, and returns the rest of the event.
func (p *player) prepare(e *play) func(context.Context) {
	var act func(context.Context, *play)
	switch e.Do {
	case scenario.Isolate, scenario.Cut, scenario.Slow:
		act = p.disturbLinks
	case scenario.Stall:
		act = p.stall
	case scenario.Hold:
		act = p.hold
	case scenario.Replace:
		act = p.replace
	case scenario.Withhold:
		if e.Target.Kind != scenario.NoTarget {
			return p.prepareOnNodes(e)
		}
		act = p.withhold
	default:
		return p.prepareOnNodes(e)
	}
	return func(ctx context.Context) { act(ctx, e) }
}

func (p *player) now() time.Duration { return time.Since(p.start) }

// random is a source that depends only on the seed, the event and the given text.
func (p *player) random(number int, text string) *rand.Rand {
	stream := uint64(number)
	for _, b := range []byte(text) {
		stream = stream*1_000_003 + uint64(b)
	}
	return rand.New(rand.NewPCG(uint64(p.Scenario.Seed), stream))
}

// lasts waits for as long as a fault that began at the given time is to last.
func (p *player) lasts(e *play, began time.Duration) {
	if e.For == 0 && !e.Do.Restarts() {
		<-p.load.Done()
		return
	}
	wait.Sleep(p.load, began+e.For.D()-p.now())
}

// began notes that the event takes effect now, and returns the time.
func (p *player) began(e *play) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if e.record.At == 0 {
		e.record.At = now
		p.say("%s %s%s", e.Do, e.Subject(), e.targets)
	}
	return now
}

func (p *player) ended(e *play) {
	p.note(func() { e.record.Ended = max(e.record.Ended, p.now()) })
}

func (p *player) note(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *player) fail(format string, args ...any) {
	p.note(func() { p.failures = append(p.failures, fmt.Sprintf(format, args...)) })
}

// check keeps an error of the lab's own.
func (p *player) check(e *play, err error) {
	if err != nil {
		p.note(func() { p.errors = append(p.errors, fmt.Errorf("%s: %w", e.Event, err)) })
	}
}
