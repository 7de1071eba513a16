package wait

import (
	"context"
	"slices"
	"sort"
	"sync"
)

// Level is a number that goroutines wait for. A change wakes only those that it satisfies. The zero value is ready.
type Level[T int64 | uint64] struct {
	mu      sync.Mutex
	value   T
	waiters []levelWaiter[T] // the highest first
}

type levelWaiter[T any] struct {
	wants   T
	reached chan struct{}
}

// above counts the waiters that want more than value.
func (l *Level[T]) above(value T) int {
	return sort.Search(len(l.waiters), func(i int) bool { return l.waiters[i].wants <= value })
}

// Set changes the number.
func (l *Level[T]) Set(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	left := l.above(value)
	for _, w := range l.waiters[left:] {
		close(w.reached)
	}
	l.value, l.waiters = value, slices.Delete(l.waiters, left, len(l.waiters))
}

// Await reports whether the number has come to least before the end of ctx.
func (l *Level[T]) Await(ctx context.Context, least T) bool {
	l.mu.Lock()
	if l.value >= least {
		l.mu.Unlock()
		return true
	}
	own := levelWaiter[T]{least, make(chan struct{})}
	l.waiters = slices.Insert(l.waiters, l.above(least), own)
	l.mu.Unlock()
	select {
	case <-own.reached:
		return true
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	first := l.above(least)
	if i := slices.Index(l.waiters[first:], own); i >= 0 {
		l.waiters = slices.Delete(l.waiters, first+i, first+i+1)
	}
	return false
}
