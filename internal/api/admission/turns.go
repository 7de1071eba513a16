package admission

import "tally/internal/voter"

// quantum is the cost that one turn pays for. A larger command leaves a debt, for which later turns are missed.
const quantum = 4 << 10

// turns is deficit round robin on two levels: over the names that have commands waiting, and over each one's streams.
type turns struct {
	callers []*caller
	byName  map[string]*caller
}

type caller struct {
	name    string
	fresh   []*Stream // those that have not yet used up a turn go first, so that a light stream waits for no round
	streams []*Stream
	debt    int
}

func (t *turns) waiting() bool { return len(t.callers) > 0 }

// join gives a stream a place, unless it has one.
func (t *turns) join(s *Stream) {
	if s.inLine {
		return
	}
	c := t.byName[s.name]
	if c == nil {
		c = &caller{name: s.name}
		t.byName[s.name], t.callers = c, append(t.callers, c)
	}
	s.debt, s.inLine, c.fresh = 0, true, append(c.fresh, s)
}

// next takes the command whose turn it is.
func (t *turns) next() (*Stream, held, bool) {
	for t.waiting() {
		c := t.callers[0]
		if c.debt >= quantum {
			c.debt -= quantum
			t.callers = append(shift(t.callers), c)
			continue
		}
		s, command, ok := c.next()
		if len(c.fresh)+len(c.streams) == 0 {
			delete(t.byName, c.name)
			t.callers = shift(t.callers)
		}
		if ok {
			return s, command, true
		}
	}
	return nil, held{}, false
}

func (c *caller) next() (*Stream, held, bool) {
	for len(c.fresh)+len(c.streams) > 0 {
		line := &c.streams
		if len(c.fresh) > 0 {
			line = &c.fresh
		}
		s := (*line)[0]
		switch {
		case len(s.waiting) == 0: // they were dropped
			*line, s.inLine = shift(*line), false
		case s.debt >= quantum:
			s.debt -= quantum
			*line = shift(*line)
			c.streams = append(c.streams, s)
		default:
			command := s.waiting[0]
			cost := voter.Cost(command.entry)
			s.waiting, s.debt, c.debt = shift(s.waiting), s.debt+cost, c.debt+cost
			if len(s.waiting) == 0 {
				*line, s.inLine = shift(*line), false
			}
			return s, command, true
		}
	}
	return nil, held{}, false
}

// shift drops a queue's first element, and lets go of what it points to.
func shift[T any](queue []T) []T {
	clear(queue[:1])
	return queue[1:]
}
