package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	followPatience = 500 * time.Millisecond
	followPause    = 50 * time.Millisecond
)

// Follow gives a voter the log from the other voters, and the bulk of a wide gap from learners, until ctx ends.
// It stops early only with an error from Config.Snapshot, or one from accept that is not the block's fault.
func (n *Node) Follow(ctx context.Context, accept func(verify.Block) error) error {
	f := follower{Node: n, accept: accept}
	for {
		err := f.followOnce(ctx)
		var gone goneError
		if errors.As(err, &gone) {
			if err = n.takeSnapshot(ctx, gone); err != nil {
				if n.cfg.Log.Head().Size == gone.from {
					wait.Sleep(ctx, retryPause)
				}
				return err
			}
		}
		if errors.Is(err, errLocal) {
			return err
		}
		if err != nil {
			wait.Sleep(ctx, followPause)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// follower is the state of one call of Follow.
type follower struct {
	*Node
	accept         func(verify.Block) error
	shunned        string    // the source that failed last
	learnersLeftAt time.Time // when they last failed it
}

// followOnce closes a wide gap from all sources at once, or else streams from the best one.
func (f *follower) followOnce(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	head := f.cfg.Log.Head()
	seeds, voters := f.knownSources()
	sources := f.openAll(ctx, slices.Concat(voters, seeds), func(o offer) bool {
		// Once a stream has run dry, only a source that is ahead will do. Otherwise two neighbours that lag
		// equally, such as a seat's old and new holder, answer each other first and follow each other for ever.
		ahead := o.Size > head.Size || o.Time > head.Certificate.Time
		return o.Voter && o.Oldest <= head.Size && o.Size >= max(head.Size, head.inherited()) && o.Time >= head.Certificate.Time &&
			(ahead || f.shunned == "")
	})
	// Only a voter streams to a voter, and only a source that holds the next entry is of use.
	streams := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !s.Voter || s.Oldest > head.Size || s.Size < head.inherited() })
	if len(streams) > 1 {
		streams = slices.DeleteFunc(streams, func(s *source) bool { return s.address == f.shunned })
	}
	if len(streams) == 0 {
		return f.fetchFrom(sources, f.accept)
	}
	best := slices.MaxFunc(streams, func(a, b *source) int {
		// The first to answer is the nearest, and wins unless another is well ahead.
		if lead := a.Time - b.Time; max(lead, -lead) > 100 {
			return cmp.Compare(a.Time, b.Time)
		}
		return 0
	})
	if best.Size > head.Size+farBehind/4 {
		return f.closeGap(ctx, sources, best.Size)
	}
	for _, s := range sources {
		if s != best {
			s.hangUp()
		}
	}
	err := f.stream(best, f.accept)
	if errors.Is(err, errForged) {
		f.complain(best.address, err)
	}
	f.shunned = best.address
	return err
}

// stream follows one source until it fails, or gets far ahead.
func (n *Node) stream(s *source, accept func(verify.Block) error) error {
	if err := s.ask(request{From: n.cfg.Log.Head().Size, To: forever}); err != nil {
		return err
	}
	s.patience = followPatience + s.took
	in := newInbox()
	go in.fill(s.ctx, s.conn, unexpected)
	for s.ctx.Err() == nil {
		a, err := in.takeMerged()
		if err != nil {
			return err
		}
		block, err := a.block(false)
		if err == nil {
			err = judged(accept(block))
		}
		if err != nil || a.SourceSize > a.Certificate.Size+farBehind {
			return err
		}
	}
	return s.ctx.Err()
}
