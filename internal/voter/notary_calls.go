package voter

import (
	"context"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// calls are a core's tickets and calls on their way to its notary. Whichever goroutine has run the core sends them, and none waits for another's answer.
type calls struct {
	line *notaryLine
	due  chan struct{} // something waits for a stream

	mu     wait.Mutex
	stream notary.Stream  // or nil
	ticket *notary.Ticket // the newest, until it is sent
	newest notary.Call    // it stands for all earlier ones, so only it is ever repeated
	open   bool           // it has had no answer
}

func (c *calls) send(ticket *notary.Ticket, call *notary.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ticket != nil {
		c.ticket = ticket
	}
	later := call != nil && call.Number > c.newest.Number // Another goroutine may have overtaken this one.
	if later && !c.open {
		c.line.noteWait(time.Now())
	}
	if later {
		c.newest, c.open = *call, true
	}
	c.transmit(later)
}

// use sends what waits on a new stream, or on none.
func (c *calls) use(stream notary.Stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stream = stream
	c.transmit(c.open)
}

func (c *calls) transmit(call bool) {
	if c.stream == nil {
		if call || c.ticket != nil {
			wait.Nudge(c.due)
		}
		return
	}
	if c.ticket != nil {
		c.stream.SendTicket(*c.ticket)
		c.ticket = nil
	}
	if call {
		c.stream.SendCall(c.newest)
	}
}

// answered reports whether a call was the newest.
func (c *calls) answered(number uint64) (newest bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if number == c.newest.Number {
		c.open = false
		c.line.noteWait(time.Time{})
	} else if c.open {
		c.line.noteWait(time.Now())
	}
	return number == c.newest.Number
}

func (c *calls) waits() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open
}

// keepNotarising keeps a stream to the notary while anything waits for it. No timer ends that wait (R16).
func (s *session) keepNotarising(ctx context.Context) error {
	if !s.notarised {
		s.endIfWithoutItsNotary() // It may have been given one as it started.
	}
	defer s.voter.notary.noteWait(time.Time{})
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-s.calls.due:
		}
		began := time.Now()
		switch s.hearNotary(ctx) {
		case notary.Stale:
			s.reverted.Store(true)
			return errStale
		case notary.Unknown:
			return fmt.Errorf("%w: %s", ErrReload, rollback.CauseNewNotary)
		}
		wait.Sleep(ctx, retryEvery-time.Since(began))
	}
	return nil
}

// hearNotary gives the core the replies of one stream. It returns the refusal that has ended that, or 0.
func (s *session) hearNotary(ctx context.Context) notary.Verdict {
	line := s.calls.line
	ctx, hangUp := context.WithCancel(ctx)
	defer s.calls.use(nil)
	defer hangUp()
	stream, err := line.stream(ctx, hangUp, s.binding)
	if err != nil {
		line.noteError(err)
		return 0
	}
	s.calls.use(stream)
	for shown := (verify.Certificate{}); ; {
		reply, err := stream.Receive()
		if err != nil {
			if s.calls.waits() && ctx.Err() == nil {
				line.noteError(err)
			}
			return 0
		}
		if reply.Grant != nil {
			if !s.calls.waits() {
				line.noteError(nil)
			}
			s.post(func(now consensus.Clock) { s.core.Granted(now, *reply.Grant) })
			continue
		}
		line.noteError(nil)
		if newest := s.calls.answered(reply.Number); reply.Verdict != notary.Recorded {
			if newest {
				return reply.Verdict
			}
			continue
		}
		// A machine that has gone back with its memory makes no start, and meets its notary anew in a stream.
		if c := line.certified(); c != shown {
			if shown = c; c.After(s.voter.cfg.Replica.View().Certificate.Tail) {
				s.hear(c)
			}
		}
		s.reach(&s.recorded, reply.Number)
	}
}
