package mesh

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed"
	"tally/internal/feed/roster"
)

const (
	// A sweep makes sweepCalls in each look, however many are still unanswered, so silent learners do not slow it.
	// Its order is random, so in a herd each learner also takes about that many.
	sweepCalls = 50
	// A call that fails within alarmAfter is made again, up to sweepTries times in all. A slower one has had its time.
	sweepTries = 2
)

// sweep asks the roster's learners for one entry, each on a short call.
type sweep struct {
	entry uint64
	tries map[string]int  // by name; sweepTries once it has answered
	open  map[string]bool // the names whose calls have not ended
}

// sweepOn is the last step before a snapshot. It calls more of the learners that this one has no link to,
// and reports whether any has yet to answer. The caller holds mu.
func (l *learner) sweepOn() bool {
	s, fresh := l.sweep, l.sweep == nil || l.sweep.entry != l.held.Size
	if fresh {
		s = &sweep{entry: l.held.Size, tries: map[string]int{}, open: map[string]bool{}}
		l.sweep = s
	}
	due := slices.DeleteFunc(slices.Clone(l.roster.Members), func(m roster.Member) bool {
		return !l.mayHold(m) || l.calls[m.Address] != nil || s.open[m.Name] || s.tries[m.Name] >= sweepTries
	})
	if fresh { // The log may still be moving.
		return len(due) > 0
	}
	rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	slices.SortStableFunc(due, func(a, b roster.Member) int { return s.tries[a.Name] - s.tries[b.Name] })
	for i, m := range due[:min(len(due), sweepCalls)] {
		s.tries[m.Name]++
		s.open[m.Name] = true
		l.tasks.Go(func() {
			if wait.Sleep(l.ctx, time.Duration(i)*reportTime/sweepCalls) {
				l.sound(s, m)
			}
		})
	}
	return len(s.open) > 0
}

// sound asks one learner what it holds, and canvasses it if it could send the next entry.
func (l *learner) sound(s *sweep, m roster.Member) {
	ctx, cancel := context.WithTimeout(l.ctx, answerTime)
	defer cancel()
	began := l.now()
	var held feed.Holder
	answered := l.exchange(ctx, m.Address, nil, func(answer message) {
		if h, is := answer.(holding); is {
			held = feed.Holder{Oldest: h.Oldest, Size: h.Size}
		}
	})
	l.step(func(now time.Duration) {
		delete(s.open, m.Name)
		if answered || now-began > alarmAfter {
			s.tries[m.Name] = sweepTries
		}
		if l.sweep == s && l.holdsNext(held) && held.Size >= l.epochStart() {
			l.canvassHolder(now, m.Address)
		}
	})
}
