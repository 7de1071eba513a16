package client

import "time"

// A voter logs the commands of one stream in order, whoever leads, and the log keeps only the first copy of each.
// So commands keep their order as long as no voter is sent one without all the unsaved ones before it.
// Under Config.InOrder the router holds to that:
//
//   - A new home gets every unsaved command, oldest first. So does the same home after a refusal, once it has answered all that it has.
//   - Until then, what home is sent is one series, of which it takes nothing behind a command that it has refused.
//   - Only the oldest unsaved command is raced, and voters get no trials.

// sequence is the calls of such a router, from the oldest without a receipt on. It is nil in any other.
type sequence struct {
	calls []*call
	fed   *route // the home that the queue is in order for, or nil
}

func (s *sequence) trim() {
	for len(s.calls) > 0 && s.calls[0].finished {
		s.calls[0] = nil
		s.calls = s.calls[1:]
	}
}

// note is told of each call that joins the queue.
func (s *sequence) note(k *call) {
	switch {
	case s == nil:
	case k.sent:
		s.fed = nil
	default:
		s.trim()
		s.calls = append(s.calls, k)
	}
}

// open reports whether a voter has a series that it would take more of, and begins one if it can.
func (s *sequence) open(at *route) bool {
	// What is still in flight behind a refusal is refused too, and must then go before anything newer.
	if at.gap && at.inFlight > 0 {
		return false
	}
	if at.gap || at.series == 0 {
		at.gap, at.series, s.fed = false, at.series+1, nil
	}
	return true
}

// mayRace says whether a voter may be sent a lone copy of a call, which must overtake nothing.
func (s *sequence) mayRace(k *call, at *route) bool {
	if s == nil {
		return true
	}
	s.trim()
	return s.calls[0] == k && s.open(at)
}

// putInOrder makes the queue what home needs next, and reports whether home may be sent it now.
func (r *router) putInOrder(now time.Time) bool {
	s, home := r.sequence, r.home
	if s == nil {
		return true
	}
	if !s.open(home) {
		return false
	}
	if s.fed != home {
		clear(r.queue)
		s.fed, r.queue = home, r.queue[:0]
		for _, k := range s.calls {
			if !k.finished {
				k.queued, r.queue = now, append(r.queue, k)
			}
		}
	}
	return true
}
