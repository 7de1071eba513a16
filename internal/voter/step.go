package voter

import (
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/verify"
)

// event tells the core something. It runs under the session's lock.
type event func(consensus.Clock)

const (
	// maxEvents may wait for the core. Whoever brings one more waits too.
	maxEvents = 8
	// maxTurns is how often one goroutine runs the core before it goes back to its own work.
	maxTurns = 4
)

// step gives the core an event, and has what the core then asks for done. It waits while the log is far behind.
func (s *session) step(e event) {
	s.commits.awaitRoom()
	s.post(e)
}

// post leaves the event to whoever is running the core, or runs it if nobody is. So no thread sleeps for the lock, to be woken for it.
func (s *session) post(e event) {
	select {
	case s.events <- e:
		s.posted.Store(true)
		if s.mu.TryLock() {
			s.run(nil)
		}
	default:
		s.mu.Lock()
		s.run(e)
	}
}

// await is step for a caller that needs the event's result.
func (s *session) await(e event) {
	s.commits.awaitRoom()
	s.mu.Lock()
	s.run(e)
}

// unlock releases the lock for a holder that does not run the core.
func (s *session) unlock() {
	s.mu.Unlock()
	if s.posted.Load() {
		wait.Nudge(s.nudges)
	}
}

// run takes turns while there are events. The caller has taken the lock, and run releases it.
func (s *session) run(e event) {
	var room [2 * verify.Seats]*path
	for turns := 1; ; turns, e = turns+1, nil {
		todo := s.turn(e, errands{paths: room[:0]})
		s.mu.Unlock()
		s.start(todo)
		if !s.posted.Load() {
			return
		}
		if turns == maxTurns {
			wait.Nudge(s.nudges)
			return
		}
		if !s.mu.TryLock() {
			return
		}
	}
}

// turn gives the core the events that wait, and then e unless it is nil.
func (s *session) turn(e event, todo errands) errands {
	s.posted.Store(false)
	if s.ended || s.spoiled.Load() {
		return todo
	}
	now := s.voter.clock()
	for range len(s.events) {
		(<-s.events)(now)
	}
	if e != nil {
		e(now)
	}
	// What others wait for leaves first, and the hashing and signing of the next turn overlap its trip.
	todo = s.dispatch(s.core.Hasten(now), todo)
	s.hastened = !s.hastened && (len(todo.paths) > 0 || todo.sync != nil || todo.commit)
	if s.hastened {
		s.posted.Store(true)
		s.admit()
		return todo
	}
	out := s.core.Flush(now)
	todo = s.dispatch(out, todo)
	s.prepare(out)
	return todo
}

// errands are the system calls that get dispatched work going. They are made outside the core's lock.
type errands struct {
	paths  []*path
	sync   *consensus.Mark
	commit bool
}

func (s *session) start(todo errands) {
	if todo.commit {
		s.commits.filled.Signal()
	}
	if todo.sync != nil {
		s.syncs <- *todo.sync // the core asks for one at a time
	}
	for _, p := range todo.paths {
		p.push()
	}
}

// dispatch queues the core's work for the network, the disk and the log.
func (s *session) dispatch(out consensus.Output, todo errands) errands {
	if s.spoiled.Load() || !intact(out) {
		s.spoiled.Store(true)
		wait.Nudge(s.nudges)
		return todo
	}
	if members := s.core.Membership(); members != s.members {
		s.members = members
		s.voter.links.connect(members, s.voter.identity)
	}
	todo.paths = s.voter.links.send(out.Reroute, out.Messages, todo.paths)
	for _, r := range out.Records {
		s.journal.stage(s.store, r)
	}
	if out.Sync != nil {
		todo.sync = out.Sync
	}
	for _, c := range out.Commits {
		s.commits.push(s.locate(c))
		todo.commit = true
	}
	return todo
}

// admit tells the intake how the core stands. It returns whether entries wait, and by when they should be sealed.
func (s *session) admit() (by time.Duration, waiting bool) {
	refusal := s.core.Accepting()
	if refusal != nil && s.core.Retired() {
		refusal = ErrRetired
	}
	from, by := s.core.BatchDue()
	return by, s.voter.intake.set(refusal, from)
}

// prepare arranges for the next turn.
func (s *session) prepare(out consensus.Output) {
	if s.following.Swap(out.Follow) != out.Follow {
		wait.Nudge(s.follows)
	}
	s.voter.leader.Store(int32(s.core.Leader()))
	s.core.AllowRest(s.voter.cfg.Replica.View().Facts.Switched()) // only then is every voter known to run this build or a later one
	s.core.CrowdedUntil(time.Duration(s.voter.linkWatch.crowdedUntil.Load()))
	s.voter.setFit(s.core.Fit())
	s.voter.linkWatch.noteReceivers(&s.members, s.core.Receiving())
	wake := out.Wake
	if by, waiting := s.admit(); waiting {
		wake = min(wake, by)
	}
	if wake != s.wake {
		s.wake = wake
		s.timer.Reset(wake - time.Since(s.voter.started))
	}
}
