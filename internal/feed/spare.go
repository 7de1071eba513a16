package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/base/wait"
)

const (
	// Learners are left for learnersRest if in paceTime they give less of the log than voters would at the least.
	paceTime     = time.Second
	leastPace    = 3 * paceTime / 2 // of log time
	leastEntries = 100_000          // which is enough too, where the log was very busy
	learnersRest = 10 * time.Second
)

// closeGap fetches a wide gap in a voter's log. It begins with the other voters, and goes over to learners as
// soon as some answer: those two are a bare quorum meanwhile, and so must serve slowly.
func (f *follower) closeGap(ctx context.Context, sources []*source, size uint64) error {
	if time.Since(f.learnersLeftAt) < learnersRest {
		return f.fetchFrom(sources, f.accept)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan []*source, 1)
	go func() {
		if learners := f.openLearners(ctx, sources, size); len(learners) > 0 {
			found <- learners
			for _, s := range sources {
				s.hangUp()
			}
		}
	}()
	err := f.fetchFrom(sources, f.accept)
	if !errors.Is(err, errNoSource) || len(found) == 0 {
		return err
	}
	go f.demandPace(ctx, cancel)
	err = f.fetchFrom(<-found, f.accept)
	if err == nil || errors.Is(err, errLocal) {
		return err
	}
	f.learnersLeftAt = time.Now()
	return nil
}

// demandPace gives up a fetch that is slow, so that no learner can keep a voter out.
func (n *Node) demandPace(ctx context.Context, giveUp func()) {
	defer giveUp()
	for before := n.cfg.Log.Head().Certificate; wait.Sleep(ctx, paceTime); {
		now := n.cfg.Log.Head().Certificate
		if now.Time-before.Time < leastPace.Milliseconds() && now.Size-before.Size < leastEntries {
			return
		}
		before = now
	}
}

// openLearners connects to the learners that the voters recommend, and keeps those that hold most of the log up to size.
func (n *Node) openLearners(ctx context.Context, sources []*source, size uint64) []*source {
	answers := make(chan []string, len(sources))
	for _, s := range sources {
		go func() { answers <- n.askForSpares(ctx, s.address) }()
	}
	var addresses []string
	var enough <-chan time.Time
gather:
	for range sources {
		select {
		case more := <-answers:
			addresses = append(addresses, more...)
			if len(more) > 0 && enough == nil {
				enough = time.After(wideGrace)
			}
			if len(addresses) >= maxAsked {
				break gather
			}
		case <-enough:
			break gather
		}
	}
	from := n.cfg.Log.Head().Size
	useful := func(o offer) bool { return o.holds(from) && o.Size >= from+(max(size, from)-from)/2 }
	return slices.DeleteFunc(n.openAll(ctx, n.distinct(addresses), useful), func(s *source) bool { return !useful(s.offer) })
}

// askForSpares uses a connection of its own, since the other one is busy with a range.
func (n *Node) askForSpares(ctx context.Context, address string) []string {
	s, err := open(ctx, n.cfg.Dial, address)
	if err != nil {
		return nil
	}
	defer s.hangUp()
	if s.write(nil, survey{}) != nil {
		return nil
	}
	m, _ := s.read() // no answer is no list
	list, _ := m.(census)
	return list[:min(len(list), maxAsked)]
}
