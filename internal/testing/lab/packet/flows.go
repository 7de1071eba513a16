package packet

import (
	"sync"
	"time"
)

// flowMemory is how far back a flow's bytes count: between one and two of these.
const flowMemory = 250 * time.Millisecond

// flow is one direction of a pair of TCP or UDP ports.
type flow struct {
	protocol uint8
	from, to uint16
}

func (f flow) reversed() flow { return flow{f.protocol, f.to, f.from} }

// flows counts the recent bytes of each flow on a line, and stalls some.
type flows struct {
	mu           sync.Mutex
	began        time.Duration
	newer, older map[flow]int
	stalled      map[flow]int
}

// admit counts a frame, and reports false if its flow is stalled.
func (s *flows) admit(f *frame, sent time.Duration) bool {
	id, ok := f.flow()
	if !ok {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || sent-s.began > flowMemory {
		s.began, s.older, s.newer = sent, s.newer, map[flow]int{}
	}
	s.newer[id] += len(f.data)
	return s.stalled[id] == 0
}

func (s *flows) each(visit func(id flow, bytes int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, counts := range []map[flow]int{s.older, s.newer} {
		for id, bytes := range counts {
			visit(id, bytes)
		}
	}
}

func (s *flows) stall(id flow, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stalled == nil {
		s.stalled = map[flow]int{}
	}
	s.stalled[id] += change
}

// StallBusiest drops, both ways, all packets of the pair of ports that has lately carried the most
// between two hosts, until lift is called.
func (h *Host) StallBusiest(peer *Host) (lift func()) {
	out, back := &h.ports[0].lineTo(peer).flows, &peer.ports[0].lineTo(h).flows
	totals := map[flow]int{}
	out.each(func(id flow, bytes int) { totals[id] += bytes })
	back.each(func(id flow, bytes int) { totals[id.reversed()] += bytes })
	var busiest flow
	for id, bytes := range totals {
		if bytes > totals[busiest] {
			busiest = id
		}
	}
	change := func(by int) {
		out.stall(busiest, by)
		back.stall(busiest.reversed(), by)
	}
	change(1)
	return func() { change(-1) }
}
