// Package prefetch shows a state machine its next commands, if it is a machine.Prefetcher.
// Every entry is still visited once and in order, and the machine is called on the caller's goroutine alone.
package prefetch

import (
	"iter"

	"tally/machine"
	"tally/verify"
)

// Lookahead is the room for the commands that are shown at once. The zero value is ready, for one goroutine.
type Lookahead [64][]byte

// Over counts from 0 up to n, and has m prefetch for each entry's command before it gets there.
func (l *Lookahead) Over(m machine.Machine, n int, entry func(i int) (verify.Kind, []byte)) iter.Seq[int] {
	return func(yield func(int) bool) {
		p, wanted := m.(machine.Prefetcher)
		for i := range n {
			if wanted && i%len(l) == 0 {
				l.show(p, i, min(n, i+len(l)), entry)
			}
			if !yield(i) {
				return
			}
		}
	}
}

func (l *Lookahead) show(p machine.Prefetcher, from, to int, entry func(i int) (verify.Kind, []byte)) {
	commands := l[:0]
	for i := from; i < to; i++ {
		if kind, command := entry(i); kind == verify.KindCommand {
			commands = append(commands, command)
		}
	}
	p.Prefetch(commands)
	clear(commands) // They would keep their blocks in memory.
}
