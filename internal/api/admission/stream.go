package admission

import (
	"fmt"
	"time"

	"tally/internal/voter"
	"tally/verify"
)

const (
	// A stream that uses its credit gets up to this many times as much with its next answer.
	creditGain = 4
	// Each stream may have this much in hand however many there are, and this many commands however large.
	minCredit         = 8 << 10
	minCreditCommands = 2
	// In an overload a stream's credit falls while its commands wait longer than this. More would bring it no more turns.
	enoughWait = 50 * time.Millisecond
	// peakMemory is how long a stream's credit rests on the most that it had in hand.
	peakMemory = 250 * time.Millisecond

	// A stream's commands are refused once it has overdrawn its credit by this much, or in an overload, once
	// its oldest has waited this long.
	maxWait      = 200 * time.Millisecond
	maxOverdraft = 1 << 20

	// firstCost is what a stream's commands are taken to cost until it has sent some.
	firstCost = 1280
)

// Answer gets the outcomes of a stream's commands, from a sequence number on. It must not block.
type Answer func(first uint64, outcomes []voter.Outcome)

// Stream is one caller's sequence of commands. Only one goroutine at a time may pass them.
type Stream struct {
	// Vet, if it is set before the first command, says why the caller may no longer submit. It must not block.
	Vet func() error

	queue   *Queue
	name    string
	answer  Answer
	lasting bool

	// Guarded by the queue's lock.
	inHand  int
	peak    int
	peakAt  time.Duration
	usual   int // a command's cost, smoothed
	waiting []held
	debt    int // see turns
	inLine  bool
	closed  bool
	series  series
}

// held is a command that waits for its turn.
type held struct {
	entry    verify.Entry
	sum      uint64
	sequence uint64
	since    time.Duration
}

// Open starts a stream that shares in the credit. Close it.
func (q *Queue) Open(name string, answer Answer) *Stream {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.streams++
	return &Stream{queue: q, name: name, answer: answer, usual: firstCost, lasting: true}
}

// Call starts a stream for a single command. Close it.
func (q *Queue) Call(name string, answer Answer) *Stream {
	return &Stream{queue: q, name: name, answer: answer, usual: firstCost}
}

// Close refuses the commands that still wait. Those that the voter has are answered in due course.
func (s *Stream) Close() {
	q := s.queue
	q.mu.Lock()
	if s.lasting && !s.closed {
		q.streams--
	}
	s.closed = true
	refused := s.dropWaiting(nil, voter.ErrUnavailable)
	q.mu.Unlock()
	tell(refused)
}

// dropWaiting takes the commands that wait off the books, and appends their refusals. The caller holds the queue's lock.
func (s *Stream) dropWaiting(refused []refusal, err error) []refusal {
	for _, command := range s.waiting {
		cost := voter.Cost(command.entry)
		s.inHand, s.queue.inHand = s.inHand-cost, s.queue.inHand-cost
		s.queue.memory.Release(s.name, int64(cost))
		refused = append(refused, refusal{origin{stream: s, first: command.sequence, count: 1}, err})
	}
	s.waiting = nil
	return refused
}

// Credit is how many commands the stream should have unanswered.
func (s *Stream) Credit() int {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	return max(s.credit(s.queue.now())/s.usual, minCreditCommands)
}

// credit is an equal share for a quiet stream, so that a crowd which wakes at once brings no more than all are offered.
// A busy stream's grows with its use, for as long as the queue holds less than that.
func (s *Stream) credit(now time.Duration) int {
	q, used := s.queue, s.inHand
	offered := q.window.Credit()
	if q.window.Overloaded() && len(s.waiting) > 0 && now-s.waiting[0].since > enoughWait {
		return max(used*3/4, minCredit)
	}
	if now-s.peakAt < peakMemory {
		used = max(used, s.peak)
	}
	if used > 0 && !q.window.Overloaded() { // More is on its way than the voter sees, and one of a crowd would never earn anything.
		used = max(used, minCredit)
	}
	earned := min(creditGain*used, int(int64(used)*int64(offered)/int64(max(q.inHand, 1))), offered)
	return max(offered/max(q.streams, 1), earned, minCredit)
}

// book counts commands that the queue has taken.
func (s *Stream) book(count, cost int, now time.Duration) {
	s.inHand, s.queue.inHand = s.inHand+cost, s.queue.inHand+cost
	if s.inHand >= s.peak || now-s.peakAt > peakMemory/2 {
		s.peak, s.peakAt = s.inHand, now
	}
	// One large command must not take the credit of the small ones behind it, so the mean moves slowly.
	for range min(count, 16) {
		s.usual += (min(cost/count, 4*s.usual) - s.usual) / 16
	}
}

// enqueue makes a command wait for its turn. Those that any credit allows always may, if there is memory for them:
// a large one that is refused has filled the link for nothing.
func (s *Stream) enqueue(command held) error {
	q, cost := s.queue, voter.Cost(command.entry)
	switch {
	case s.closed:
		return voter.ErrUnavailable
	case s.series.broken != nil:
		return s.series.broken
	case len(s.waiting) < minCreditCommands:
	case q.window.Overloaded() && command.since-s.waiting[0].since > maxWait,
		s.inHand > s.credit(command.since)+maxOverdraft:
		return voter.ErrFull
	}
	if err := q.memory.Charge(s.name, int64(cost)); err != nil {
		return fmt.Errorf("%w: %w", voter.ErrFull, err)
	}
	s.book(1, cost, command.since)
	q.turns.join(s)
	s.waiting = append(s.waiting, command)
	return nil
}
