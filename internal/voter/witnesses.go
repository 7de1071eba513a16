package voter

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// answers are those that witnesses have begun, and have not finished.
type answers struct {
	mu     sync.Mutex
	began  []time.Duration // in order
	oldest atomic.Int64    // the first of those, or zero
}

// AwaitAnswer keeps a voter that waits for witnesses waiting until done is called, which must be once and soon.
// It is for a witness that has shown that it runs, since a far one needs longer than the wait to give its proof.
func (v *Voter) AwaitAnswer() (done func()) {
	a := &v.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Since(v.started)
	a.set(append(a.began, now))
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		i := slices.Index(a.began, now)
		a.set(slices.Delete(a.began, i, i+1))
	}
}

func (a *answers) set(began []time.Duration) {
	if a.began = began; len(began) == 0 {
		a.oldest.Store(0)
	} else {
		a.oldest.Store(int64(began[0]))
	}
}
