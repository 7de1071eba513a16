package relay

import (
	"slices"
	"time"
)

// farther says that one handshake took so much longer than another that the cause is distance, and not chance.
func farther(a, b time.Duration) bool { return a > 2*b+5*time.Millisecond }

// race dials the next few addresses at once, so that settleRace can pass over any that is far away.
func (n *Node) race(count int) {
	s := &n.search
	for ; count > 0 && len(s.attempts) < maxAttempts && n.dialNext(); count-- {
		s.attempts[len(s.attempts)-1].racing = true
	}
}

// settleRace asks the first in the race that is about as near as any, once it is known which that is.
// The others go back into the queue.
func (n *Node) settleRace() {
	s := &n.search
	racers := slices.DeleteFunc(slices.Clone(s.attempts), func(a attempt) bool { return !a.racing })
	nearest := askTimeout
	for _, a := range racers {
		if a.open {
			nearest = min(nearest, a.took)
		}
	}
	i := slices.IndexFunc(racers, func(a attempt) bool {
		return a.open && !farther(a.took, nearest) || !a.open && !farther(n.now-a.at, nearest)
	})
	if i < 0 || !racers[i].open {
		return
	}
	for _, a := range slices.Backward(slices.Delete(slices.Clone(racers), i, i+1)) {
		s.take(a.link)
		n.do(Close, a.link)
		s.asked = slices.DeleteFunc(s.asked, func(address string) bool { return address == a.address })
		s.queue = slices.Insert(s.queue, 0, a.address)
	}
	s.attempt(racers[i].link).racing = false
	n.join(racers[i].link)
}
