// Package prefetch shows a state machine its next commands, if it is a machine.Prefetcher.
// Every entry is still visited once and in order, and the machine is called on the caller's goroutine alone.
package prefetch

import (
	"iter"

	"tally/machine"
	"tally/verify"
)

// Shown is the most commands that are shown at once.
const Shown = 64

// Lookahead is the room for those. The zero value is ready, for one goroutine.
type Lookahead struct {
	// Panicked, if set, is told of a panic in Prefetch. That changes no state, so the entries go on without it.
	Panicked func(value any)

	room   [Shown][]byte
	broken bool
}

// Over counts from 0 up to n, and has m prefetch for each entry's command before it gets there.
func (l *Lookahead) Over(m machine.Machine, n int, entry func(i int) (verify.Kind, []byte)) iter.Seq[int] {
	return func(yield func(int) bool) {
		p, wanted := m.(machine.Prefetcher)
		for i := range n {
			if wanted && !l.broken && i%Shown == 0 {
				l.show(p, i, min(n, i+Shown), entry)
			}
			if !yield(i) {
				return
			}
		}
	}
}

func (l *Lookahead) show(p machine.Prefetcher, from, to int, entry func(i int) (verify.Kind, []byte)) {
	defer func() {
		if value := recover(); value != nil {
			if l.broken = true; l.Panicked != nil {
				l.Panicked(value)
			}
		}
	}()
	commands := l.room[:0]
	for i := from; i < to; i++ {
		if kind, command := entry(i); kind == verify.KindCommand {
			commands = append(commands, command)
		}
	}
	p.Prefetch(commands)
	clear(commands) // They would keep their blocks in memory.
}
