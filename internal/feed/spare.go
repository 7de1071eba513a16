package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	// Learners are left for learnersRest if in paceTime of waiting for them they give less of the log than voters would at the least.
	paceTime     = time.Second
	leastPace    = 3 * paceTime / 2 // of log time
	leastEntries = 100_000          // which is enough too, where the log was very busy
	learnersRest = 10 * time.Second
	// lookAgain is the pause between two searches for learners.
	lookAgain = 500 * time.Millisecond
)

// closeGap fetches a wide gap in a voter's log, up to what the best of the voters has offered. Those are a bare quorum
// meanwhile, so they serve only for as long as no learner does. It reports whether learners finished the fetch.
func (f *follower) closeGap(ctx context.Context, voters []*source, best *source) (spared bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses, size, rest := f.recommended(voters), best.Size, learnersRest-time.Since(f.learnersLeftAt)
	if len(addresses) == 0 {
		_, err := f.fetchFrom(voters, f.accept)
		return false, err
	}
	headStart, searched := context.WithTimeout(ctx, f.headStart(best))
	defer searched()
	if rest > 0 {
		searched()
	}
	found := make(chan []*source, 1)
	go func() {
		defer searched()
		for pause := rest; wait.Sleep(ctx, pause); pause = lookAgain {
			if learners := f.openLearners(ctx, addresses, size); len(learners) > 0 {
				found <- learners
				for _, s := range voters {
					s.hangUp()
				}
				return
			}
			searched()
			asked := min(len(addresses), maxAsked)
			addresses = slices.Concat(addresses[asked:], addresses[:asked]) // those that did not fit are next
		}
	}()
	if <-headStart.Done(); len(found) == 0 {
		if _, err := f.fetchFrom(voters, f.accept); !errors.Is(err, errNoSource) || len(found) == 0 {
			return false, err
		}
	}
	paced, enough := f.demandPace(cancel)
	fetched, err := f.fetchFrom(<-found, paced)
	if enough(); err == nil {
		err = fetched.tail(f.accept)
	}
	if err == nil || errors.Is(err, errLocal) {
		return true, err
	}
	f.learnersLeftAt = time.Now()
	return false, nil
}

// headStart is how long silent learners are waited for. It is small beside the time that the voters would need for the gap.
func (f *follower) headStart(best *source) time.Duration {
	behind := time.Duration(min(best.Time-f.cfg.Log.Head().Certificate.Time, time.Hour.Milliseconds())) * time.Millisecond
	return min(behind/4, paceTime+best.took)
}

// demandPace returns an accept that gives up a slow fetch, so that no learner can keep a voter out.
// The time that the voter takes over the blocks does not count, since it would take as long over anybody's.
func (f *follower) demandPace(giveUp func()) (accept func(verify.Block) error, stop func() bool) {
	before, left, since := f.cfg.Log.Head().Certificate, paceTime, time.Now()
	timer := time.AfterFunc(left, giveUp)
	return func(b verify.Block) error {
		timer.Stop()
		left -= time.Since(since)
		err := f.accept(b)
		if now := f.cfg.Log.Head().Certificate; now.Time-before.Time >= leastPace.Milliseconds() || now.Size-before.Size >= leastEntries {
			before, left = now, paceTime
		}
		since = time.Now()
		timer.Reset(left)
		return err
	}, timer.Stop
}

// recommended lists the learners that the voters have named, those of the nearest voter first.
func (n *Node) recommended(voters []*source) (addresses []string) {
	for _, s := range voters {
		addresses = append(addresses, s.spares...)
	}
	return n.distinct(addresses)
}

// openLearners connects to some learners, and keeps those that hold most of the log up to size.
func (n *Node) openLearners(ctx context.Context, addresses []string, size uint64) []*source {
	from := n.cfg.Log.Head().Size
	useful := func(s *source) bool { return s.holds(from) && s.Size >= from+(max(size, from)-from)/2 }
	return slices.DeleteFunc(n.searchWithin(ctx, addresses, offerTime, useful), func(s *source) bool {
		if !useful(s) {
			s.hangUp()
		}
		return !useful(s)
	})
}
