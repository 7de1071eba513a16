package load

import "sync"

// funnel lets many senders share a client without waiting for each other. Whoever finds it free submits for all.
// Asleep on the client's lock, they would wake one by one, which on a VM with busy hosts holds them to 300,000 commands a second.
type funnel[T any] struct {
	mu             sync.Mutex
	busy           bool
	waiting, spare []T
}

// pass has an item submitted now or soon. All callers must give the same function. One that gives helpers leaves the work to them.
func (f *funnel[T]) pass(item T, helpers *sync.WaitGroup, submit func(T)) {
	f.mu.Lock()
	busy := f.busy
	f.waiting, f.busy = append(f.waiting, item), true
	f.mu.Unlock()
	switch {
	case busy:
	case helpers != nil:
		helpers.Go(func() { f.drain(submit) })
	default:
		f.drain(submit)
	}
}

func (f *funnel[T]) drain(submit func(T)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.waiting) > 0 {
		taken := f.waiting
		f.waiting = f.spare[:0]
		f.mu.Unlock()
		for _, item := range taken {
			submit(item)
		}
		clear(taken)
		f.mu.Lock()
		f.spare = taken
	}
	f.busy = false
}
