package api

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// sessions is the open streams of commands.
type sessions struct {
	mu   sync.Mutex
	open map[*session]struct{}
	size atomic.Int64
}

func (s *sessions) add(n *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[*session]struct{}{}
	}
	s.open[n] = struct{}{}
	s.size.Store(int64(len(s.open)))
}

func (s *sessions) remove(n *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, n)
	s.size.Store(int64(len(s.open)))
}

// leastCrowd is the fewest streams whose work can hold up a vote for long. With fewer, giving way would only add to their own waits.
const leastCrowd = 128

// starved reports that this voter has a crowd of clients, and lacks processor time.
func (s *Server) starved() bool { return s.Stages.Starved() && s.sessions.size.Load() >= leastCrowd }

// announce tells the streams that need to know that the voter has become fit or unfit, or is taking over. It never blocks.
func (s *sessions) announce() {
	go func() {
		s.mu.Lock()
		open := slices.Collect(maps.Keys(s.open))
		s.mu.Unlock()
		for _, n := range open {
			n.mu.Lock()
			n.schedule()
			n.mu.Unlock()
		}
	}()
}
