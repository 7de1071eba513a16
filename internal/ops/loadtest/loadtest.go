// Package loadtest loads a running cluster with opaque commands, and measures their verified receipts.
package loadtest

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tally/client"
	"tally/internal/base/wait"
)

// Plan describes a load.
type Plan struct {
	Duration time.Duration
	// Rate is the commands a second of all clients together. Zero keeps InFlight commands under way instead.
	Rate     int
	InFlight int
	Size     int // bytes of each command
	// Patience is how long a command may go without its receipt.
	Patience time.Duration
}

// Result is what a load came to. With a rate, latency counts from when a command was due, so a stall shows in full.
type Result struct {
	Saved   int64   `json:"saved"`
	Failed  int64   `json:"failed"`
	Seconds float64 `json:"seconds"`
	Rate    float64 `json:"rate"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
	// Failure is the first, if any.
	Failure error `json:"-"`
}

// sender is one client's part of a load.
type sender struct {
	Plan
	client  *client.Client
	random  *rand.ChaCha8
	places  chan struct{} // one for each command under way
	pending sync.WaitGroup

	mu      sync.Mutex
	took    []float32 // milliseconds
	failed  int64
	failure error
}

// Run shares the load among the clients. When ctx ends early, it reports what was done until then.
func Run(ctx context.Context, clients []*client.Client, plan Plan) (Result, error) {
	senders := make([]*sender, len(clients))
	for i, c := range clients {
		id := client.NewID()
		senders[i] = &sender{
			Plan: plan, client: c, random: rand.NewChaCha8([32]byte(append(id[:], id[:]...))),
			places: make(chan struct{}, max(1, plan.InFlight/len(clients))),
		}
		// The first command opens the connections, and shows a wrong role or address at once.
		first, cancel := context.WithTimeout(ctx, plan.Patience)
		_, err := c.Submit(first, senders[i].command())
		cancel()
		if err != nil {
			return Result{}, err
		}
	}
	start := time.Now()
	answering, cancel := context.WithDeadline(context.WithoutCancel(ctx), start.Add(plan.Duration+plan.Patience))
	defer cancel()
	sending, stop := context.WithDeadline(ctx, start.Add(plan.Duration))
	defer stop()
	var all sync.WaitGroup
	for i, s := range senders {
		all.Go(func() { s.send(sending, answering, start, i, len(senders)) })
	}
	all.Wait()
	return sum(senders, time.Since(start)), nil
}

func (s *sender) command() client.Command {
	data := make([]byte, s.Size)
	_, _ = s.random.Read(data) // it never fails
	return client.Command{ID: client.NewID(), Opaque: true, Attachment: data}
}

// send makes every step-th command of the load, from the first-th on.
func (s *sender) send(sending, answering context.Context, start time.Time, first, step int) {
	defer s.pending.Wait()
	for n := first; sending.Err() == nil; n += step {
		var due time.Time
		if s.Rate > 0 {
			due = start.Add(time.Duration(float64(n) / float64(s.Rate) * float64(time.Second)))
			if early := time.Until(due); due.Sub(start) >= s.Duration || early > 0 && !wait.Sleep(sending, early) {
				return
			}
		} else {
			select {
			case s.places <- struct{}{}:
				due = time.Now()
			case <-sending.Done():
				return
			}
		}
		s.submit(answering, due)
	}
}

func (s *sender) submit(ctx context.Context, due time.Time) {
	s.pending.Add(1)
	done := func(_ client.Receipt, err error) {
		s.record(time.Since(due), err)
		if s.Rate == 0 {
			<-s.places
		}
		s.pending.Done()
	}
	command := s.command()
	err := s.client.SubmitAsync(ctx, command, done)
	for errors.Is(err, client.ErrFull) && wait.Sleep(ctx, time.Millisecond) {
		err = s.client.SubmitAsync(ctx, command, done)
	}
	if err != nil {
		done(client.Receipt{}, err)
	}
}

func (s *sender) record(took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.took = append(s.took, float32(took.Seconds()*1000))
	} else {
		s.failed++
		s.failure = cmp.Or(s.failure, err)
	}
}

func sum(senders []*sender, elapsed time.Duration) (r Result) {
	var took []float32
	for _, s := range senders {
		took = append(took, s.took...)
		r.Failed += s.failed
		r.Failure = cmp.Or(r.Failure, s.failure)
	}
	r.Saved, r.Seconds = int64(len(took)), elapsed.Seconds()
	if len(took) == 0 {
		return r
	}
	slices.Sort(took)
	ms := func(percentile float64) float64 { return float64(took[int(percentile/100*float64(len(took)-1))]) }
	r.Rate, r.P50, r.P99, r.P999, r.Max = float64(r.Saved)/r.Seconds, ms(50), ms(99), ms(99.9), ms(100)
	return r
}
