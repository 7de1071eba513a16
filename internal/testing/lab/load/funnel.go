package load

import "sync"

// funnel lets many senders share a client without waiting for each other. Whoever finds it free submits for all.
// Asleep on the client's lock, they would wake one by one, which on a VM with busy hosts holds them to 300,000 commands a second.
type funnel struct {
	mu             sync.Mutex
	busy           bool
	waiting, spare []func()
}

// pass calls submit now, or has it called soon.
func (f *funnel) pass(submit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, submit)
	if f.busy {
		return
	}
	f.busy = true
	for len(f.waiting) > 0 {
		taken := f.waiting
		f.waiting = f.spare[:0]
		f.mu.Unlock()
		for _, submit := range taken {
			submit()
		}
		clear(taken)
		f.mu.Lock()
		f.spare = taken
	}
	f.busy = false
}
