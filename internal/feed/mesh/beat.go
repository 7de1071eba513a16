package mesh

import (
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/route"
)

// beat is where the sealer last ended a block, while it cuts them about as often as voters sign their rows. They then sign at those
// sizes. At any other, a learner could use the attestation only with the next block, and each voter would hash its rows at two sizes.
type beat struct {
	size  uint64
	until time.Duration // when it no longer counts
	heard chan struct{}
}

// hear takes the sealer's notice. The caller holds Node.mu.
func (b *beat) hear(now time.Duration, n route.Notice) {
	if n.Heads > 0 && n.Period > rowsEvery/2 && n.Period <= rowsEvery {
		b.size, b.until = n.Size, now+restTime
		wait.Nudge(b.heard)
	}
}

// awaitBeat returns the end of a block that the log has reached and that lies past a size. With no beat, or from a deadline on, it returns the log's end.
func (s *sealer) awaitBeat(past uint64, deadline time.Duration) (size uint64, onBeat bool) {
	for {
		s.mu.Lock()
		b := s.beat
		s.mu.Unlock()
		head, left := s.cfg.Log.Head(), min(deadline, b.until)-s.now()
		switch {
		case left <= 0 || s.ctx.Err() != nil:
			return head.Size, false
		case b.size <= past:
			head.Next = nil
		case b.size <= head.Size:
			return b.size, true
		}
		select {
		case <-b.heard:
		case <-head.Next:
		case <-time.After(left):
		}
	}
}
