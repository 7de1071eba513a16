package voter

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/consensus/rollback"
	"tally/internal/notary"
	"tally/internal/storage/store"
)

// notaryCalls are the core's calls that are under way, oldest first. One ends once the notary has answered it
// and the store has noted its sync. Those two run side by side, and later syncs and calls overlap both.
type notaryCalls struct {
	made chan struct{}

	mu            sync.Mutex
	open          []notaryCall
	answered      int            // of those
	synced, noted store.Position // noted <= synced
	noting        bool           // some goroutine is taking noted up to synced
}

type notaryCall struct {
	notary.Request
	synced store.Position
}

// add runs under the session's lock, so that the calls stand in the core's order.
func (c *notaryCalls) add(r notary.Request, synced store.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = append(c.open, notaryCall{r, synced})
}

// newest returns the last request, if that has no answer yet.
func (c *notaryCalls) newest() (notary.Request, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered == len(c.open) {
		return notary.Request{}, false
	}
	return c.open[len(c.open)-1].Request, true
}

// answer takes a verdict on any request, and returns how many calls that ends. A refusal
// stands only for the newest, since a notary also refuses a request that a later one has overtaken.
func (c *notaryCalls) answer(r notary.Request, v notary.Verdict) (ended int, refused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.open, func(call notaryCall) bool { return call.Equal(r) })
	if i < c.answered {
		return 0, false
	} else if v != notary.Recorded {
		return 0, i == len(c.open)-1
	}
	c.answered = i + 1
	return c.end(), false
}

// beginNote reports whether the caller must note a sync. Otherwise another goroutine will.
func (c *notaryCalls) beginNote(synced store.Position) (own bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own, c.noting, c.synced = !c.noting, true, max(c.synced, synced)
	return own
}

// endNote returns how many calls a note ends, and the next that the caller must make, or 0.
func (c *notaryCalls) endNote(noted store.Position) (ended int, next store.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noted = max(c.noted, noted)
	if c.noting = c.synced > c.noted; c.noting {
		next = c.synced
	}
	return c.end(), next
}

func (c *notaryCalls) end() (n int) {
	for n < c.answered && c.open[n].synced <= c.noted {
		n++
	}
	c.open, c.answered = slices.Delete(c.open, 0, n), c.answered-n
	return n
}

// callNotary sends a request from the goroutine that has it, so that it waits for no other to wake.
func (s *session) callNotary(r notary.Request) {
	s.voter.notary.send(r)
	wait.Nudge(s.calls.made)
}

// keepNotarising takes the notary's answers.
func (s *session) keepNotarising(ctx context.Context) error {
	if !s.notarised {
		return s.awaitFirstNotary(ctx)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.calls.made:
		}
		for newest, waiting := s.calls.newest(); waiting; newest, waiting = s.calls.newest() {
			request, answer, err := s.voter.notary.await(ctx, newest)
			if err != nil {
				return err
			}
			ended, refused := s.calls.answer(request, answer.Verdict)
			if refused && answer.Verdict == notary.Stale {
				s.reverted.Store(true)
				return errStale
			} else if refused {
				return fmt.Errorf("%w: %s", ErrReload, rollback.CauseNewNotary)
			}
			s.endCalls(ended)
		}
	}
}

// noteSynced is the second half of the store's sync.
func (s *session) noteSynced(ctx context.Context, synced store.Position) error {
	for own := s.calls.beginNote(synced); own; own = synced != 0 {
		if err := s.voter.whileFull(ctx, func() error { return s.store.NoteSynced(synced) }); err != nil {
			return err
		}
		var ended int
		ended, synced = s.calls.endNote(synced)
		s.endCalls(ended)
	}
	return nil
}

func (s *session) endCalls(n int) {
	if n > 0 {
		s.post(func(now consensus.Clock) {
			for range n {
				s.notaryAnswered(now)
			}
		})
	}
}
