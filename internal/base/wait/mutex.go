package wait

import "sync"

// Mutex is for a lock that is held while its holder waits for the network or a timer.
// Under testing/synctest the clock stands still while a goroutine waits for a sync.Mutex, so that holder would wait forever.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until nobody holds m, and takes it.
func (m *Mutex) Lock() { m.slot() <- struct{}{} }

// TryLock takes m if nobody holds it, and reports whether it did.
func (m *Mutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *Mutex) slot() chan struct{} {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Unlock lets go of m.
func (m *Mutex) Unlock() { <-m.held }
