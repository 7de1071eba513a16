package branch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/branch/books"
)

const (
	// maxWait is how long a read may wait to be as fresh as it asks.
	maxWait = 5 * time.Second
	// idleAfter is a little longer than a busy log takes to its next state hash.
	idleAfter = 1500 * time.Millisecond
)

// demand is what a read asks of the books that answer it.
type demand struct {
	index     uint64
	time      int64 // a log time that they must have reached
	staleness time.Duration
	barrier   bool
}

func demandOf(m *tallyv1.Freshness, least uint64) demand {
	return demand{index: max(m.GetMinIndex(), least), staleness: time.Duration(m.GetMaxStalenessMs()) * time.Millisecond, barrier: m.GetBarrier()}
}

func (b *branch) checkReady(v *books.View) error {
	switch index, floor := v.Verified().Index, b.floor.Load(); {
	case floor == math.MaxUint64:
		return errors.New("this branch has not reached the voters since it started, so it cannot know that its disk is current")
	case index == 0:
		return errors.New("this branch has no whole copy of its accounts yet")
	case index < floor:
		return errors.New("this branch is catching up after its start")
	}
	return nil
}

// read waits for books that are fresh enough, and gives them to answer.
func (b *branch) read(ctx context.Context, d demand, answer func(*books.View) error) error {
	return coded(b.fillingGaps(ctx, func() error {
		err := b.readFresh(ctx, d, answer)
		d = demand{} // The books never go back.
		return err
	}))
}

func (b *branch) readFresh(ctx context.Context, d demand, answer func(*books.View) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for idle := time.After(idleAfter); ; {
		var lack error
		var index uint64
		changed := *b.changed.Load()
		err := b.books.Read(func(v *books.View) error {
			if index, lack = v.Verified().Index, b.checkFresh(v, &d); lack != nil {
				return nil //nolint:nilerr // it waits
			}
			return answer(v)
		})
		if lack == nil {
			return err
		}
		if d.barrier {
			passed, err := b.barrier(ctx)
			if err != nil {
				return connect.Errorf(connect.CodeUnavailable, "no answer fresh enough, at verified index %d: no barrier passes: %v", index, err)
			}
			d, idle = demand{index: max(d.index, passed.MinIndex), time: d.time}, nil
			continue
		}
		select {
		case <-changed:
		case <-idle: // An idle log has no state hash for its last entries or for the present time. A barrier prompts one.
			d.barrier = b.books.Read(b.checkReady) == nil
		case <-ctx.Done():
			if problem := b.problem.Load(); problem != nil {
				lack = fmt.Errorf("%w: %w", lack, *problem)
			}
			return connect.Errorf(connect.CodeUnavailable, "no answer fresh enough, at verified index %d: %v", index, lack)
		}
	}
}

func (b *branch) barrier(ctx context.Context) (client.Freshness, error) {
	asked := time.Now()
	passed, err := b.reader.Barrier(ctx)
	if err == nil {
		b.age.passed(asked, passed.MinIndex)
	}
	return passed, err
}

var errBehind = errors.New("this branch is behind")

// checkFresh has a demand pass a barrier if the books look too old for it, as those of an idle log do.
func (b *branch) checkFresh(v *books.View, d *demand) error {
	if err := b.checkReady(v); err != nil {
		return err
	}
	at := v.Verified()
	if d.barrier = d.barrier || d.staleness > 0 && !b.age.within(d.staleness, at); d.barrier || at.Index < d.index || at.LogTime.UnixMilli() < d.time {
		return errBehind
	}
	return nil
}

// coded makes a failure of the books one that another node may not share.
func coded(err error) error {
	if _, has := errors.AsType[*connect.Error](err); err == nil || has {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, err.Error())
}
