package api

import (
	"sync/atomic"
	"time"
)

// A voter that has only just caught up has little time to spare. If a crowd came back to it at once it would fall
// behind again, and they would all move twice. So it gives its streams their credit one after another.
const (
	// It does so if it was unfit for longAbsence, and the log has meanwhile grown by busyAbsence entries: its clients then have another voter.
	longAbsence, busyAbsence = time.Second, 4096
	// So many streams are welcome at once, and then one in each welcomeGap, but all within longestWelcome.
	firstWelcomed  = 256
	welcomeGap     = 600 * time.Microsecond
	longestWelcome = 3 * time.Second
)

// absence is when a voter was last known to be fit, or started, and the size of its log then.
type absence struct {
	since time.Time
	size  uint64
}

// welcome is the line of streams after one absence.
type welcome struct {
	began time.Time
	count atomic.Int64
}

// end returns nil if all streams may have their credit at once.
func (a absence) end(now time.Time, size uint64) *welcome {
	if now.Sub(a.since) < longAbsence || size < a.size+busyAbsence {
		return nil
	}
	return &welcome{began: now}
}

// wait gives a stream the next place in the line.
func (w *welcome) wait(now time.Time) time.Duration {
	return w.began.Add(min(time.Duration(w.count.Add(1)-firstWelcomed)*welcomeGap, longestWelcome)).Sub(now)
}

// noteFitness is told of each change of the voter's fitness, and may be told of none. It never blocks.
func (s *Server) noteFitness() {
	now, size := time.Now(), s.Replica.View().Size
	if !s.fit() {
		s.absence.CompareAndSwap(nil, &absence{now, size})
	} else if ended := s.absence.Swap(nil); ended != nil {
		s.welcome.Store(ended.end(now, size))
	}
	s.sessions.announce()
}

// welcomed reports whether the stream may have credit. One that has sent commands may have nowhere else to go. The caller holds mu.
func (n *session) welcomed() bool {
	if !n.fit() {
		return false
	}
	if line := n.welcome.Load(); line != n.line {
		if n.line, n.inLine = line, false; line != nil {
			n.joinLine(line)
		}
	}
	n.inLine = n.inLine && n.unanswered == 0
	return !n.inLine
}

func (n *session) joinLine(line *welcome) {
	wait := line.wait(time.Now())
	if n.inLine = wait > 0; !n.inLine {
		return
	}
	time.AfterFunc(wait, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.inLine = n.inLine && n.line != line
		n.schedule()
	})
}
