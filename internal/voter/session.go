package voter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/wait"

	"golang.org/x/sync/errgroup"

	"tally/internal/consensus"
	"tally/internal/replica"
	"tally/internal/store"
	"tally/verify"
)

// session is the life of one core. A voter needs a second one only when its log is replaced under it.
type session struct {
	voter *Voter
	store *store.Store
	cause consensus.Cause // why it started unproven

	syncs                   chan consensus.Mark
	prunes, nudges, follows chan struct{}
	commits                 *commitQueue
	following               atomic.Bool

	mu      sync.Mutex
	core    *consensus.Core
	ended   bool
	journal journal
	batches map[*consensus.Batch][]submission // this voter's own, until they are placed
	members verify.Membership
	timer   *time.Timer
	wake    time.Duration // when the timer fires
}

func (v *Voter) runSession(ctx context.Context) error {
	s, err := v.newSession(ctx)
	if err != nil {
		return err
	}
	s.timer = time.NewTimer(0)
	v.session.Store(s)
	defer s.end()
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.commits.close)
	for _, task := range []func(context.Context) error{s.keepTime, s.keepSyncing, s.keepCommitting, s.keepFollowing, s.keepPruning, s.keepWatch} {
		tasks.Go(func() error { return task(ctx) })
	}
	return tasks.Wait()
}

// end tells every waiting client to send again.
func (s *session) end() {
	s.voter.session.Store(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	s.timer.Stop()
	s.voter.intake.set(ErrUnavailable, 0)
	_, waiting := s.voter.intake.take()
	for _, submissions := range s.batches {
		waiting = append(waiting, submissions...)
	}
	s.voter.intake.fail(waiting)
	for _, c := range s.commits.drain() {
		s.voter.intake.fail(c.submissions())
	}
}

// step gives the core an event, and does what the core then asks for.
func (s *session) step(event func(consensus.Clock)) {
	s.commits.awaitRoom()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stepLocked(event)
}

// tryStep is step for a caller that must not wait. It reports whether it took one.
func (s *session) tryStep() bool {
	if !s.commits.hasRoom() || !s.mu.TryLock() {
		return false
	}
	defer s.mu.Unlock()
	s.stepLocked(nil)
	return true
}

func (s *session) stepLocked(event func(consensus.Clock)) {
	if s.ended {
		return
	}
	now := s.voter.clock()
	if event != nil {
		event(now)
	}
	if now.Mono >= s.core.BatchDue() {
		s.seal(now)
	}
	s.dispatch(s.core.Hasten(now))
	out := s.core.Flush(now)
	s.dispatch(out)
	s.prepare(out)
}

// dispatch passes the core's work to the network, the disk and the log.
func (s *session) dispatch(out consensus.Output) {
	if members := s.core.Membership(); members != s.members {
		s.members = members
		s.voter.links.connect(members, s.voter.identity)
	}
	s.voter.links.send(out.Reroute, out.Messages)
	for _, r := range out.Records {
		s.journal.stage(s.store, r)
	}
	if out.Sync != nil {
		s.syncs <- *out.Sync // the core asks for one at a time
	}
	for _, c := range out.Commits {
		s.commits.push(s.locate(c))
	}
}

// prepare arranges for the next step.
func (s *session) prepare(out consensus.Output) {
	if s.following.Swap(out.Follow) != out.Follow {
		wait.Nudge(s.follows)
	}
	s.voter.leader.Store(int32(s.core.Leader()))
	refusal := s.core.Accepting()
	if refusal != nil && s.core.Retired() {
		refusal = ErrRetired
	}
	wake := out.Wake
	if s.voter.intake.set(refusal, s.core.BatchDue()) {
		wake = min(wake, s.core.BatchDue())
	}
	if wake != s.wake {
		s.wake = wake
		s.timer.Reset(wake - time.Since(s.voter.started))
	}
}

func (s *session) keepTime(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.store.Failed():
			return s.store.Err()
		case <-s.timer.C:
		case <-s.nudges:
		}
		s.step(nil)
	}
}

// keepFollowing runs the feed for as long as the core asks for it.
func (s *session) keepFollowing(ctx context.Context) error {
	for ctx.Err() == nil {
		if !s.following.Load() {
			select {
			case <-ctx.Done():
			case <-s.follows:
			}
			continue
		}
		err := s.follow(ctx)
		if errors.Is(err, ErrReload) || errors.Is(err, replica.ErrHalted) {
			return err
		}
	}
	return nil
}

func (s *session) follow(ctx context.Context) error {
	following, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ended := make(chan error, 1)
	go func() {
		ended <- s.voter.cfg.Follow(following, func(b verify.Block) error {
			err := s.adopt(b)
			if errors.Is(err, ErrReload) {
				stop(err)
			}
			return err
		})
	}()
	for {
		select {
		case err := <-ended:
			wait.Sleep(following, retryEvery)
			return errors.Join(err, context.Cause(following))
		case <-s.follows:
			if !s.following.Load() {
				stop(nil)
			}
		}
	}
}

func (s *session) adopt(b verify.Block) error {
	verified, err := s.accept(b, nil)
	if err != nil {
		return err
	}
	s.step(func(now consensus.Clock) { err = s.core.Adopt(now, verified) })
	if err != nil {
		return errors.Join(ErrReload, err)
	}
	return nil
}

func (s *session) accept(b verify.Block, at []store.Position) (verify.Verified, error) {
	verified, err := s.voter.cfg.Replica.Accept(b, at)
	if verified.Handover() != nil {
		wait.Nudge(s.prunes)
	}
	if err == nil {
		s.voter.expected.meet(verified.Block(), time.Since(s.voter.started))
	}
	return verified, err
}
